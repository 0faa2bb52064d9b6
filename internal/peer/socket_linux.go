package peer

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// configureSocket selects BBR, which keeps its congestion window across idle time and random loss.
// A kernel that refuses BBR keeps its default. It also sets unacknowledgedTimeout. Accepted sockets inherit both.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = selectCongestionControl(fd, "bbr")
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	})
}

// checkCongestionControl returns an error if the kernel refused BBR for listener.
func checkCongestionControl(listener net.Listener) (err error) {
	socket, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	_ = socket.Control(func(fd uintptr) { err = selectCongestionControl(fd, "bbr") })
	return err
}

// restartCongestionControl resets BBR's model of the path. The congestion window stays.
func restartCongestionControl(connection net.Conn) {
	socket, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return
	}
	_ = socket.Control(func(fd uintptr) {
		if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "bbr" {
			_ = selectCongestionControl(fd, "reno") // Selecting the algorithm in use would do nothing.
			_ = selectCongestionControl(fd, name)
		}
	})
}

func selectCongestionControl(fd uintptr, name string) error {
	return unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}
