package portable

import "golang.org/x/sys/unix"

func countUndeliveredBytes(fd int) (int, error) {
	byteCount, err := unix.IoctlGetUint32(fd, unix.SIOCOUTQ)
	return int(byteCount), err
}
