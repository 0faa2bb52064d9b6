package peer

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// configureSocket selects BBR, which keeps its congestion window across idle time and random loss.
// A kernel that refuses BBR keeps its default.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) { selectCongestionControl(fd, "bbr") })
}

// restartCongestionControl resets BBR's model of the path. The congestion window stays.
func restartCongestionControl(connection net.Conn) {
	socket, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return
	}
	_ = socket.Control(func(fd uintptr) {
		if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "bbr" {
			selectCongestionControl(fd, "reno") // Selecting the algorithm in use would do nothing.
			selectCongestionControl(fd, name)
		}
	})
}

func selectCongestionControl(fd uintptr, name string) {
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}
