package transport

import (
	"net/http"
	"time"
)

// exchange is one request and its response on an event loop, in either HTTP version.
type exchange struct {
	connection *connection
	request    Request
	waiter     waiter

	// response is nil until the handler has answered.
	response *Response
	observer ResponseObserver
	delivery pendingDelivery
	// unsentBody is the suffix of the body that remains to be sent.
	unsentBody   []byte
	isHeaderSent bool
	// closesConnection makes this the connection's last exchange.
	closesConnection bool
	startedAt        time.Time
}

func (e *exchange) startResponse(result Result) {
	loop := e.connection.loop
	e.response, e.observer = result.Response, result.Observer
	if e.request.Method != http.MethodHead {
		e.unsentBody = e.response.body
	}
	e.closesConnection = e.closesConnection || result.Close
	e.connection.wasRefused = e.response.status >= http.StatusBadRequest
	e.startedAt = loop.now
	e.delivery = pendingDelivery{observer: result.DeliveryObserver, Delivery: Delivery{BodyBytes: len(e.unsentBody), DueAt: result.DueAt, ReadyAt: loop.now, StartedAt: loop.now}}
	loop.counters.responses.Add(1)
	loop.counters.responsesInFlight.Add(1)
	loop.counters.unsentBytes.Add(int64(len(e.unsentBody)))
}

// consumeBody records that the next count bytes of the body were sent.
func (e *exchange) consumeBody(count int) {
	e.unsentBody = e.unsentBody[count:]
	e.connection.loop.counters.unsentBytes.Add(-int64(count))
}

// isOverdue reports whether the response has missed its write deadline.
func (e *exchange) isOverdue() bool {
	loop := e.connection.loop
	return e.response != nil && loop.now.Sub(e.startedAt) > loop.options.computeSendTimeout(len(e.response.body))
}

// finish ends the exchange in any state and resets it.
func (e *exchange) finish() {
	loop := e.connection.loop
	loop.waiters.remove(e)
	if e.response != nil {
		loop.counters.responsesInFlight.Add(-1)
		loop.counters.unsentBytes.Add(-int64(len(e.unsentBody)))
		e.connection.trackDelivery(e.delivery, e.isHeaderSent && len(e.unsentBody) == 0)
		if e.observer != nil {
			e.observer.ResponseFinished(time.Now(), e.isHeaderSent && len(e.unsentBody) == 0)
		}
	}
	*e = exchange{connection: e.connection}
}
