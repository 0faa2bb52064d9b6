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
	// adaptsPacing enables disablePacingIfNearby.
	adaptsPacing bool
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
			if a.adaptsPacing {
				disablePacingIfNearby(int(fd))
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

// usesBBR reports whether the sockets accepted from listenerFD start with a version of BBR.
func usesBBR(listenerFD int) bool {
	name, _ := unix.GetsockoptString(listenerFD, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return strings.HasPrefix(name, "bbr")
}

// disablePacingIfNearby selects Reno, which every user may select, for a socket whose handshake
// took less than nearbyRoundTripTime. On such a path BBR's timer for each packet costs as much as
// sending the packet, and there is no long queue for it to avoid (journal/congestion-control.md).
func disablePacingIfNearby(fd int) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	// Rtt is 0 when the handshake gave no sample.
	if err == nil && info.Rtt > 0 && time.Duration(info.Rtt)*time.Microsecond < nearbyRoundTripTime {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // BBR works too.
	}
}
