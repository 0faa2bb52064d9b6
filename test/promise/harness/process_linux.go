package harness

import "syscall"

// newProcessAttributes makes the kernel kill a child if the harness dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
