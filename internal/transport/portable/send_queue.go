package portable

import (
	"net"
	"syscall"
)

// hasUndeliveredBytes reports whether socket holds bytes that its peer has not acknowledged. After a close, any input
// would reset the connection and discard them, and an HTTP/2 client sends window updates while it downloads.
func hasUndeliveredBytes(socket net.Conn) (hasBytes bool) {
	rawSocket, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return false
	}
	_ = rawSocket.Control(func(fd uintptr) { // It fails only on a closed socket, which delivers nothing more.
		byteCount, err := countUndeliveredBytes(int(fd))
		hasBytes = err == nil && byteCount > 0
	})
	return hasBytes
}
