// Package datagram is the viewer's side of two prototypes that carry HTTP/1.1 over UDP (journal/roofline.md).
//
// "quic" is one stream of quic-go. "udp" is a lower bound for any QUIC: it encrypts and acknowledges each packet and
// repairs losses, but has no handshake, header protection, congestion control or flow control. Its key is public.
package datagram

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"

	"github.com/quic-go/quic-go"
	"golang.org/x/sys/unix"
)

// A packet's header is its nonce: the number of the request, the packet's index and the response's packet count.
// The viewer's messages are a type, the number of the request, and the request or the indexes of missing packets.
const (
	// Variable is the environment variable that holds the protocol of Dial.
	Variable                  = "SEGRELAY_DATAGRAM"
	PacketBytes, HeaderBytes  = 1452, 12
	PayloadBytes              = PacketBytes - HeaderBytes - 16
	Request, Progress, Finish = 'R', 'P', 'F'
)

// NewCipher returns the cipher of one connection.
func NewCipher() cipher.AEAD {
	block, _ := aes.NewCipher(make([]byte, 16))
	aead, _ := cipher.NewGCM(block)
	return aead
}

// Dial connects with protocol: quic, udp, or udp-pairs, which acknowledges every second packet. source may be nil.
func Dial(ctx context.Context, protocol, address string, source net.Addr) (net.Conn, error) {
	remote, err := net.ResolveUDPAddr("udp4", address)
	if err != nil {
		return nil, err
	}
	var local net.UDPAddr
	if source, isSet := source.(*net.TCPAddr); isSet {
		local.IP = source.IP
	}
	socket, err := net.ListenUDP("udp4", &local)
	if err != nil {
		return nil, err
	}
	raw, _ := socket.SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		if err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 8<<20); protocol != "quic" {
			err = errors.Join(err, unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1))
		}
	})
	if protocol != "quic" {
		return &bareConn{UDPConn: socket, remote: remote, aead: NewCipher(), acknowledgesPairs: protocol == "udp-pairs"}, err
	}
	connection, err := quic.Dial(ctx, socket, remote, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"hq"}}, &quic.Config{InitialStreamReceiveWindow: 6 << 20, InitialConnectionReceiveWindow: 15 << 20})
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	stream, err := connection.OpenStream()
	return &quicConn{stream, connection, socket}, err
}

type quicConn struct {
	*quic.Stream
	*quic.Conn
	socket *net.UDPConn
}

func (c *quicConn) Close() error { return errors.Join(c.CloseWithError(0, ""), c.socket.Close()) }

type bareConn struct {
	*net.UDPConn
	remote            *net.UDPAddr
	aead              cipher.AEAD
	acknowledgesPairs bool
	requestNumber     uint32
	// lengths holds the plaintext bytes of each packet up to the highest received, or 0.
	lengths                                     []int
	contiguousCount, contiguousBytes, readBytes int
	response                                    []byte
	input                                       [1 << 16]byte
}

func (c *bareConn) sendMessage(messageType byte, content []byte) error {
	_, err := c.WriteToUDP(append(binary.BigEndian.AppendUint32([]byte{messageType}, c.requestNumber), content...), c.remote)
	return err
}

func (c *bareConn) Write(request []byte) (int, error) {
	c.requestNumber++
	c.lengths, c.contiguousCount, c.contiguousBytes, c.readBytes = c.lengths[:0], 0, 0, 0
	return len(request), c.sendMessage(Request, request)
}

func (c *bareConn) Read(buffer []byte) (int, error) {
	for c.readBytes == c.contiguousBytes {
		if err := c.receiveBurst(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, c.response[c.readBytes:c.contiguousBytes])
	c.readBytes += count
	return count, nil
}

func (c *bareConn) receiveBurst() error {
	byteCount, err := c.UDPConn.Read(c.input[:])
	if err != nil || binary.BigEndian.Uint32(c.input[:]) != c.requestNumber {
		return err
	}
	firstUnreported, packetCount := len(c.lengths), int(binary.BigEndian.Uint32(c.input[8:]))
	if len(c.response) < packetCount*PayloadBytes {
		c.response = make([]byte, packetCount*PayloadBytes)
	}
	for offset := 0; offset < byteCount; offset += PacketBytes {
		packet := c.input[offset:min(offset+PacketBytes, byteCount)]
		index := int(binary.BigEndian.Uint32(packet[4:]))
		plaintext, err := c.aead.Open(c.response[index*PayloadBytes:][:0], packet[:HeaderBytes], packet[HeaderBytes:], nil)
		if err != nil {
			return err
		}
		if c.lengths = append(c.lengths, make([]int, max(index+1-len(c.lengths), 0))...); c.lengths[index] > 0 && index == packetCount-1 {
			firstUnreported = 0 // The sender's probe asks for all that is missing.
		}
		c.lengths[index] = len(plaintext)
		if c.acknowledgesPairs && index%2 == 1 && offset+PacketBytes < byteCount {
			_ = c.sendMessage(Progress, nil)
		}
	}
	for ; c.contiguousCount < len(c.lengths) && c.lengths[c.contiguousCount] > 0; c.contiguousCount++ {
		c.contiguousBytes += c.lengths[c.contiguousCount]
	}
	if c.contiguousCount == packetCount {
		return c.sendMessage(Finish, nil)
	}
	var missing []byte
	for index := firstUnreported; index < len(c.lengths); index++ {
		if c.lengths[index] == 0 {
			missing = binary.BigEndian.AppendUint16(missing, uint16(index))
		}
	}
	return c.sendMessage(Progress, missing)
}
