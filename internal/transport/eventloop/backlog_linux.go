package eventloop

import "github.com/segrelay/segrelay/internal/transport/scheduler"

// A loop that loses most of its CPU needs seconds for one burst. This file limits what it has promised by
// then, and serves that in the order in which the viewers would stall. See journal/slow-edge.md.

func (l *eventLoop) isOverloaded() bool { return l.now.Sub(l.caughtUpAt) > scheduler.MaxBurstDuration }

// deferTurn requests a turn that follows the work of playing viewers. The longest round trip is first, and
// keeps the next requests in flight while the loop sends the bodies of the previous ones.
func (c *connection) deferTurn() {
	startBy := c.loop.now.Add(-c.path.MinRoundTripTime)
	c.loop.deferred.Push(&c.deferredTask, scheduler.Priority{Class: scheduler.ClassPlaying, StartBy: startBy})
}

// releaseDeferredTurns queues turns until a playing viewer has work. An overloaded loop queues all, to redirect their viewers.
func (l *eventLoop) releaseDeferredTurns() {
	for !l.deferred.IsEmpty() && (l.queue.IsEmpty() || l.queue.GetFirstClass() != scheduler.ClassPlaying || l.isOverloaded()) {
		l.deferred.Pop().Runner.(*connection).requestTurn()
	}
}

// spendSpareTime postpones the responses of a viewer with a long buffer, once the loop's backlog endangers the others.
func (c *connection) spendSpareTime() {
	if !c.loop.isOverloaded() {
		return
	}
	for _, e := range c.exchanges {
		e.Priority.StartBy, e.SpareTime = e.Priority.StartBy.Add(e.SpareTime), 0
	}
}
