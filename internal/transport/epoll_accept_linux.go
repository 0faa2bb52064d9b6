package transport

import (
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// acceptor accepts connections on the first loop.
type acceptor struct {
	fd         int
	loop       *eventLoop
	isReadable bool
	// distantAlgorithm is the result of prepareCongestionControl, or "" to change nothing.
	distantAlgorithm string
	// retryAt delays accepting after a failure, such as a lack of file descriptors.
	retryAt time.Time
}

const (
	acceptsPerTurn      = 16
	acceptRetryInterval = 100 * time.Millisecond
)

// acceptConnections accepts a bounded number of connections and reports whether more may be queued.
func (a *acceptor) acceptConnections() bool {
	engine := a.loop.engine
	if !a.isReadable || a.loop.now.Before(a.retryAt) {
		return false
	}
	for range acceptsPerTurn {
		// Other loops evict asynchronously. Do not let the excess use up the reserved descriptors.
		if engine.connectionCount.Load() >= int64(engine.options.MaxConnections)+acceptsPerTurn {
			a.retryAt = a.loop.now.Add(time.Millisecond)
			return false
		}
		fd, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(a.fd), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		switch errno {
		case 0:
			if a.distantAlgorithm != "" {
				selectForDistantPeer(int(fd), a.distantAlgorithm, nearbyRoundTripTime)
			}
			engine.assignConnection(int(fd))
		case unix.EAGAIN:
			a.isReadable = false
			return false
		case unix.EINTR, unix.ECONNABORTED:
		default:
			engine.options.Logger.Warn("accepting a viewer failed", "error", errno, "retry_in", acceptRetryInterval)
			a.retryAt = a.loop.now.Add(acceptRetryInterval)
			return false
		}
	}
	return true
}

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
// threshold.
func selectForDistantPeer(fd int, algorithm string, threshold time.Duration) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	// Rtt is 0 when the handshake gave no sample.
	if err != nil || info.Rtt == 0 || time.Duration(info.Rtt)*time.Microsecond >= threshold {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) // The initial algorithm works too.
	}
}
