package eventloop

import "github.com/segrelay/segrelay/internal/transport/scheduler"

// A join cannot be refused before its handshake, which costs as much CPU as seconds of playback. A connection whose handshake
// the CPU cannot afford in time is closed instead, unless it is likely to be that of a viewer from a failed edge.
const (
	// arrivalSampleCount is the number of new connections over which eventLoop.watchingShare is averaged.
	arrivalSampleCount = 16
	// From minWatchingShare, the queued handshakes wait as long as any player would.
	minWatchingShare = 0.25
)

// recordArrival takes the first answer on a connection that the loop did not recognize before its handshake.
func (l *eventLoop) recordArrival(hasSession bool) {
	if l.watchingShare -= l.watchingShare / arrivalSampleCount; hasSession {
		l.watchingShare += 1.0 / arrivalSampleCount
	}
}

// closeOverdueHandshakes closes the connections whose handshakes have been queued for too long.
func (l *eventLoop) closeOverdueHandshakes() {
	maxDelay := l.options.MaxHandshakeDelay
	if l.watchingShare >= minWatchingShare {
		maxDelay = max(maxDelay, l.options.HeaderTimeout)
	}
	for _, class := range [...]scheduler.Class{scheduler.ClassHandshake, scheduler.ClassRefused} {
		for range acceptsPerTurn {
			if l.queue.MeasureDelay(class, l.now) <= maxDelay {
				break
			}
			c := l.queue.Peek(class).Runner.(*connection)
			if !c.awaitsClientHello() {
				break
			}
			l.counters.ClosedHandshakes.Add(1)
			c.close()
		}
	}
}
