package eventloop

import (
	"container/list"
	"errors"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/exchange"
	"github.com/segrelay/segrelay/internal/transport/http1"
	"github.com/segrelay/segrelay/internal/transport/prefetch"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
	"github.com/segrelay/segrelay/internal/transport/shaper"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

var (
	// errWouldBlock means that a connection cannot continue in this turn. Any other error closes it.
	errWouldBlock = tlsrecord.ErrWouldBlock
	errClosed     = errors.New("connection closed in order")
)

// connection is a viewer's socket. It belongs to one event loop.
type connection struct {
	task scheduler.Task
	// sendState is the memory that every turn reads, and receiveState what input needs too.
	sendState prefetch.List
	// pacingTask is in the loop's paced queue between two bursts.
	pacingTask   scheduler.Task
	receiveState prefetch.List
	// linkTask is in the loop's linkQueue while a body waits for the edge's link. linkCreditBytes is what it was then granted.
	linkTask        scheduler.Task
	linkCreditBytes int
	// deferredTask is in the loop's deferred queue.
	deferredTask scheduler.Task
	// handlerState is the memory that session lists.
	handlerState prefetch.List
	session      transport.SessionState

	loop        *eventLoop
	fd          int // -1 after close.
	id          int32
	peerAddress netip.Addr
	serverName  string
	untrack     func()
	path        pathState
	// tls is nil without TLS, and until the ClientHello is read, so that a silent client costs no stack.
	tls *tlsrecord.Conn
	// protocol is nil during the handshake and while isClosing.
	protocol  exchange.Protocol
	exchanges []*exchange.Exchange
	isClosing bool
	// shutDownAt is when FIN was queued.
	shutDownAt time.Time

	// isReadable and isWritable are set by events and cleared when the socket would block. Nothing is
	// read or produced unless isWritable, which bounds the memory of a client that does not read.
	isReadable, isWritable bool
	hasPeerClosed          bool
	// blockedDeadline applies unless isWritable.
	blockedDeadline time.Time

	// hasInput is set until the socket, the TLS layer and input hold no complete message.
	hasInput bool
	// inputArrivedAt, unless it is zero, is when the input that waits for a turn arrived.
	inputArrivedAt time.Time
	// input is received plaintext that the protocol has not consumed. During a turn it may refer
	// to the loop's inputBuffer.
	input           []byte
	isInputBorrowed bool
	// pendingOutput is wire bytes that the socket refused.
	pendingOutput []byte
	pendingBuffer *pendingBuffer

	// idleDeadline applies while idleElement is set.
	idleDeadline time.Time
	idleElement  *list.Element
	// isBetweenRequests is set while IdleTimeout applies: no byte of the next request has arrived.
	isBetweenRequests bool

	class  scheduler.Class
	meter  scheduler.RequestMeter
	shaper shaper.Shaper
	// burstBytes is that of the latest shaper.Write.
	burstBytes int
	// hasSession is set by the first Result.HasSession.
	hasSession bool
	// isUnknown lasts until the first result, unless the connection came from a viewer's address.
	isUnknown bool
	// isFirstAttempt is true unless a client at its address has just been served, refused or closed.
	isFirstAttempt bool
	// setupTurnCount counts the turns up to maxSetupTurnCount.
	setupTurnCount int
	// isTurnRequested is set for work that needs neither input nor a writable socket.
	isTurnRequested bool
	// remainingReadCount is what is left of the turn's readsPerTurn.
	remainingReadCount int
}

func newConnection(loop *eventLoop, fd int, id int32) *connection {
	c := &connection{loop: loop, fd: fd, id: id, isWritable: true, class: scheduler.ClassJoining}
	prefetch.AddValue(&c.sendState, c)
	c.task.Runner, c.pacingTask.Runner, c.linkTask.Runner, c.deferredTask.Runner, c.burstBytes = c, c, c, c, shaper.MaxBurstBytes
	if loop.options.TLS == nil {
		setProtocol(c, http1.New(c, &loop.output))
	}
	c.markIdle(loop.options.HeaderTimeout)
	return c
}

func (c *connection) prefetchState(isReceiving bool) {
	c.sendState.LoadRegions()
	if isReceiving {
		c.receiveState.LoadRegions()
	}
	if isReceiving || c.isTurnRequested {
		c.handlerState.LoadRegions()
	}
}

// setProtocol starts protocol, a pointer to T, on c.
func setProtocol[T any, P interface {
	*T
	exchange.Protocol
}](c *connection, protocol P) {
	c.protocol = protocol
	prefetch.AddValue(&c.sendState, (*T)(protocol))
}

func (c *connection) handleEvents(events uint32) {
	// A client that only closes its sending side does so right after its request.
	hasTimedOut := events&unix.EPOLLRDHUP != 0 && !c.hasPeerClosed && c.hasOverdueJoin()
	if events&(unix.EPOLLERR|unix.EPOLLRDHUP|unix.EPOLLHUP) != 0 {
		c.reportDisconnection()
	}
	if events&unix.EPOLLERR != 0 || hasTimedOut {
		c.close()
		return
	}
	if events&unix.EPOLLIN != 0 {
		if !c.hasInput {
			c.inputArrivedAt = c.loop.now
		}
		c.isReadable, c.hasInput = true, true
	}
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP) != 0 {
		c.hasPeerClosed, c.isTurnRequested = true, true
	}
	c.isWritable = c.isWritable || events&unix.EPOLLOUT != 0
	c.schedule()
}

// reportDisconnection takes the peer's end of the connection.
func (c *connection) reportDisconnection() {
	if c.session != nil && !c.isClosing {
		c.session.ObserveDisconnection()
	}
}

// hasOverdueJoin reports whether the request of a client without a session has been unread for LongWaitTime.
func (c *connection) hasOverdueJoin() bool {
	awaitsJoin := !c.class.HasSession() && len(c.exchanges) == 0 && !c.isClosing
	hasUnreadInput := c.hasInput && !c.inputArrivedAt.IsZero()
	return awaitsJoin && hasUnreadInput && c.loop.now.Sub(c.inputArrivedAt) > scheduler.LongWaitTime
}

// markIdle makes the connection evictable and closes it after timeout, unless markActive is called.
func (c *connection) markIdle(timeout time.Duration) {
	if c.idleElement == nil {
		c.idleElement = c.loop.idle.PushBack(c)
	}
	c.idleDeadline = c.loop.now.Add(timeout)
}

func (c *connection) markActive() {
	if c.idleElement != nil {
		c.loop.idle.Remove(c.idleElement)
		c.idleElement = nil
	}
}

func (c *connection) hasIdleExpired() bool {
	return c.idleElement != nil && c.loop.now.After(c.idleDeadline)
}

// awaitsClientHello reports whether the connection needs a TLS handshake that has not begun.
func (c *connection) awaitsClientHello() bool { return c.tls == nil && c.loop.options.TLS != nil }

// enforceDeadlines gives an expired connection one more turn. That turn serves a request that arrived
// in time and waited for the loop, and otherwise closes in order, with GOAWAY and close_notify.
func (c *connection) enforceDeadlines() {
	switch {
	case !c.isWritable && c.loop.now.After(c.blockedDeadline):
		c.loop.counters.SlowConsumers.Add(1)
		c.close()
	case c.hasIdleExpired() && (c.isClosing || c.awaitsClientHello()), c.hasFinishedClosing():
		c.close()
	case c.hasIdleExpired(), slices.ContainsFunc(c.exchanges, c.isOverdue), c.requestAborts():
		c.requestTurn()
	}
}
