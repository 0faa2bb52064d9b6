package transport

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

// selectForDistantPeer selects algorithm for the socket fd, unless its handshake took less than
// threshold, and reports whether it did.
func selectForDistantPeer(fd int, algorithm string, threshold time.Duration) bool {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	// Rtt is 0 when the handshake gave no sample.
	isDistant := err != nil || info.Rtt == 0 || time.Duration(info.Rtt)*time.Microsecond >= threshold
	return isDistant && unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) == nil
}

const (
	bbrRestartInterval = 4 * time.Second
	bbrIdleDuration    = 100 * time.Millisecond
)

// bbrRestarter resets BBR's model of the path between two bursts. BBR otherwise almost stops for
// 200 ms whenever its round-trip sample is 10 s old, which falls in a burst if they are periodic.
type bbrRestarter struct {
	// algorithm is "" unless selectForDistantPeer selected it.
	algorithm           string
	restartedAt, sentAt time.Time
}

// restartIfDue is called before a response, and reports whether it restarted BBR on the socket fd.
func (r *bbrRestarter) restartIfDue(fd int, now time.Time) bool {
	if r.algorithm == "" || now.Sub(r.restartedAt) < bbrRestartInterval || now.Sub(r.sentAt) < bbrIdleDuration {
		return false
	}
	r.restartedAt = now
	// Selecting the algorithm in use does nothing, so select another one first.
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") == nil &&
		unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, r.algorithm) == nil
}
