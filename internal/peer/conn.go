package peer

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// connectTimeout bounds the TCP handshake, and unacknowledgedTimeout the wait for a TCP acknowledgement.
	// The other end's kernel answers both, however busy its process is, so they detect a dead host or link.
	connectTimeout        = 3 * time.Second
	unacknowledgedTimeout = 4 * time.Second
	// processTimeout bounds the wait for the other end's process, in a TLS handshake or for a ping. A shorter one
	// would make all children of a node that lacks CPU time repeat their handshakes. See journal/overload.md.
	processTimeout = 20 * time.Second
	// pingInterval is the silence after which either end sends a ping.
	pingInterval = 2 * time.Second

	maxInventoryBytes = 256 << 20
)

var (
	// ErrNotFound means that the node does not hold the segment and cannot get it.
	ErrNotFound = errors.New("segment not found")
	// ErrNotYet means that a blocking fetch ended before the segment existed. The caller asks again.
	ErrNotYet = errors.New("segment does not exist yet")
)

// newHTTP2Config lets a whole burst of segments flow without waiting for a window update.
func newHTTP2Config(pingTimeout time.Duration) *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams:          10_000,
		MaxReadFrameSize:              64 << 10,
		MaxReceiveBufferPerConnection: 64 << 20,
		MaxReceiveBufferPerStream:     16 << 20,
		SendPingTimeout:               pingInterval,
		PingTimeout:                   pingTimeout,
		WriteByteTimeout:              5 * time.Second,
	}
}

// Conn is one HTTP/2 connection to a node. It never reconnects.
type Conn struct {
	address    string
	connection *http.ClientConn
	byteCount  atomic.Uint64
}

// Dial connects to the node at address, for a caller that has no other way to detect a hung node: the
// handshakes may take connectTimeout, and the connection closes after twice pingInterval of silence.
func Dial(ctx context.Context, address string, tlsConfig *tls.Config) (*Conn, error) {
	return dialWithTimeouts(ctx, address, tlsConfig, connectTimeout, pingInterval)
}

func dialWithTimeouts(ctx context.Context, address string, tlsConfig *tls.Config, handshakeTimeout, pingTimeout time.Duration) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn := &Conn{address: address}
	transport := &http.Transport{
		TLSClientConfig:    tlsConfig.Clone(),
		Protocols:          new(http.Protocols),
		HTTP2:              newHTTP2Config(pingTimeout),
		DisableCompression: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := (&net.Dialer{Timeout: connectTimeout, Control: configureSocket}).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return &countingConn{Conn: &burstConn{Conn: socket}, byteCount: &conn.byteCount}, nil
		},
	}
	transport.Protocols.SetHTTP2(true)
	var err error
	if conn.connection, err = transport.NewClientConn(ctx, "https", address); err != nil {
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	return conn, nil
}

// Close aborts every request on the connection.
func (c *Conn) Close() { _ = c.connection.Close() }

// Err returns a non-nil error once the connection is unusable.
func (c *Conn) Err() error { return c.connection.Err() }

// Do sends one request. path starts with a slash and may have a query.
func (c *Conn) Do(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+c.address+path, body)
	if err != nil {
		return nil, err
	}
	return c.connection.RoundTrip(request)
}

// Fetch returns the verified segment msn, blocking for a bounded time until the node holds it.
// It calls onBody when the body begins to arrive, and onProgress as segment.ReadWithProgress does.
// A wrong frame gives an error that wraps segment.ErrCorrupt.
func (c *Conn) Fetch(ctx context.Context, stream, rendition string, msn uint64, onBody func(), onProgress func([]byte)) (*segment.Segment, error) {
	fetched, err := c.readSegment(ctx, fmt.Sprintf("/v1/segments/%s/%s/%d", stream, rendition, msn), onBody, onProgress)
	if err == nil && (fetched.Stream != stream || fetched.Rendition != rendition || fetched.MSN != msn) {
		return nil, newSwapError(fetched)
	}
	return fetched, err
}

// FetchHeld returns the verified segment of one inventory entry. It is otherwise like Fetch.
func (c *Conn) FetchHeld(ctx context.Context, entry InventoryEntry, onBody func()) (*segment.Segment, error) {
	fetched, err := c.readSegment(ctx, "/v1/held/"+entry.Stream+"/"+entry.Rendition+"/"+entry.FileName, onBody, func([]byte) {})
	if err == nil && DescribeSegment(fetched) != entry {
		return nil, newSwapError(fetched)
	}
	return fetched, err
}

// GetInventory lists what the node holds of one stream, or of all if stream is empty.
func (c *Conn) GetInventory(ctx context.Context, stream string) ([]InventoryEntry, error) {
	var inventory []InventoryEntry
	err := c.GetJSON(ctx, "/v1/inventory?stream="+url.QueryEscape(stream), &inventory)
	return inventory, err
}

// GetJSON decodes the body of a 200 response into result.
func (c *Conn) GetJSON(ctx context.Context, path string, result any) error {
	response, err := c.Do(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return NewStatusError(response)
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxInventoryBytes)).Decode(result)
}

func (c *Conn) readSegment(ctx context.Context, path string, onBody func(), onProgress func([]byte)) (*segment.Segment, error) {
	response, err := c.Do(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		onBody()
		fetched, err := segment.ReadWithProgress(response.Body, onProgress)
		if err != nil && !errors.Is(err, segment.ErrCorrupt) && ctx.Err() == nil && c.Err() == nil {
			// A body that ends early on a live connection is as wrong as one with a bad digest.
			err = fmt.Errorf("%w: %w", segment.ErrCorrupt, err)
		}
		return fetched, err
	case http.StatusNoContent:
		return nil, ErrNotYet
	case http.StatusNotFound:
		return nil, ErrNotFound
	}
	return nil, NewStatusError(response)
}

// NewStatusError describes an unexpected response by its status and the start of its body.
func NewStatusError(response *http.Response) error {
	message, _ := io.ReadAll(io.LimitReader(response.Body, 512))
	return fmt.Errorf("unexpected status %d: %q", response.StatusCode, strings.TrimSpace(string(message)))
}

func newSwapError(received *segment.Segment) error {
	return fmt.Errorf("%w: received %s/%s/%s, which was not requested", segment.ErrCorrupt, received.Stream, received.Rendition, received.FileName())
}

// countingConn counts received bytes, so that a heartbeat queued behind a segment is not taken for silence.
type countingConn struct {
	net.Conn
	byteCount *atomic.Uint64
}

func (c *countingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.byteCount.Add(uint64(count))
	return count, err
}
