package listener

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// measureSilence returns the time since the kernel last received data for socket, or 0 if that is unknown.
func measureSilence(socket net.Conn) (silence time.Duration) {
	connection, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return 0
	}
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails only for a closed socket.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				silence = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return silence
}
