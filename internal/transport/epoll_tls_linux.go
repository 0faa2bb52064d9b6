package transport

import (
	"container/list"
	"crypto/tls"
	"iter"
	"net"
	"time"
)

// handshakeQueueFactor times HeaderTimeout bounds the wait for the first step of a handshake. That wait
// is the server's, so HeaderTimeout starts again after it.
const handshakeQueueFactor = 3

// handshakeProtocol runs the handshake of crypto/tls, which expects to block, as a coroutine of the
// loop. Afterwards tls.Conn is used directly, since its reads can be retried after errWouldBlock.
type handshakeProtocol struct {
	connection *connection
	// resume and stop are nil until the first bytes arrive, so a silent client costs no stack.
	resume func() (struct{}, bool)
	stop   func()
	err    error
	// queuedAt is when the connection entered the loop's handshakes.
	queuedAt time.Time
}

// scheduleStep queues the work that an event has made possible.
func (p *handshakeProtocol) scheduleStep() {
	switch c := p.connection; {
	case p.resume != nil:
		c.scheduleTurn()
	case c.hasPeerClosed || c.loop.isDraining:
		c.close() // The handshake cannot finish, so it is not worth a key exchange.
	case c.isReadable && c.queue == nil:
		p.queuedAt = c.loop.now
		c.markIdle(handshakeQueueFactor * c.loop.options.HeaderTimeout)
		c.enqueue(&c.loop.handshakes)
	}
}

// measureHandshakeDelay returns how long the oldest of l.handshakes has waited.
func (l *eventLoop) measureHandshakeDelay() time.Duration {
	if l.handshakes.Len() == 0 {
		return 0
	}
	return l.now.Sub(l.handshakes.Front().Value.(*connection).protocol.(*handshakeProtocol).queuedAt)
}

// selectHandshake returns the oldest of handshakes, which lets the largest surge finish in time. In
// a lasting overload that would delay every client until its timeout, so then it returns the newest.
func (l *eventLoop) selectHandshake(handshakes *list.List) *list.Element {
	if l.measureHandshakeDelay() > l.options.HeaderTimeout/2 {
		return handshakes.Back()
	}
	return handshakes.Front()
}

func (p *handshakeProtocol) advance() error {
	c := p.connection
	if c.loop.isDraining {
		return errClosed
	}
	if !c.isReadable {
		return errWouldBlock
	}
	if p.resume == nil {
		c.markIdle(c.loop.options.HeaderTimeout)
		socket := &tlsSocket{connection: c}
		c.tls = tls.Server(socket, c.loop.engine.tlsConfig)
		p.resume, p.stop = iter.Pull(func(yield func(struct{}) bool) {
			socket.yield = yield
			p.err = c.tls.Handshake()
			socket.yield = nil
		})
	}
	if _, isSuspended := p.resume(); isSuspended {
		return errWouldBlock
	}
	if p.err != nil {
		c.loop.options.Logger.Debug("TLS handshake failed", "error", p.err)
		return p.err
	}
	if c.tls.ConnectionState().NegotiatedProtocol == "h2" {
		c.protocol = newHTTP2Protocol(c)
	} else {
		c.protocol = newHTTP1Protocol(c)
	}
	return c.protocol.advance()
}

func (p *handshakeProtocol) isExpired() bool { return false }

func (p *handshakeProtocol) release() {
	if p.stop != nil {
		p.stop()
	}
}

// tlsSocket is the net.Conn under a tls.Conn. Writes collect in the loop's outputBuffer, so that
// one system call sends several records.
type tlsSocket struct {
	connection *connection
	// yield suspends the handshake. It is nil afterwards.
	yield func(struct{}) bool
}

// Read returns errWouldBlock, which is a temporary net.Error, only after the handshake.
func (s *tlsSocket) Read(buffer []byte) (int, error) {
	for {
		count, err := s.connection.readSocket(buffer)
		if err != errWouldBlock || s.yield == nil {
			return count, err
		}
		if !s.yield(struct{}{}) {
			return 0, net.ErrClosed
		}
	}
}

func (s *tlsSocket) Write(data []byte) (int, error) {
	loop := s.connection.loop
	loop.outputBuffer = append(loop.outputBuffer, data...)
	return len(data), nil
}

// The connection owns the socket and its deadlines, and does not record addresses.

func (*tlsSocket) Close() error                     { return nil }
func (*tlsSocket) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*tlsSocket) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (*tlsSocket) SetDeadline(time.Time) error      { return nil }
func (*tlsSocket) SetReadDeadline(time.Time) error  { return nil }
func (*tlsSocket) SetWriteDeadline(time.Time) error { return nil }
