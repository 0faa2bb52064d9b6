// Package transport serves viewers over HTTP/1.1, TLS and HTTP/2.
//
// Request handling is a non-blocking, re-entrant function (Handler) that returns shared, immutable
// responses. The same handler therefore runs on event loops and on net/http.
package transport

import "time"

// Request is the part of an HTTP request that a Handler can see. Request bodies are discarded.
//
// A Request and its strings are valid until Handle returns a Response. A handler must copy
// (strings.Clone) any string that it keeps longer, map keys and metric labels included.
type Request struct {
	Method string
	// Path is the path of the request target as it was sent, not percent-decoded or cleaned.
	Path string
	// Query is the raw query, without the question mark.
	Query string
	Host  string

	// Each header field holds its first value, or "" when it is absent.
	Range          string
	IfRange        string
	IfNoneMatch    string
	AcceptEncoding string
	Authorization  string
	UserAgent      string

	// ReceivedAt is the time at which the header arrived. It is the same in every call of Handle.
	ReceivedAt time.Time
	// WaitCount is the number of earlier calls of Handle for this request. Work that must happen
	// once per request, such as counting it, belongs to the call with WaitCount 0.
	WaitCount int
	// State belongs to the handler. It is nil in the first call and is kept between calls.
	State any
}

// Result is either a response or an instruction to call Handle again later.
type Result struct {
	// Response is sent to the client. When it is nil, the transport calls Handle again with the
	// same Request after Wait is closed or Deadline has passed, unless the client disconnects.
	Response *Response
	// Close closes the connection after Response (HTTP/2: after its open streams).
	Close bool
	// HasSession marks the connection as that of an admitted viewer. It is then served first. See also Stats.SessionlessTime.
	HasSession bool
	// Observer, if not nil, is told once how the sending of Response ended.
	Observer ResponseObserver

	// Wait must only ever be closed, never sent on. Requests that wait for the same event should
	// share one channel. A nil Wait waits for Deadline alone.
	Wait <-chan struct{}
	// Deadline is required when Response is nil.
	Deadline time.Time
}

// ResponseObserver learns when a response ends.
type ResponseObserver interface {
	// ResponseFinished must not block. complete is false if the response was aborted, and true if
	// its last byte was written; up to about Options.MaxUnsentBytes are then still untransmitted.
	ResponseFinished(now time.Time, complete bool)
}

// Handler answers requests.
type Handler interface {
	// Handle must not block, and is called from several goroutines at once. Answer HEAD like GET:
	// the transport omits the body.
	Handle(request *Request, now time.Time) Result
}

// HandlerFunc adapts a function to Handler.
type HandlerFunc func(request *Request, now time.Time) Result

// Handle calls f.
func (f HandlerFunc) Handle(request *Request, now time.Time) Result { return f(request, now) }
