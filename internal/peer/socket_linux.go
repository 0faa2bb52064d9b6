package peer

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport/congestion"
)

// configureSocket selects BBR, which keeps its congestion window across idle time and random loss.
// A kernel that refuses BBR keeps its default. It also sets unacknowledgedTimeout. Accepted sockets inherit both.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = congestion.SelectAlgorithm(int(fd), "bbr")
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	})
}

// setPortReuse sets SO_REUSEPORT. A socket can be bound to an address that overlaps another's while both have it.
func setPortReuse(socket syscall.RawConn, isEnabled bool) {
	_ = socket.Control(func(fd uintptr) { // A failure shows as that of the bind.
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, map[bool]int{true: 1}[isEnabled])
	})
}

// checkCongestionControl returns an error if the kernel refused BBR for listener.
func checkCongestionControl(listener net.Listener) (err error) {
	socket, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	_ = socket.Control(func(fd uintptr) { err = congestion.SelectAlgorithm(int(fd), "bbr") })
	return err
}

// restartCongestionControl resets BBR's model of the path. The congestion window stays.
func restartCongestionControl(connection net.Conn) {
	socket, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return
	}
	_ = socket.Control(func(fd uintptr) { congestion.RestartBBR(int(fd)) })
}
