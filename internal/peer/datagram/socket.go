package datagram

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	readBatchLength = 16
	maxControlSize  = 128
)

// socket is a UDP socket that sends and receives many packets per system call.
type socket struct {
	*net.UDPConn
	lacksSegmentation atomic.Bool
}

func newSocket(opened *net.UDPConn) *socket {
	// Without these options the socket is slower or drops packets, and the rate adapts to that.
	_, _ = opened.SetReadBuffer(socketBufferSize), opened.SetWriteBuffer(socketBufferSize)
	configureSocket(opened)
	created := &socket{UDPConn: opened}
	created.lacksSegmentation.Store(runtime.GOOS != "linux")
	return created
}

// sendBatch is route.sendBatch. source and destination are zero for a connected socket.
func (s *socket) sendBatch(batch []byte, packetSize int, source netip.Addr, destination netip.AddrPort) {
	control := encodeSourceAddress(source)
	if len(batch) > packetSize && !s.lacksSegmentation.Load() {
		_, _, err := s.WriteMsgUDPAddrPort(batch, appendSegmentSize(control, packetSize), destination)
		switch {
		case errors.Is(err, syscall.EIO): // Linux reports that for IPsec, and for a device without checksum offload.
			s.lacksSegmentation.Store(true)
		case errors.Is(err, syscall.EMSGSIZE), errors.Is(err, syscall.EINVAL): // The path's MTU has fallen. Only single packets are fragmented.
		default:
			return
		}
	}
	for packet := range slices.Chunk(batch, packetSize) {
		_, _, _ = s.WriteMsgUDPAddrPort(packet, control, destination)
	}
}

// receiveBatches calls receive, with the arguments of Conn.receiveBatch, until the socket is closed.
func (s *socket) receiveBatches(receive func(batch []byte, packetSize int, source netip.AddrPort, arrivedAt time.Time)) {
	messages := make([]ipv4.Message, readBatchLength)
	for index := range messages {
		messages[index] = ipv4.Message{Buffers: [][]byte{make([]byte, 1<<16)}, OOB: make([]byte, maxControlSize)}
	}
	for reader := ipv4.NewPacketConn(s.UDPConn); ; { // ReadBatch does not depend on the address family.
		count, err := reader.ReadBatch(messages, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // It reports an ICMP message, which anybody can forge.
			continue
		}
		now := time.Now()
		for _, message := range messages[:count] {
			if source, isUDP := message.Addr.(*net.UDPAddr); isUDP && message.N > 0 {
				packetSize, queueTime := parseControl(message.OOB[:message.NN], now)
				receive(message.Buffers[0][:message.N], cmp.Or(packetSize, message.N), unmapAddress(source.AddrPort()), now.Add(-queueTime))
			}
		}
	}
}
