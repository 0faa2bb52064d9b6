package server

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport"
)

// configureListener sets the TCP options that accepted sockets inherit from the listener fd.
func configureListener(fd int, options *transport.Options) error {
	if name := options.CongestionControl; name != "" {
		if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); err != nil {
			return fmt.Errorf("select congestion control %q (see sysctl net.ipv4.tcp_allowed_congestion_control): %w", name, err)
		}
	}
	if rate := options.MaxPacingRate; rate > 0 {
		if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, rate); err != nil {
			return fmt.Errorf("set SO_MAX_PACING_RATE to %d: %w", rate, err)
		}
	}
	if err := unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, options.MaxUnsentBytes); err != nil {
		return fmt.Errorf("set TCP_NOTSENT_LOWAT to %d: %w", options.MaxUnsentBytes, err)
	}
	if err := unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1); err != nil {
		return fmt.Errorf("set TCP_NODELAY: %w", err)
	}
	// Viewers send only requests. A fixed buffer bounds the kernel memory of one that floods.
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 2*transport.MaxHeaderBytes); err != nil {
		return fmt.Errorf("set SO_RCVBUF to %d: %w", 2*transport.MaxHeaderBytes, err)
	}
	return nil
}
