// Package tlsrecord is the server side of TLS for an event loop: it never blocks, and it appends its
// records to the caller's send buffer.
package tlsrecord

import (
	"crypto/tls"
	"iter"
	"syscall"
)

// MaxPlaintextBytes is the most that one record holds.
const MaxPlaintextBytes = 16 << 10

// ErrWouldBlock means that an operation can continue only after more input. It is a temporary net.Error,
// so crypto/tls lets a read be retried.
var ErrWouldBlock error = syscall.EAGAIN

// Conn is one TLS connection. It is not safe for concurrent use.
type Conn struct {
	tls    *tls.Conn
	socket socket
	// resume and stop control the coroutine of the handshake. They are nil before and after it.
	resume         func() (struct{}, bool)
	stop           func()
	handshakeError error
}

// NewConn returns a connection that gets wire bytes from read, which may return ErrWouldBlock. Every
// method may append wire bytes to *output.
func NewConn(config *tls.Config, read func([]byte) (int, error), output *[]byte) *Conn {
	c := &Conn{socket: socket{read: read, output: output}}
	c.tls = tls.Server(&c.socket, config)
	return c
}

// ContinueHandshake returns nil when the handshake is complete, and ErrWouldBlock if it must be called
// again. The handshake of crypto/tls expects to block, so it runs as a coroutine.
func (c *Conn) ContinueHandshake() error {
	if c.resume == nil {
		c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
			c.socket.yield = yield
			c.handshakeError = c.tls.Handshake()
			c.socket.yield = nil
		})
	}
	if _, isSuspended := c.resume(); isSuspended {
		return ErrWouldBlock
	}
	c.resume, c.stop = nil, nil
	return c.handshakeError
}

// GetApplicationProtocol returns the result of ALPN.
func (c *Conn) GetApplicationProtocol() string { return c.tls.ConnectionState().NegotiatedProtocol }

// Read returns received plaintext.
func (c *Conn) Read(buffer []byte) (int, error) { return c.tls.Read(buffer) }

// Seal encrypts prefix followed by body, as one record if they fit. It may overwrite the spare capacity of prefix.
func (c *Conn) Seal(prefix, body []byte) error {
	if len(prefix) > 0 {
		body = append(prefix, body...)
	}
	_, err := c.tls.Write(body)
	return err
}

// CloseWrite appends the close_notify alert.
func (c *Conn) CloseWrite() {
	_ = c.tls.CloseWrite() // It fails only if an alert was already sent.
}

// Close releases the connection's resources. No other method may be called afterwards.
func (c *Conn) Close() {
	if c.stop != nil {
		c.stop()
	}
}
