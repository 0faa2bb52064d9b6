// Package exchange holds what an event loop shares with its HTTP protocols: the state of each request,
// the output buffer, and the interfaces through which they call each other.
package exchange

import (
	"time"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

// Protocol is one HTTP version's state of a connection. It writes to an Output and does no I/O.
type Protocol interface {
	// IsReceiving reports whether Receive may be called.
	IsReceiving() bool
	// Receive handles the first message of input and returns its length, or 0 if it is incomplete.
	Receive(input []byte) int
	// FindSendable returns the most urgent exchange that Send can continue, or nil.
	FindSendable() *Exchange
	// Send writes the header of e if that is due, and up to maxBodyBytes of its body.
	Send(e *Exchange, maxBodyBytes int)
	// Abort ends e early. It returns false if only a reset of the connection can do that.
	Abort(e *Exchange) bool
	// SendProbe writes a few bytes that mean nothing to the client, if the protocol has any.
	SendProbe()
	// SendPadding writes up to byteCount bytes that the client ignores, if the protocol has any.
	SendPadding(byteCount int)
	// Drain ends the protocol after the exchanges in progress.
	Drain()
	// IsFinished reports whether the connection is to be closed after its output.
	IsFinished() bool
}

// Connection is the event loop's side of a Protocol.
type Connection interface {
	// StartRequest begins e, whose Request is complete. The handler sets its Response later.
	StartRequest(e *Exchange)
	// RefuseRequest begins e with an error response of status.
	RefuseRequest(e *Exchange, status int)
	// FinishExchange ends e in any state and resets it.
	FinishExchange(e *Exchange)
	// Now returns the loop's time.
	Now() time.Time
}

// Exchange is one request and its response.
type Exchange struct {
	Connection Connection
	Request    transport.Request
	// Result has only IsDeferrable until the handler has returned a Response.
	transport.Result
	// Priority orders the response's use of the CPU, and LinkPriority its use of a full link.
	Priority, LinkPriority scheduler.Priority
	// SpareTime is the scheduler.ComputeSpareTime that the priorities do not include yet.
	SpareTime time.Duration
	// UnsentBody is the suffix of the body that remains to be sent.
	UnsentBody   []byte
	IsHeaderSent bool
	// IsAbortApproved is true once transport.Options.ApproveAbort has returned true.
	IsAbortApproved bool
	// ClosesConnection makes this the connection's last exchange.
	ClosesConnection bool
	// BodyBytes and the times are those of transport.Delivery.
	BodyBytes          int
	ReadyAt, StartedAt time.Time

	waiter waiter
}

// TakeBody removes and returns the next count bytes of UnsentBody.
func (e *Exchange) TakeBody(count int) []byte {
	taken := e.UnsentBody[:count]
	e.UnsentBody = e.UnsentBody[count:]
	return taken
}

// NeedsHandler reports whether the request neither has a response nor waits in a WaiterSet.
func (e *Exchange) NeedsHandler() bool { return e.Response == nil && !e.waiter.isWaiting }

// IsPaced reports whether the next write of the body waits for the server's send rate.
func (e *Exchange) IsPaced() bool { return !e.DueAt.IsZero() && !e.IsSmall() }

// IsSmall reports whether the rest of the body fits one record. Sending that delays nothing noticeably.
func (e *Exchange) IsSmall() bool { return len(e.UnsentBody) <= tlsrecord.MaxPlaintextBytes }

// Precedes reports whether e is sent before other, on the same connection.
func (e *Exchange) Precedes(other *Exchange) bool {
	if e.IsSmall() != other.IsSmall() {
		return e.IsSmall()
	}
	return e.Priority.Before(other.Priority)
}
