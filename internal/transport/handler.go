// Package transport defines how viewers are served over HTTP/1.1, TLS and HTTP/2.
//
// Request handling is a non-blocking, re-entrant function (Handler) that returns shared, immutable
// responses. Package server runs it on one of two engines: portable, which is net/http, or eventloop.
// The latter owns the sockets, and uses scheduler, http1, http2 and tlsrecord, which do no I/O.
package transport

import (
	"net/netip"
	"time"

	"github.com/segrelay/segrelay/internal/transport/prefetch"
)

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
	CMCDRequest    string
	CMCDStatus     string
	// FetchDestination is Sec-Fetch-Dest.
	FetchDestination string
	// ForwardedFor (X-Forwarded-For) holds all of its values, joined with ", ". Only
	// the last elements, which trusted proxies appended, are reliable.
	ForwardedFor string

	// ServerName is the name for which the client opened its TLS connection, or "". HTTP/2 clients reuse one for other names.
	ServerName string
	// PeerAddress is the remote address of the connection. An IPv4 address is never IPv4-mapped.
	PeerAddress netip.Addr
	// RoundTripTime is the lowest that TCP has measured on the connection, or 0 if it is unknown.
	RoundTripTime time.Duration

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
	// SessionState, if not nil, belongs to the connection until a later result replaces it. It must be comparable.
	SessionState SessionState
	// DueAt is when the viewer's buffer empties unless it has received Response. Responses with
	// HasSession are sent in order of slack: DueAt, less the time that the connection's path needs. The
	// zero value is due at once, which suits playlists and other small responses.
	DueAt time.Time
	// IsStartup marks a response to a session that is not playing yet. Whatever its DueAt, it uses
	// the time that playing viewers leave. See package scheduler.
	IsStartup bool
	// IsFirstSegment marks media for a player that has none, and so cannot stall. It yields on a full link.
	IsFirstSegment bool
	// PrecedesMedia marks a new viewer's playlist. The event loop follows it with HTTP/2 padding that advances TCP's slow start.
	PrecedesMedia bool
	// IsCatchUp marks a segment that is not the newest. While DueAt is far, it shares the CPU with joins.
	IsCatchUp bool
	// DeliveryObserver, if not nil, is told once how the delivery of Response ended.
	DeliveryObserver DeliveryObserver
	// IsAbortable lets Options.ApproveAbort end Response.
	IsAbortable bool

	// Wait must only ever be closed, never sent on. Requests that wait for the same event should
	// share one channel. A nil Wait waits for Deadline alone.
	Wait <-chan struct{}
	// Deadline is required when Response is nil.
	Deadline time.Time
	// IsDeferrable lets the call after the wait follow the bodies that are already due, for under a second. It is for a playlist,
	// which obliges the node to send the segment that it lists. Until then, the viewer can still be redirected.
	IsDeferrable bool
}

// SessionState is the handler's state of a connection's viewer. Only EngineEpoll uses it.
type SessionState interface {
	// Lister lists the memory that the connection's next requests will read.
	prefetch.Lister
	// ObserveDisconnection is called if the peer closes or resets the connection before the server does. It must not block.
	ObserveDisconnection()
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
