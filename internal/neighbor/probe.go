package neighbor

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"syscall"
)

// CheckPrivilege returns an error unless this process can send probes.
func CheckPrivilege() error {
	socket, err := openRawSocket(netip.IPv4Unspecified())
	if err != nil {
		return fmt.Errorf("an edge with a neighbor requires Linux and the capability CAP_NET_RAW: %w", err)
	}
	return socket.Close()
}

// sendProbes sends one probe from source on each of connections, and returns the last error.
func sendProbes(source netip.Addr, connections []connection) (lastError error) {
	socket, err := openRawSocket(source)
	if err != nil {
		return err
	}
	defer socket.Close()
	for _, probed := range connections {
		if _, err := socket.WriteTo(buildProbe(probed, rand.Uint64()), &net.IPAddr{IP: probed.Remote.Addr().AsSlice()}); err != nil {
			lastError = err
		}
	}
	return lastError
}

// buildProbe returns a TCP segment with SYN and ACK, whose sequence and acknowledgement numbers are the two halves
// of numbers. An established connection answers it with an acknowledgement (RFC 5961, section 4). A bare ACK has
// that effect too, but Linux's connection tracking, as in a household's router, drops one outside the window.
func buildProbe(probed connection, numbers uint64) []byte {
	const headerSize, synAndAck, checksumOffset = 20, 0x12, 16
	segment := make([]byte, headerSize)
	binary.BigEndian.PutUint16(segment[0:], probed.Local.Port())
	binary.BigEndian.PutUint16(segment[2:], probed.Remote.Port())
	binary.BigEndian.PutUint64(segment[4:], numbers)
	segment[12], segment[13] = headerSize/4<<4, synAndAck
	binary.BigEndian.PutUint16(segment[14:], 0xffff) // The window.

	// The pseudo-headers of IPv4 and IPv6 add the same terms to the checksum (RFC 9293, section 3.1).
	sum := uint32(syscall.IPPROTO_TCP + headerSize)
	for word := range slices.Chunk(slices.Concat(probed.Local.Addr().AsSlice(), probed.Remote.Addr().AsSlice(), segment), 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	binary.BigEndian.PutUint16(segment[checksumOffset:], ^uint16(sum))
	return segment
}
