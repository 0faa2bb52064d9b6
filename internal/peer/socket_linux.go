package peer

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// configureSocket selects BBR, which keeps its congestion window while the connection is idle between
// segments. CUBIC would repeat slow start every second. A kernel that refuses BBR keeps its default.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}
