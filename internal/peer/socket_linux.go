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

// restartCongestionControl resets BBR's model of the path and keeps the congestion window. It returns false instead if
// the socket is still sending: loss recovery shrinks the window temporarily, and a restart would make that permanent.
func restartCongestionControl(connection net.Conn) (isRestarted bool) {
	socket, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return false
	}
	_ = socket.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if isRestarted = err == nil && isSocketIdle(info); isRestarted {
			congestion.RestartBBR(int(fd))
		}
	})
	return isRestarted
}

// isSocketIdle reports whether the socket is outside loss recovery, and has at most control messages in flight.
func isSocketIdle(info *unix.TCPInfo) bool {
	const stateOpen, maxControlPacketCount = 0, 10
	return info.Ca_state == stateOpen && info.Unacked <= maxControlPacketCount && info.Notsent_bytes == 0
}

// limitUnsentBytes makes writes wait while the kernel holds byteCount unsent bytes. 0 selects the system's default.
func limitUnsentBytes(connection syscall.Conn, byteCount int) {
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount) })
	}
}
