// Package httpclient is the HTTP client of one simulated viewer. It sends one
// GET at a time over HTTP/1.1 or HTTP/2 on the calling goroutine and passes
// each body to a Sink without retaining it, which costs a fraction of the CPU
// time of net/http (journal/design/testing/load-generator.md).
package httpclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

// ErrResponseTimeout reports a request that was sent and got no response header in time.
var ErrResponseTimeout = fmt.Errorf("no response: %w", os.ErrDeadlineExceeded)

// Options configures a Client.
type Options struct {
	// TLS configures https connections. Nil uses the system's root certificates.
	TLS *tls.Config
	// HTTP2 requires HTTP/2 on https connections.
	HTTP2 bool
	// Gzip sends "Accept-Encoding: gzip". The Client does not decompress.
	Gzip bool
	// DisableKeepAlive closes the connection after every response.
	DisableKeepAlive bool
	// BitsPerSecond limits the read rate. Zero is unlimited.
	BitsPerSecond int
	// SourceAddress, if not nil, is the local address of every connection.
	SourceAddress net.Addr
	// DialContext, if not nil, replaces TCP.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Headers, if not nil, is shared with other clients.
	Headers *HeaderCache
}

// Server identifies the endpoint of a connection.
type Server struct {
	// Host is the authority of the URL, with an optional port.
	Host string
	TLS  bool
}

// Timeouts bounds one request.
type Timeouts struct {
	// Idle bounds the connection setup and every wait for more bytes.
	Idle time.Duration
	// Total bounds the whole request.
	Total time.Duration
}

// Response holds the status and the header fields that a player acts on.
type Response struct {
	Status int
	// ContentLength is -1 when the response does not declare it.
	ContentLength int64
	Location      string
	HasRetryAfter bool
	RetryAfter    time.Duration
	Gzip          bool
}

// Sink receives the body of a 200 response. Other bodies are discarded.
type Sink interface {
	// Begin starts a body of contentLength bytes, or -1 if that is unknown.
	Begin(contentLength int64)
	// Consume receives the next bytes. chunk is valid only during the call.
	// An error aborts the request.
	Consume(chunk []byte) error
}

// protocol sends requests on one established connection.
type protocol interface {
	// roundTrip fills response and reports whether the connection is reusable.
	roundTrip(target string, response *Response, sink Sink) (reusable bool, err error)
}

// Client holds at most one connection. It is not safe for concurrent use.
type Client struct {
	ctx      context.Context
	options  Options
	server   Server
	socket   *socket
	tls      *tlsStream
	protocol protocol
	response Response
	// tlsSessions lets a new connection resume the TLS session, as in a browser.
	tlsSessions tls.ClientSessionCache
}

// New returns a Client whose requests fail once ctx is cancelled.
func New(ctx context.Context, options Options) *Client {
	options.Headers = cmp.Or(options.Headers, &HeaderCache{})
	return &Client{ctx: ctx, options: options, tlsSessions: tls.NewLRUClientSessionCache(1)}
}

// Get requests target, a path with an optional query, from server. A nil error
// means that the whole response arrived with correct framing. As in a browser,
// a request that finds its persistent connection closed is sent once more.
func (c *Client) Get(server Server, target string, timeouts Timeouts, sink Sink) (Response, error) {
	if c.server != server {
		c.Close()
	}
	reused := c.socket != nil
	err := c.send(server, target, timeouts, sink)
	if err != nil && reused && c.response.Status == 0 && !errors.Is(err, os.ErrDeadlineExceeded) {
		err = c.send(server, target, timeouts, sink)
	}
	return c.response, err
}

// Close closes the connection. The next Get opens a new one.
func (c *Client) Close() {
	if c.socket != nil {
		c.socket.Close()
	}
	if c.tls != nil {
		c.tls.reader.Close()
	}
	c.socket, c.tls, c.protocol = nil, nil, nil
}

func (c *Client) send(server Server, target string, timeouts Timeouts, sink Sink) error {
	c.response = Response{ContentLength: -1}
	if c.socket == nil {
		if err := c.connect(server, timeouts); err != nil {
			c.Close()
			return err
		}
	}
	c.socket.startRequest(timeouts)
	reusable, err := c.protocol.roundTrip(target, &c.response, sink)
	c.socket.releaseEmptyBuffer()
	if !reusable || c.options.DisableKeepAlive {
		c.Close()
	}
	if c.response.Status == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		return ErrResponseTimeout
	}
	return err
}

func (c *Client) connect(server Server, timeouts Timeouts) error {
	hostname, port, err := net.SplitHostPort(server.Host)
	if err != nil {
		hostname, port = strings.Trim(server.Host, "[]"), "80"
		if server.TLS {
			port = "443"
		}
	}
	c.socket, err = dialSocket(c.ctx, net.JoinHostPort(hostname, port), timeouts.Idle, c.options)
	if err != nil {
		return err
	}
	c.server = server
	if !server.TLS {
		c.protocol = newHTTP1(c.socket, server.Host, c.options.Gzip)
		return nil
	}
	config := &tls.Config{}
	if c.options.TLS != nil {
		config = c.options.TLS.Clone()
	}
	if config.ServerName == "" {
		config.ServerName = hostname
	}
	config.ClientSessionCache, config.NextProtos = c.tlsSessions, []string{"http/1.1"}
	if c.options.HTTP2 {
		config.NextProtos = []string{"h2", "http/1.1"}
	}
	c.socket.startRequest(timeouts)
	if c.tls, err = startTLS(c.socket, config); err != nil {
		return fmt.Errorf("TLS handshake with %s: %w", server.Host, err)
	}
	if !c.options.HTTP2 {
		c.protocol = newHTTP1(c.tls, server.Host, c.options.Gzip)
		return nil
	}
	if negotiated := c.tls.ConnectionState().NegotiatedProtocol; negotiated != "h2" {
		return fmt.Errorf("TLS handshake with %s: expected protocol \"h2\", got %q", server.Host, negotiated)
	}
	c.protocol, err = newHTTP2(c.tls, server.Host, c.options)
	return err
}

// setField stores a header field if Response has it. name is in lower case.
func (r *Response) setField(name, value []byte) error {
	switch string(name) {
	case "content-length":
		length, err := strconv.ParseUint(string(value), 10, 63)
		if err != nil {
			return fmt.Errorf("invalid Content-Length %q", string(value))
		}
		r.ContentLength = int64(length)
	case "location":
		r.Location = string(value)
	case "content-encoding":
		r.Gzip = string(value) == "gzip"
	case "retry-after":
		if seconds, err := strconv.ParseUint(string(value), 10, 31); err == nil {
			r.HasRetryAfter, r.RetryAfter = true, time.Duration(seconds)*time.Second
		} else if date, err := http.ParseTime(string(value)); err == nil {
			r.HasRetryAfter, r.RetryAfter = true, max(0, time.Until(date))
		}
	}
	return nil
}

// beginBody returns the Sink that receives the body of r.
func (r *Response) beginBody(sink Sink) Sink {
	if r.Status != http.StatusOK {
		return discardSink{}
	}
	sink.Begin(r.ContentLength)
	return sink
}

type discardSink struct{}

func (discardSink) Begin(int64)          {}
func (discardSink) Consume([]byte) error { return nil }
