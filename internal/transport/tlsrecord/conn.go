// Package tlsrecord is the server side of TLS for an event loop: it never blocks, and it appends its
// records to the caller's send buffer. crypto/tls performs the handshake, receives, and sends TLS 1.2. This
// package frames what TLS 1.3 sends, so that a cipher can read a shared body directly.
package tlsrecord

import (
	"crypto/tls"
	"errors"
	"iter"
	"syscall"

	"golang.org/x/crypto/cryptobyte"

	"github.com/segrelay/segrelay/internal/transport/prefetch"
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
	output *[]byte
	// writer is nil until the server's application traffic secret is known, and with TLS 1.2.
	writer        *recordWriter
	trafficSecret secretLog
	// suite is read from the ServerHello, because crypto/tls reports it only after the handshake.
	suite uint16
	// resume and stop control the coroutine of the handshake. They are nil before and after it.
	resume         func() (struct{}, bool)
	stop           func()
	handshakeError error
}

// NewConn returns a connection that gets wire bytes from read, which may return ErrWouldBlock. Every
// method may append wire bytes to *output.
func NewConn(config *Config, read func([]byte) (int, error), output *[]byte) *Conn {
	c := &Conn{output: output}
	c.socket = socket{read: read, write: c.writeLibraryRecords, keyLog: &c.trafficSecret}
	c.tls = tls.Server(&c.socket, config.tls)
	return c
}

// writeLibraryRecords sends the whole records that crypto/tls has written.
func (c *Conn) writeLibraryRecords(records []byte) error {
	for len(records) > 0 {
		var payload cryptobyte.String
		if rest := cryptobyte.String(records); !rest.Skip(3) || !rest.ReadUint16LengthPrefixed(&payload) {
			return errors.New("crypto/tls wrote an incomplete record")
		}
		record := records[:recordHeaderBytes+len(payload)]
		records = records[len(record):]
		if c.suite == 0 && record[0] == contentTypeHandshake {
			c.suite = parseCipherSuite(payload)
		}
		if c.writer == nil && c.trafficSecret != nil {
			c.writer = newRecordWriter(c.suite, c.trafficSecret, c.output)
		}
		switch {
		case c.writer != nil && c.writer.forwardRecord(record):
		case c.writer == nil || c.socket.yield != nil: // TLS 1.2, or a record under a handshake key.
			*c.output = append(*c.output, record...)
		default:
			c.writer.err = errors.New("crypto/tls wrote a record under an unexpected key")
			return c.writer.err
		}
	}
	if c.writer != nil {
		c.writer.libraryCipher = nil
	}
	return nil
}

// parseCipherSuite returns the suite that serverHello selects, or 0.
func parseCipherSuite(serverHello cryptobyte.String) (suite uint16) {
	const fixedBytes = 4 + 2 + 32 // The message header, the version and the random value.
	var sessionID cryptobyte.String
	if serverHello.Skip(fixedBytes) && serverHello.ReadUint8LengthPrefixed(&sessionID) {
		serverHello.ReadUint16(&suite)
	}
	return suite
}

// ContinueHandshake returns nil when the handshake is complete, and ErrWouldBlock if it must be called
// again. The handshake of crypto/tls expects to block, so it runs as a coroutine.
func (c *Conn) ContinueHandshake() error {
	if c.resume == nil {
		c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
			growStack(0)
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

// growStack enlarges a new goroutine's stack for the key exchange. That costs less than doubling it repeatedly, deep in the handshake.
//
//go:noinline
func growStack(index int) byte {
	var frame [20 << 10]byte
	return frame[index]
}

// ListState adds the memory that Seal and Read use after the handshake to sendState and receiveState.
func (c *Conn) ListState(sendState, receiveState *prefetch.List) {
	prefetch.AddValue(sendState, c)
	if c.writer == nil {
		prefetch.AddValue(sendState, c.tls)
		return
	}
	prefetch.AddValue(receiveState, c.tls)
	prefetch.AddValue(sendState, c.writer)
	if c.writer.sealer != nil {
		c.writer.sealer.listState(sendState)
	}
}

// GetServerName returns the name in the ClientHello, or "".
func (c *Conn) GetServerName() string { return c.tls.ConnectionState().ServerName }

// GetApplicationProtocol returns the result of ALPN.
func (c *Conn) GetApplicationProtocol() string { return c.tls.ConnectionState().NegotiatedProtocol }

// Read returns received plaintext.
func (c *Conn) Read(buffer []byte) (int, error) { return c.tls.Read(buffer) }

// Seal encrypts prefix followed by body, as one record if they fit. It may overwrite the spare capacity of prefix.
func (c *Conn) Seal(prefix, body []byte) error {
	if c.writer != nil {
		return c.writer.writeData(prefix, body)
	}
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
	if c.writer != nil {
		c.writer.close()
	}
}
