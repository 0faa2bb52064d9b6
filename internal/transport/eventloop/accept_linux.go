package eventloop

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport/scheduler"
)

// acceptor accepts connections on one loop. Every loop has one for the same listener, so that the listener's
// share of the time grows with the loops, and no single busy loop delays every join.
type acceptor struct {
	loop       *eventLoop
	task       scheduler.Task
	isReadable bool
	// retryAt delays accepting after a failure, such as a lack of file descriptors.
	retryAt time.Time
}

const (
	acceptsPerTurn      = 16
	acceptRetryInterval = 100 * time.Millisecond
)

func newAcceptor(loop *eventLoop) *acceptor {
	a := &acceptor{loop: loop}
	a.task.Runner = scheduler.RunnerFunc(a.acceptConnections)
	return a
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
		fd, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(engine.listenerFD), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		switch errno {
		case 0:
			if engine.distantAlgorithm != "" {
				selectForDistantPeer(int(fd), engine.distantAlgorithm, nearbyRoundTripTime)
			}
			engine.assignConnection(int(fd), a.loop)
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

// stopAccepting ends the loop's use of the listener.
func (l *eventLoop) stopAccepting() {
	l.poller.Remove(l.engine.listenerFD)
	l.queue.Remove(&l.acceptor.task)
	l.acceptor = nil
}
