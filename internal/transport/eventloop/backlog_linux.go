package eventloop

import "github.com/segrelay/segrelay/internal/transport/scheduler"

// A loop that loses most of its CPU needs seconds for one burst. This file limits what it has promised by
// then, and serves that in the order in which the viewers would stall. See journal/slow-edge.md.

// deferTurn requests a turn that follows the work of playing viewers. The longest round trip is first, and
// keeps the next requests in flight while the loop sends the bodies of the previous ones.
func (c *connection) deferTurn() {
	startBy := c.loop.now.Add(scheduler.MaxBurstDuration - c.path.MinRoundTripTime)
	c.loop.deferred.Push(&c.deferredTask, scheduler.Priority{Class: scheduler.ClassPlaying, StartBy: startBy})
}

// releaseDeferredTurns queues the overdue turns, and further ones until a playing viewer has work.
func (l *eventLoop) releaseDeferredTurns() {
	for !l.deferred.IsEmpty() && (l.queue.IsEmpty() || l.queue.GetFirstClass() != scheduler.ClassPlaying || l.deferred.MeasureDelay(scheduler.ClassPlaying, l.now) > 0) {
		l.deferred.Pop().Runner.(*connection).requestTurn()
	}
}

// spendSpareTime postpones the responses of a viewer with a long buffer, once the loop's backlog endangers the others.
func (c *connection) spendSpareTime() {
	if c.loop.now.Sub(c.loop.caughtUpAt) <= scheduler.MaxBurstDuration {
		return
	}
	for _, e := range c.exchanges {
		e.Priority.StartBy, e.SpareTime = e.Priority.StartBy.Add(e.SpareTime), 0
	}
}
