package eventloop

import "github.com/segrelay/segrelay/internal/transport/scheduler"

// A loop that loses most of its CPU needs seconds for one burst. This file limits what it has promised by
// then, serves that in the order in which the viewers would stall, and aborts what it cannot send in time. See journal/design/capacity/slow-edge.md.

func (l *eventLoop) isOverloaded() bool {
	return l.now.Sub(l.caughtUpAt) > scheduler.MaxBurstDuration || l.options.IsLate != nil && l.options.IsLate()
}

// releaseDeferredTurns queues the deferred turns that may run now.
func (l *eventLoop) releaseDeferredTurns() {
	for !l.deferred.IsEmpty() {
		task := l.deferred.Release(&l.queue, l.isOverloaded(), l.now)
		if task == nil {
			return
		}
		task.Runner.(*connection).requestTurn()
	}
}

// spendSpareTime postpones the responses of a viewer with a long buffer, once the loop's backlog endangers the others.
func (c *connection) spendSpareTime() {
	if !c.loop.isOverloaded() {
		return
	}
	for _, e := range c.exchanges {
		e.Priority.StartBy, e.LinkPriority.StartBy, e.SpareTime = e.Priority.StartBy.Add(e.SpareTime), e.LinkPriority.StartBy.Add(e.SpareTime), 0
	}
}

// requestAborts calls Options.ApproveAbort for the responses of c. It reports whether one is newly approved.
func (c *connection) requestAborts() (isApproved bool) {
	approveAbort := c.loop.options.ApproveAbort
	for _, e := range c.exchanges {
		if e.IsAbortable && !e.IsAbortApproved && 2*len(e.UnsentBody) > e.BodyBytes && approveAbort != nil {
			e.IsAbortApproved = approveAbort(&e.Result, e.ReadyAt, c.loop.now)
			isApproved = isApproved || e.IsAbortApproved
		}
	}
	return isApproved
}
