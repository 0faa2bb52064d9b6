package eventloop

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/exchange"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
)

// isCompletionDelayed reports whether the last byte of e must wait.
func (c *connection) isCompletionDelayed(e *exchange.Exchange) bool {
	if e.CompletionPlanner != nil && e.CompleteAt.IsZero() {
		e.CompleteAt = e.CompletionPlanner.PlanCompletion(cmp.Or(e.StartedAt, c.loop.now), c.loop.now)
	}
	return !e.CompleteAt.IsZero() && c.loop.now.Before(e.CompleteAt)
}

// sendOrDelayCompletion is sendRecords, except that the last byte of the body waits until e.CompleteAt.
func (c *connection) sendOrDelayCompletion(e *exchange.Exchange, maxBodyBytes int) {
	if len(e.UnsentBody) == 0 || len(e.UnsentBody) > maxBodyBytes || !c.isCompletionDelayed(e) {
		c.sendRecords(e, maxBodyBytes)
		return
	}
	if c.sendRecords(e, len(e.UnsentBody)-1); len(e.UnsentBody) > 1 {
		return // Flow control has stopped the body.
	}
	c.trackDelivery(e, true) // The delay is no property of the path, so the measurement ends here.
	task := new(scheduler.Task)
	e.LinkTask, e.DeliveryObserver = task, lastByteObserver{}
	time.AfterFunc(time.Until(e.CompleteAt), func() { c.postRelease(e, task) })
}

// lastByteObserver discards the measurement of a withheld byte. Without an observer, samplePath would not probe for its loss.
type lastByteObserver struct{}

func (lastByteObserver) ObserveDelivery(transport.Delivery) {}
