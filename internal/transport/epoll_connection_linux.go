package transport

import (
	"container/list"
	"crypto/tls"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

var (
	// errWouldBlock means that a connection can continue only after an event.
	errWouldBlock error = unix.EAGAIN
	// errTurnEnded means that a connection has more work, which must wait in a backlog.
	errTurnEnded = errors.New("connection used up its turn")
)

// protocol is the state of a connection: TLS handshake, HTTP/1.1, HTTP/2 or closing.
type protocol interface {
	// advance does the work that is possible now. It is called only while no output is pending.
	// Any error other than errWouldBlock and errTurnEnded closes the connection.
	advance() error
	// isExpired applies the protocol's own timeouts and reports whether the connection must close.
	isExpired() bool
	// release ends the exchanges in progress.
	release()
}

// connection is a viewer's socket. It belongs to one event loop.
type connection struct {
	loop     *eventLoop
	fd       int // -1 after close.
	id       int32
	protocol protocol
	tls      *tls.Conn // Nil without TLS.

	peerAddress netip.Addr
	path        pathState

	// isReadable and isWritable are set by events and cleared when the socket would block.
	isReadable    bool
	isWritable    bool
	hasPeerClosed bool
	// remainingReadBytes and remainingWriteBytes are what is left of the turn.
	remainingReadBytes  int
	remainingWriteBytes int

	// input is received plaintext that the protocol has not consumed. During a turn it may refer
	// to the loop's inputBuffer.
	input           []byte
	isInputBorrowed bool
	// pendingOutput is wire bytes that the socket refused. Nothing is read or produced until they
	// are sent, which bounds the memory of a client that does not read.
	pendingOutput   []byte
	pendingBuffer   *pendingBuffer
	pendingDeadline time.Time
	// unblockedBytes counts the bytes sent since the socket was last full.
	unblockedBytes int

	// idleDeadline applies while idleElement is set.
	idleDeadline time.Time
	idleElement  *list.Element

	// queue holds queueElement while the connection waits for a turn.
	queue        *list.List
	queueElement *list.Element

	// wasRefused is set while the latest response has an error status.
	hasSession, wasRefused bool
	// deferredAt, unless it is zero, is when the input that waits for a turn arrived.
	deferredAt time.Time
	// sessionlessTime is what the connection has added to Stats.SessionlessTime.
	sessionlessTime time.Duration
}

const (
	readBytesPerTurn  = 32 << 10
	writeBytesPerTurn = 1 << 20
)

func newConnection(loop *eventLoop, fd int, id int32) *connection {
	c := &connection{loop: loop, fd: fd, id: id, isWritable: true}
	if loop.engine.tlsConfig != nil {
		c.protocol = &handshakeProtocol{connection: c}
	} else {
		c.protocol = newHTTP1Protocol(c)
	}
	c.markIdle(loop.options.HeaderTimeout)
	return c
}

func (c *connection) handleEvents(events uint32) {
	if events&unix.EPOLLERR != 0 {
		c.close()
		return
	}
	c.hasPeerClosed = c.hasPeerClosed || events&(unix.EPOLLRDHUP|unix.EPOLLHUP) != 0
	c.isReadable = c.isReadable || events&unix.EPOLLIN != 0
	c.isWritable = c.isWritable || events&unix.EPOLLOUT != 0
	if handshake, isHandshaking := c.protocol.(*handshakeProtocol); isHandshaking {
		handshake.scheduleStep() // Viewers who are watching come before new connections.
	} else if c.wasRefused && !c.hasSession {
		if c.queue == nil && c.isReadable {
			c.deferredAt = c.loop.now
		}
		c.scheduleTurn() // They also come before clients that retry without pause.
	} else if c.queue == nil {
		c.serve()
	}
}

// getArrivalTime returns the Request.ReceivedAt of a header that is read in this turn.
func (c *connection) getArrivalTime() time.Time {
	if c.deferredAt.IsZero() {
		return c.loop.now
	}
	return c.deferredAt
}

// startTiming makes c the connection that the loop's time is charged to.
func (c *connection) startTiming() {
	if !c.hasSession {
		c.loop.sessionless = c
	} else if c.loop.sessionless != nil {
		c.loop.sessionless = nil
	}
}

// serve gives the connection one turn.
func (c *connection) serve() {
	c.startTiming()
	c.remainingReadBytes, c.remainingWriteBytes = readBytesPerTurn, writeBytesPerTurn
	err := c.sendPendingOutput()
	if err == nil {
		err = c.protocol.advance()
	}
	c.deferredAt = time.Time{}
	// The loop's buffers must be free for the next connection.
	c.retainInput()
	if flushError := c.flushOutput(false); flushError != nil && flushError != errWouldBlock {
		err = flushError
	}
	switch {
	case err == errTurnEnded, err == errWouldBlock && c.remainingReadBytes <= 0:
		c.scheduleTurn()
	case err != nil && err != errWouldBlock:
		c.close()
	}
}

// scheduleTurn adds the connection to its backlog.
func (c *connection) scheduleTurn() {
	if c.hasSession {
		c.enqueue(&c.loop.viewerBacklog)
	} else {
		c.enqueue(&c.loop.sessionlessBacklog)
	}
}

// enqueue adds the connection to queue, unless it already waits for a turn.
func (c *connection) enqueue(queue *list.List) {
	if c.queue == nil {
		c.queue, c.queueElement = queue, queue.PushBack(c)
	}
}

func (c *connection) cancelTurn() {
	if c.queue != nil {
		c.queue.Remove(c.queueElement)
		c.queue, c.queueElement = nil, nil
	}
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

func (c *connection) enforceDeadlines() {
	now := c.loop.now
	if len(c.pendingOutput) > 0 && now.After(c.pendingDeadline) {
		c.loop.counters.slowConsumers.Add(1)
		c.close()
	} else if c.protocol.isExpired() || c.idleElement != nil && now.After(c.idleDeadline) {
		c.close()
	}
}

// startClosing ends the connection after its output has been delivered. It returns the result of
// protocol.advance.
func (c *connection) startClosing() error {
	c.protocol.release()
	c.protocol = &closingProtocol{connection: c}
	c.markIdle(c.loop.options.computeSendTimeout(c.loop.options.MaxUnsentBytes))
	if c.tls != nil {
		_ = c.tls.CloseWrite() // Queues close_notify. It fails only if an alert was already sent.
	}
	if err := c.flushOutput(false); err != nil {
		return err
	}
	return c.protocol.advance()
}

// close closes the socket now. Undelivered bytes are dropped with a reset, because the kernel would
// otherwise hold them for minutes on behalf of a reader that has stopped.
func (c *connection) close() {
	if c.fd < 0 {
		return
	}
	c.protocol.release()
	c.loop.outputBuffer = c.loop.outputBuffer[:0]
	c.markActive()
	c.cancelTurn()
	c.endDeliveries()
	if c.hasUndeliveredBytes() {
		_ = unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	c.loop.poller.Remove(c.fd) // A child process shares the socket between fork and exec.
	unix.Close(c.fd)
	c.fd = -1
	c.loop.removeConnection(c)
}

func (c *connection) hasUndeliveredBytes() bool {
	count, err := unix.IoctlGetUint32(c.fd, unix.SIOCOUTQ)
	return err == nil && count > 0
}

// closingProtocol sends FIN and discards input until the peer has acknowledged everything. Closing
// a socket that has unread input would reset it and lose the end of the last response.
type closingProtocol struct {
	connection *connection
	// shutDownAt is when FIN was queued.
	shutDownAt time.Time
}

// closingDelay lets a client read its last response before further input causes a reset.
const closingDelay = 100 * time.Millisecond

var errClosed = errors.New("connection closed in order")

func (p *closingProtocol) advance() error {
	c := p.connection
	c.input = nil
	if p.shutDownAt.IsZero() {
		p.shutDownAt = c.loop.now
		if err := unix.Shutdown(c.fd, unix.SHUT_WR); err != nil {
			return err
		}
	}
	for !c.hasPeerClosed {
		if _, err := c.readSocket(c.loop.inputBuffer); err != nil {
			return err
		}
	}
	if c.hasUndeliveredBytes() {
		return errWouldBlock
	}
	return errClosed
}

func (p *closingProtocol) isExpired() bool {
	c := p.connection
	return !p.shutDownAt.IsZero() && c.loop.now.Sub(p.shutDownAt) >= closingDelay && !c.hasUndeliveredBytes()
}

func (p *closingProtocol) release() {}
