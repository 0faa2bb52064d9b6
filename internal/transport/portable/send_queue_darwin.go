package portable

import "golang.org/x/sys/unix"

func countUndeliveredBytes(fd int) (int, error) {
	return unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NWRITE)
}
