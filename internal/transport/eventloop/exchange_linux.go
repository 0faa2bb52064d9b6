package eventloop

import (
	"cmp"
	"net/http"
	"runtime/debug"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/exchange"
	"github.com/segrelay/segrelay/internal/transport/prefetch"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
)

// Now implements exchange.Connection.
func (c *connection) Now() time.Time { return c.loop.now }

// StartRequest implements exchange.Connection.
func (c *connection) StartRequest(e *exchange.Exchange) {
	if len(c.path.deliveries) > 0 {
		c.samplePath() // The socket and the session are in the processor's cache now.
	}
	e.Connection = c
	e.Request.PeerAddress, e.Request.RoundTripTime = c.peerAddress, c.path.MinRoundTripTime
	e.Request.ServerName = c.serverName
	e.Request.ReceivedAt = cmp.Or(c.inputArrivedAt, c.loop.now)
	c.exchanges = append(c.exchanges, e)
	c.isBetweenRequests = false
	c.markActive()
	c.meter.CountRequest(c.loop.now)
}

// RefuseRequest implements exchange.Connection.
func (c *connection) RefuseRequest(e *exchange.Exchange, status int) {
	c.StartRequest(e)
	c.startResponse(e, transport.Result{Response: transport.NewErrorResponse(status)})
}

// advanceExchanges calls the handler for the requests that are new or due, and aborts overdue responses.
func (c *connection) advanceExchanges() error {
	for index := 0; index < len(c.exchanges); {
		e := c.exchanges[index]
		if c.isOverdue(e) {
			c.loop.counters.SlowConsumers.Add(1)
		} else if e.IsAbortApproved {
			c.sendRecords(e, 0) // Without the header, a browser would repeat an HTTP/1.1 request at this node.
		} else if !e.NeedsHandler() || c.callHandler(e) == nil {
			index++
			continue
		}
		if !c.protocol.Abort(e) {
			return http.ErrAbortHandler
		}
	}
	return nil
}

// isOverdue reports whether the response of e has missed its write deadline.
func (c *connection) isOverdue(e *exchange.Exchange) bool {
	return e.Response != nil && c.loop.now.Sub(e.ReadyAt) > c.loop.options.ComputeSendTimeout(e.BodyBytes)
}

// callHandler either starts the response of e or makes it wait.
func (c *connection) callHandler(e *exchange.Exchange) (err error) {
	loop := c.loop
	defer func() {
		// As in net/http, a panic in the handler costs one request, not the process.
		if value := recover(); value != nil {
			loop.options.Logger.Error("viewer handler panicked", "panic", value, "stack", string(debug.Stack()))
			err = http.ErrAbortHandler
		}
	}()
	result := loop.options.Handler.Handle(&e.Request, loop.now)
	e.Request.WaitCount++
	c.updateClass(&result)
	if result.SessionState != nil && result.SessionState != c.session {
		c.session, c.handlerState = result.SessionState, prefetch.List{}
		c.session.ListState(&c.handlerState)
	}
	if result.Response == nil {
		e.IsDeferrable = result.IsDeferrable
		loop.waiters.Add(e, result.Wait, result.Deadline)
	} else {
		c.startResponse(e, result)
	}
	return nil
}

// updateClass classifies the connection by its latest result. It never loses its session.
func (c *connection) updateClass(result *transport.Result) {
	if c.isUnknown {
		c.isUnknown = false
		c.loop.queue.RecordArrival(result.HasSession)
	}
	if result.HasSession && !c.hasSession {
		c.hasSession = true
		c.loop.engine.returning.addAddress(c.peerAddress)
	}
	switch {
	case result.HasSession && result.IsStartup:
		c.class = scheduler.ClassStarting
	case result.HasSession:
		c.class = scheduler.ClassPlaying
	case c.hasSession || result.Response == nil:
	case result.Response.Status() >= http.StatusBadRequest:
		c.class = scheduler.ClassRefused
		c.loop.engine.refused.addAddress(c.peerAddress)
	default:
		c.class = scheduler.ClassJoining
	}
}

func (c *connection) startResponse(e *exchange.Exchange, result transport.Result) {
	loop := c.loop
	e.Result, e.ReadyAt = result, loop.now
	if e.Request.Method != http.MethodHead {
		e.UnsentBody = e.Response.Body()
	}
	e.BodyBytes = len(e.UnsentBody)
	e.ClosesConnection = e.ClosesConnection || result.Close
	e.Priority = scheduler.PrioritizeResponse(c.class, loop.now, result.DueAt, e.BodyBytes, c.path.Path)
	penalty := c.meter.GetPenalty(loop.now)
	e.Priority.StartBy = e.Priority.StartBy.Add(penalty)
	if e.LinkPriority = e.Priority; result.IsFirstSegment {
		e.LinkPriority.StartBy = loop.now.Add(scheduler.FirstSegmentDelay)
	}
	if result.IsCatchUp && c.class == scheduler.ClassPlaying && penalty == 0 { // Only the CPU is shared with joins, so the link has the priority above.
		e.Priority = scheduler.PrioritizeCatchUp(loop.now, result.DueAt, e.BodyBytes, c.path.Path)
	} else {
		e.SpareTime = scheduler.ComputeSpareTime(loop.now, result.DueAt)
	}
	if result.HasSession {
		loop.counters.SessionResponses.Add(1)
	}
	loop.counters.Responses.Add(1)
	loop.counters.ResponsesInFlight.Add(1)
	loop.counters.UnsentBytes.Add(int64(e.BodyBytes))
}

// FinishExchange implements exchange.Connection.
func (c *connection) FinishExchange(e *exchange.Exchange) {
	loop := c.loop
	loop.waiters.Remove(e)
	if e.Response != nil {
		loop.counters.ResponsesInFlight.Add(-1)
		loop.counters.UnsentBytes.Add(-int64(len(e.UnsentBody)))
		c.trackDelivery(e, e.IsHeaderSent && len(e.UnsentBody) == 0)
	}
	*e = exchange.Exchange{}
	c.exchanges = slices.DeleteFunc(c.exchanges, func(other *exchange.Exchange) bool { return other == e })
	if len(c.exchanges) == 0 {
		c.isBetweenRequests = true
		c.markIdle(loop.options.IdleTimeout)
	}
}

// finishExchanges ends every exchange. The protocol must not be used afterwards.
func (c *connection) finishExchanges() {
	for len(c.exchanges) > 0 {
		c.FinishExchange(c.exchanges[0])
	}
}
