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
	// distantAlgorithm is the result of deferBBR.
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

// deferBBR makes the sockets of listenerFD start with Reno, which every user may select, if they
// would start with a version of BBR. It returns that version's name, or "" if nothing changed.
//
// On a path shorter than nearbyRoundTripTime, BBR's timer for each packet costs half as much as
// sending it, and there is no long queue to avoid (journal/congestion-control.md). Switching nearby
// peers away from BBR would not help: a socket that has ever used it keeps pacing.
func deferBBR(listenerFD int) string {
	name, _ := unix.GetsockoptString(listenerFD, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if strings.HasPrefix(name, "bbr") && unix.SetsockoptString(listenerFD, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") == nil {
		return name
	}
	return ""
}

// selectForDistantPeer selects algorithm for the socket fd, unless its handshake took less than
// threshold.
func selectForDistantPeer(fd int, algorithm string, threshold time.Duration) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	// Rtt is 0 when the handshake gave no sample.
	if err != nil || info.Rtt == 0 || time.Duration(info.Rtt)*time.Microsecond >= threshold {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) // Reno works too.
	}
}
