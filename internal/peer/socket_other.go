//go:build !linux

package peer

import "syscall"

func configureSocket(_, _ string, _ syscall.RawConn) error { return nil }
