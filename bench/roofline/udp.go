//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"strings"
	"time"
	"unsafe"

	"github.com/quic-go/quic-go"
	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/loadgen/datagram"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
)

const maxBurstPacketCount, messagesPerRead = 45, 64

func openUDPSocket(o options) int {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0)
	exitOnError(err)
	for option, value := range map[int]int{unix.SO_REUSEPORT: 1, unix.SO_RCVBUFFORCE: 64 << 20, unix.SO_SNDBUFFORCE: 64 << 20} {
		exitOnError(unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, value))
	}
	exitOnError(unix.Bind(fd, &unix.SockaddrInet4{Addr: o.Listen.Addr().As4(), Port: int(o.Listen.Port())}))
	return fd
}

// serveQUIC answers the requests on the first stream of each connection.
func serveQUIC(o options, certificate tls.Certificate, parent *origin) {
	socket, err := net.FilePacketConn(os.NewFile(uintptr(openUDPSocket(o)), "udp"))
	exitOnError(err)
	listener, err := quic.Listen(socket, &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"hq"}},
		&quic.Config{InitialPacketSize: datagram.PacketBytes, DisablePathMTUDiscovery: true})
	exitOnError(err)
	for {
		connection, err := listener.Accept(context.Background())
		exitOnError(err)
		go func() {
			stream, err := connection.AcceptStream(context.Background())
			for lines := bufio.NewScanner(stream); err == nil && lines.Scan(); {
				if fields := strings.Fields(lines.Text()); len(fields) == 3 && fields[0] == "GET" {
					_, err = stream.Write(parent.fetchResponse(string(computeKey([]byte(fields[1]), time.Now())), fields[1]))
				}
			}
		}()
	}
}

func computeKey(target []byte, now time.Time) []byte {
	if bytes.Contains(target, []byte(".m3u8")) && !bytes.Contains(target, []byte("_HLS_msn")) {
		return fmt.Appendf(nil, "%s %d", target, now.UnixMilli()/50) // It changes.
	}
	return target
}

// udpSocket is one worker's side of the bare protocol of package datagram.
type udpSocket struct {
	fd       int
	peers    map[unix.RawSockaddrInet4]*udpPeer
	messages [messagesPerRead]struct {
		header unix.Msghdr
		length uint64
	}
	inputs [messagesPerRead]struct {
		address unix.RawSockaddrInet4
		vector  unix.Iovec
		data    [1500]byte
	}
}

func newUDPSocket(o options) *udpSocket {
	s := &udpSocket{fd: openUDPSocket(o), peers: map[unix.RawSockaddrInet4]*udpPeer{}}
	exitOnError(unix.SetsockoptInt(s.fd, unix.SOL_UDP, unix.UDP_SEGMENT, datagram.PacketBytes))
	exitOnError(unix.SetsockoptInt(s.fd, unix.SOL_IP, unix.IP_RECVERR, 1)) // A full interface queue then gives ENOBUFS.
	for index := range s.inputs {
		input := &s.inputs[index]
		input.vector = unix.Iovec{Base: &input.data[0], Len: uint64(len(input.data))}
		s.messages[index].header = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&input.address)), Namelen: unix.SizeofSockaddrInet4, Iov: &input.vector, Iovlen: 1}
	}
	return s
}

func (w *worker) receiveDatagrams() {
	for s, count := w.udp, uintptr(messagesPerRead); count == messagesPerRead; {
		count, _, _ = unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&s.messages)), messagesPerRead, 0, 0, 0)
		for index := range int(count) {
			input := &s.inputs[index]
			p := s.peers[input.address]
			if p == nil {
				p = &udpPeer{worker: w, address: input.address, aead: datagram.NewCipher(), line: network.HouseholdLines.DrawLine(int(binary.BigEndian.Uint16(input.address.Addr[2:])))}
				p.task.Runner, s.peers[input.address] = p, p
			}
			p.handleMessage(input.data[:uint32(s.messages[index].length)])
		}
	}
}

// udpPeer knows its line, which replaces congestion control.
type udpPeer struct {
	task                   scheduler.Task
	worker                 *worker
	address                unix.RawSockaddrInet4
	aead                   cipher.AEAD
	line                   emulator.Line
	requestNumber          uint32
	response               []byte
	nextIndex, packetCount int
	missing                []int
	nextAt                 time.Time
}

func (p *udpPeer) handleMessage(message []byte) {
	switch number, content := binary.BigEndian.Uint32(message[1:]), message[5:]; {
	case message[0] == datagram.Request:
		p.requestNumber = number
		p.worker.queue.Remove(&p.task)
		target, _, _ := bytes.Cut(content[len("GET "):], []byte(" "))
		p.worker.serveTarget(p, target)
	case number != p.requestNumber:
	case message[0] == datagram.Finish:
		p.worker.queue.Remove(&p.task)
	case len(content) > 0:
		for ; len(content) > 0; content = content[2:] {
			p.missing = append(p.missing, int(binary.BigEndian.Uint16(content)))
		}
		p.queueWrite(p.nextAt)
	}
}

func (p *udpPeer) queueWrite(at time.Time) {
	p.worker.queue.Push(&p.task, scheduler.Priority{Class: scheduler.ClassPlaying, StartBy: at})
}

func (p *udpPeer) startResponse(response []byte) {
	p.response, p.nextIndex, p.packetCount, p.missing = response, 0, (len(response)+datagram.PayloadBytes-1)/datagram.PayloadBytes, nil
	p.queueWrite(p.worker.now.Add(-1))
}

// RunTask sends what the line carries in 12 ms, or repeats the last packet as a probe.
func (p *udpPeer) RunTask() {
	w := p.worker
	packetTime := time.Duration((datagram.PacketBytes + 66) * 8 * float64(time.Second) / p.line.BitsPerSecond)
	output, count, missing, nextIndex := w.output[:0], 0, p.missing, p.nextIndex
	// Only the last packet of a burst may be short.
	for index := -1; count < min(int(min(12*time.Millisecond, p.line.QueueLimit)/packetTime), maxBurstPacketCount) && index < p.packetCount-1; count++ {
		if len(missing) > 0 {
			index, missing = missing[0], missing[1:]
		} else if nextIndex < p.packetCount || count == 0 {
			index = min(nextIndex, p.packetCount-1)
			nextIndex = index + 1
		} else {
			break
		}
		output = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(output, p.requestNumber), uint64(index)<<32|uint64(p.packetCount))
		payload := p.response[index*datagram.PayloadBytes:]
		output = p.aead.Seal(output, output[len(output)-datagram.HeaderBytes:], payload[:min(len(payload), datagram.PayloadBytes)], nil)
	}
	w.output = output[:0]
	if _, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(w.udp.fd), uintptr(unsafe.Pointer(&output[0])), uintptr(len(output)), 0, uintptr(unsafe.Pointer(&p.address)), unix.SizeofSockaddrInet4); errno == 0 {
		p.missing, p.nextIndex = missing, nextIndex
	}
	if p.nextAt = w.now.Add(time.Duration(count) * packetTime); p.nextIndex < p.packetCount || len(p.missing) > 0 {
		p.queueWrite(p.nextAt)
	} else {
		p.queueWrite(p.nextAt.Add(p.line.RoundTrip*3/2 + 20*time.Millisecond))
	}
}
