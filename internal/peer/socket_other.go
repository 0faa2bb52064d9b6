//go:build !linux

package peer

import (
	"net"
	"syscall"
)

func configureSocket(_, _ string, _ syscall.RawConn) error { return nil }

func setPortReuse(syscall.RawConn, bool) {}

func restartCongestionControl(net.Conn) bool { return true }

func checkCongestionControl(net.Listener) error { return nil }

func limitUnsentBytes(syscall.Conn, int) {}
