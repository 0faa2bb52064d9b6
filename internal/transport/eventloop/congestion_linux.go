package eventloop

import (
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// nearbyRoundTripTime separates peers on the same host or LAN, such as a load balancer, from others.
const nearbyRoundTripTime = time.Millisecond

// prepareCongestionControl sets the algorithm with which the sockets of listenerFD start, and returns
// the one for distant peers: a version of BBR. The error says why BBR cannot be selected.
//
// On a long path with loss, only BBR sustains a viewer's bitrate. On a path shorter than
// nearbyRoundTripTime, its timer for each packet nearly doubles the CPU cost. A socket that has ever
// used BBR keeps that timer, so sockets start without it (journal/congestion-control.md).
func prepareCongestionControl(listenerFD int) (string, error) {
	name, err := unix.GetsockoptString(listenerFD, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err == nil && strings.HasPrefix(name, "bbr") {
		// Every user may select Reno. If that fails, every peer keeps BBR.
		_ = unix.SetsockoptString(listenerFD, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		return name, nil
	}
	probeFD, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(probeFD)
	if err := unix.SetsockoptString(probeFD, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
		return "", err
	}
	return "bbr", nil
}

// restartBBR returns the socket fd to BBR's startup phase. Other algorithms are not changed.
func restartBBR(fd int) {
	name, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err == nil && strings.HasPrefix(name, "bbr") {
		// Linux initializes an algorithm only when it changes. This process has selected name before, and may select Reno.
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	}
}

// selectForDistantPeer selects algorithm for the socket fd, unless its handshake took less than
// threshold.
func selectForDistantPeer(fd int, algorithm string, threshold time.Duration) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	// Rtt is 0 when the handshake gave no sample.
	if err != nil || info.Rtt == 0 || time.Duration(info.Rtt)*time.Microsecond >= threshold {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) // The initial algorithm works too.
	}
}
