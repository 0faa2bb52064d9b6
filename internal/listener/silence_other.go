//go:build !linux

package listener

import (
	"net"
	"time"
)

// measureSilence returns 0. Only systemd holds a port while its server is down.
func measureSilence(net.Conn) time.Duration { return 0 }
