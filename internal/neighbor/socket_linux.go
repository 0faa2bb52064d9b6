package neighbor

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// openRawSocket returns a socket that sends TCP segments from source, which need not be on this machine.
func openRawSocket(source netip.Addr) (net.PacketConn, error) {
	network, level, option := "ip4:6", unix.SOL_IP, unix.IP_TRANSPARENT
	if source.Is6() {
		network, level, option = "ip6:6", unix.SOL_IPV6, unix.IPV6_TRANSPARENT
	}
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var optionError error
		err := socket.Control(func(fd uintptr) { optionError = unix.SetsockoptInt(int(fd), level, option, 1) })
		return errors.Join(err, optionError)
	}}
	return config.ListenPacket(context.Background(), network, source.String())
}
