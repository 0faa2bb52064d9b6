package datagram

import (
	"encoding/binary"
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readTCPInfo returns zeros for a closed socket.
func (c *Conn) readTCPInfo() (info unix.TCPInfo) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if read, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *read
			}
		})
	}
	return info
}

// MeasureLink returns the kernel's measurements of the TCP connection, which a lack of CPU time does not affect.
func (c *Conn) MeasureLink() Link {
	info := c.readTCPInfo()
	return Link{time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond, min(max(int(info.Snd_mss), minPacketSize), maxPacketSize)}
}

func (c *Conn) readPacingRate() float64 { return float64(c.readTCPInfo().Pacing_rate) }

// configureSocket asks for coalesced packets, and for their arrival times, so that a busy receiver does not look like a queue.
func configureSocket(opened *net.UDPConn) {
	if raw, err := opened.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
		})
	}
}

// encodeSourceAddress returns the control message that selects source, or nil for the zero address.
func encodeSourceAddress(source netip.Addr) []byte {
	switch {
	case source.Is4():
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: source.As4()})
	case source.Is6():
		return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: source.As16()})
	}
	return nil
}

// appendSegmentSize appends the control message that cuts a datagram into packets of packetSize.
func appendSegmentSize(control []byte, packetSize int) []byte {
	message := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(message[unix.CmsgLen(0):], uint16(packetSize))
	return append(control, message...)
}

// parseControl returns the size of a datagram's coalesced packets or 0, and the time that it waited in the socket.
func parseControl(control []byte, now time.Time) (packetSize int, queueTime time.Duration) {
	for len(control) >= unix.CmsgLen(0) {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(control)
		switch control = remainder; {
		case err != nil:
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			packetSize = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS_NEW && len(data) >= 16:
			// The timestamp is on the wall clock, which may be set.
			arrivedAt := time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
			queueTime = min(max(now.Sub(arrivedAt), 0), time.Second)
		}
	}
	return packetSize, queueTime
}
