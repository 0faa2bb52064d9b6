//go:build !linux

package harness

import "syscall"

// newProcessAttributes returns the defaults: only Linux has a parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
