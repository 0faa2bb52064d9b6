package httpclient

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// deferPortSelection leaves the choice of the source port to connect, which lets connections with different
// addresses share one. A port that bind has chosen is unavailable to every unbound socket of the machine.
func deferPortSelection(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(controlErr, err)
}
