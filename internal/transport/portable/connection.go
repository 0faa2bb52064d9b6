package portable

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

// connectionListener wraps each accepted socket in a connection.
type connectionListener struct {
	net.Listener
	tlsConfig     *tls.Config // Nil without TLS.
	headerTimeout time.Duration
}

func (l connectionListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: socket, socket: socket, headerTimer: headerTimer{socket: socket, timeout: l.headerTimeout}}
	if l.tlsConfig != nil {
		c.Conn = tls.Server(socket, l.tlsConfig)
	}
	return c, nil
}

// connection is the plaintext of a socket. It makes two corrections to HTTP/1.1 for which net/http has no
// option: it drops empty lines before a request line, and replaces the errors that bypass the handler by those of transport.NewErrorResponse.
type connection struct {
	net.Conn
	socket net.Conn
	// untrack is the result of Options.TrackConnection, or nil.
	untrack func()
	// isHandled is set from the call of the handler until the connection is idle.
	isHandled atomic.Bool
	// isInHeader is set from the first byte of a request line to the next empty line.
	isInHeader, isLineEmpty bool
	headerTimer             headerTimer
}

type connectionKey struct{}

func attachConnection(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, c)
}

func (c *connection) isHTTP2() bool {
	encrypted, isEncrypted := c.Conn.(*tls.Conn)
	return isEncrypted && encrypted.ConnectionState().NegotiatedProtocol == "h2"
}

func (c *connection) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		if count == 0 || c.isHTTP2() {
			c.headerTimer.observeInput(buffer[:count])
			return count, err
		}
		if count = c.dropEmptyLines(buffer[:count]); count > 0 || err != nil {
			return count, err
		}
	}
}

// dropEmptyLines removes the line ends between two headers from data, and returns the remaining length.
func (c *connection) dropEmptyLines(data []byte) int {
	kept := data[:0]
	for _, character := range data {
		if character != '\r' && character != '\n' {
			c.isInHeader, c.isLineEmpty = true, false
		}
		if c.isInHeader {
			kept = append(kept, character)
			if character == '\n' {
				c.isInHeader, c.isLineEmpty = !c.isLineEmpty, true
			}
		}
	}
	return len(kept)
}

func (c *connection) Write(data []byte) (int, error) {
	if c.isHandled.Load() || !bytes.HasPrefix(data, []byte("HTTP/1.")) || c.isHTTP2() {
		return c.Conn.Write(data)
	}
	count, err := c.Conn.Write(rewriteUnhandledResponse(data))
	return min(count, len(data)), err
}

// rewriteUnhandledResponse takes a whole HTTP/1 response that net/http has generated. After an error, net/http closes the connection.
func rewriteUnhandledResponse(data []byte) []byte {
	var version string
	var status int
	if _, err := fmt.Sscan(string(data), &version, &status); err != nil || status < http.StatusBadRequest {
		return bytes.Replace(data, []byte("\r\n"), []byte("\r\nAccess-Control-Allow-Origin: *\r\n"), 1)
	}
	response := transport.NewErrorResponse(status)
	rewritten := fmt.Appendf(nil, "%s %d %s\r\nConnection: close\r\n", version, status, http.StatusText(status))
	for _, field := range response.Header() {
		rewritten = fmt.Appendf(rewritten, "%s: %s\r\n", field.Name, field.Value)
	}
	return fmt.Appendf(rewritten, "\r\n%s", response.Body())
}

// CloseWrite lets net/http deliver a response before it closes a connection that has unread input.
func (c *connection) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}
