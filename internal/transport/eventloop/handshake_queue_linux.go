package eventloop

import "time"

// A join cannot be refused before its handshake, which costs as much CPU as seconds of playback. A connection whose handshake
// the CPU cannot afford in time is closed instead, unless it is likely to be that of a viewer from a failed edge. The client's next
// connection waits for its turn: many clients retry at once, and closing them again and again would cost more than it saves.

// queuedHandshake is an entry of eventLoop.firstAttempts.
type queuedHandshake struct {
	connection *connection
	queuedAt   time.Time
}

// closeOverdueHandshakes closes the first attempts that have been queued for Options.MaxHandshakeDelay.
func (l *eventLoop) closeOverdueHandshakes() {
	for closedCount := 0; len(l.firstAttempts) > 0 && closedCount < acceptsPerTurn; {
		first := l.firstAttempts[0]
		c := first.connection
		isQueued := c.fd >= 0 && c.awaitsClientHello()
		if isQueued && l.now.Sub(first.queuedAt) <= l.options.MaxHandshakeDelay {
			return
		}
		l.firstAttempts[0], l.firstAttempts = queuedHandshake{}, l.firstAttempts[1:]
		if isQueued && !l.queue.AreViewersArriving() {
			l.counters.ClosedHandshakes.Add(1)
			l.engine.closed.addAddress(c.peerAddress)
			c.close()
			closedCount++
		}
	}
}
