package transport

import (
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
