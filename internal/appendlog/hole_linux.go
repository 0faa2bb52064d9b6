package appendlog

import (
	"os"

	"golang.org/x/sys/unix"
)

func punchHole(file *os.File, hole extent) error {
	err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, hole.start, hole.end-hole.start)
	return os.NewSyscallError("punch a hole in "+file.Name(), err)
}
