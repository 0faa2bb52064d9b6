package congestion

import (
	"strings"

	"golang.org/x/sys/unix"
)

// SelectAlgorithm sets the algorithm of the socket fd. Every user may select "reno".
func SelectAlgorithm(fd int, name string) error {
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

// FindBBR returns the algorithm of the socket fd, and whether it is a version of BBR.
func FindBBR(fd int) (name string, isBBR bool) {
	name, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return name, err == nil && strings.HasPrefix(name, "bbr")
}

// RestartBBR returns the socket fd to BBR's startup phase, and keeps its congestion window. Other algorithms are not changed.
func RestartBBR(fd int) {
	if name, isBBR := FindBBR(fd); isBBR {
		// Linux initializes an algorithm only when it changes. This process has selected name before.
		_ = SelectAlgorithm(fd, "reno")
		_ = SelectAlgorithm(fd, name)
	}
}
