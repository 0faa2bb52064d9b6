// Package edgecall is the client with which an edge calls another at its public URL, and checks its health.
package edgecall

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
)

const (
	// Directory starts the path of a call: /edge/TOKEN/CALL. TOKEN is a session token that was signed for the
	// call instead of a stream, so it permits nothing else.
	Directory = "/edge/"
	// Timeout bounds a call or a health check.
	Timeout = 600 * time.Millisecond
	// handshakeTimeout ends a connection attempt, which outlasts its request so that the next one can use it.
	handshakeTimeout = 5 * time.Second
)

// Client sends requests to other edges.
type Client struct {
	// Context ends with the node.
	Context        context.Context
	HTTP           *http.Client
	getSessionKeys func() [][]byte
}

// NewClient returns a client that stops when ctx ends. newTLS returns the configuration for a call to the edge at host.
func NewClient(ctx context.Context, getSessionKeys func() [][]byte, newTLS func(host string) *tls.Config, logger *slog.Logger) *Client {
	logLimiter := rate.Sometimes{Interval: time.Minute}
	tcpDialer := &net.Dialer{Timeout: handshakeTimeout}
	dialTLS := func(ctx context.Context, network, address string) (net.Conn, error) {
		host, _, _ := net.SplitHostPort(address) // http.Transport passes a valid address.
		dialer := tls.Dialer{NetDialer: tcpDialer, Config: newTLS(host)}
		connection, err := dialer.DialContext(ctx, network, address)
		if _, isRejected := errors.AsType[*tls.CertificateVerificationError](err); isRejected {
			logLimiter.Do(func() { logger.Warn("call to another edge failed", "address", address, "error", err) })
		}
		return connection, err
	}
	client := &http.Client{
		Timeout:       Timeout,
		Transport:     &http.Transport{IdleConnTimeout: 5 * time.Second, DialContext: tcpDialer.DialContext, DialTLSContext: dialTLS},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	context.AfterFunc(ctx, client.CloseIdleConnections)
	return &Client{Context: ctx, HTTP: client, getSessionKeys: getSessionKeys}
}

// Call reports whether edge answers call with 200.
func (c *Client) Call(edge routing.Edge, call string, now time.Time) bool {
	status, _, _ := c.FetchStatus(c.Context, c.FormatCallURL(edge, call, now))
	return status == http.StatusOK
}

// CallAll sends call to all edges at once, and reports whether Call returns awaitedResult for any.
func (c *Client) CallAll(edges []routing.Edge, call string, awaitedResult bool) bool {
	results := make(chan bool, len(edges))
	for _, edge := range edges {
		go func() { results <- c.Call(edge, call, time.Now()) }()
	}
	for range edges {
		if <-results == awaitedResult {
			return true
		}
	}
	return false
}

// FormatCallURL returns the signed URL of call on edge.
func (c *Client) FormatCallURL(edge routing.Edge, call string, now time.Time) string {
	token := sessiontoken.Sign(sessiontoken.Claims{IssuedAt: now}, "", Directory+call, c.getSessionKeys()[0])
	return edge.URL + Directory + token + "/" + call
}

// FetchStatus returns the status and the Segrelay-Reason that a request for url gets within Timeout. ctx derives from c.Context.
func (c *Client) FetchStatus(ctx context.Context, url string) (status int, reasonName string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, "", err
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 1<<10) // Reading the body only permits reuse of the connection.
	return response.StatusCode, response.Header.Get("Segrelay-Reason"), nil
}
