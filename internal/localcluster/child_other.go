//go:build !linux

package localcluster

import "syscall"

// NewChildAttributes returns the attributes of a child that has its own process group,
// so that Ctrl-C reaches only the parent. This system has no parent-death signal.
func NewChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
