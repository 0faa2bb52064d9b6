package localcluster

import "syscall"

// NewChildAttributes returns the attributes of a child that has its own process group,
// so that Ctrl-C reaches only the parent, and that is killed when the parent dies.
func NewChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
