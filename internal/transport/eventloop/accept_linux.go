package eventloop

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport/scheduler"
)

// acceptor accepts connections on the first loop.
type acceptor struct {
	fd         int
	loop       *eventLoop
	task       scheduler.Task
	isReadable bool
	// distantAlgorithm is the result of prepareCongestionControl, or "" to change nothing.
	distantAlgorithm string
	// retryAt delays accepting after a failure, such as a lack of file descriptors.
	retryAt time.Time
	// highestFD is fd, or a duplicate of it that is above the descriptor of every connection.
	highestFD int
}

const (
	acceptsPerTurn      = 16
	acceptRetryInterval = 100 * time.Millisecond
)

func newAcceptor(loop *eventLoop, fd int) *acceptor {
	a := &acceptor{fd: fd, highestFD: fd, loop: loop}
	a.task.Runner = scheduler.RunnerFunc(a.acceptConnections)
	return a
}

// duplicateAbove keeps highestFD above connectionFD. Linux releases a killed process's sockets from the highest
// descriptor down, so a player that reconnects at once is refused and tries its next address. If the listener
// were still open, ffmpeg would spend its only retry on it.
func (a *acceptor) duplicateAbove(connectionFD int) {
	const step = 64
	if connectionFD < a.highestFD {
		return
	}
	// This fails only within step of the descriptor limit.
	if fd, err := unix.FcntlInt(uintptr(a.fd), unix.F_DUPFD_CLOEXEC, connectionFD+step); err == nil {
		a.closeDuplicate()
		a.highestFD = fd
	}
}

func (a *acceptor) closeDuplicate() {
	if a.highestFD != a.fd {
		unix.Close(a.highestFD)
	}
}

// schedule queues a turn if connections can be accepted.
func (a *acceptor) schedule() {
	if a.isReadable && !a.task.IsQueued() && !a.loop.now.Before(a.retryAt) {
		a.loop.queue.Push(&a.task, scheduler.Priority{Class: scheduler.ClassAccepting, StartBy: a.loop.now})
	}
}

// acceptConnections accepts up to acceptsPerTurn connections.
func (a *acceptor) acceptConnections() {
	engine := a.loop.engine
	for range acceptsPerTurn {
		// Other loops evict asynchronously. Do not let the excess use up the reserved descriptors.
		if engine.connectionCount.Load() >= int64(engine.options.MaxConnections)+acceptsPerTurn {
			a.retryAt = a.loop.now.Add(time.Millisecond)
			return
		}
		fd, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(a.fd), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		switch errno {
		case 0:
			if a.distantAlgorithm != "" {
				selectForDistantPeer(int(fd), a.distantAlgorithm, nearbyRoundTripTime)
			}
			a.duplicateAbove(int(fd))
			engine.assignConnection(int(fd))
		case unix.EAGAIN:
			a.isReadable = false
			return
		case unix.EINTR, unix.ECONNABORTED:
		default:
			engine.options.Logger.Warn("accepting a viewer failed", "error", errno, "retry_in", acceptRetryInterval)
			a.retryAt = a.loop.now.Add(acceptRetryInterval)
			return
		}
	}
}
