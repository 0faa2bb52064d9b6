package peer

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/peer/datagram"
	"github.com/segrelay/segrelay/internal/tick"
)

const (
	// connectTimeout bounds the TCP handshake, and unacknowledgedTimeout the wait for a TCP acknowledgement.
	// The other end's kernel answers both, however busy its process is, so they detect a dead host or link.
	connectTimeout        = 3 * time.Second
	unacknowledgedTimeout = 4 * time.Second
	// processTimeout bounds the wait for the other end's process, in a TLS handshake or for a ping. A shorter one
	// would make all children of a node that lacks CPU time repeat their handshakes. See journal/design/tree/overload.md.
	processTimeout = 20 * time.Second
	// pingInterval is the silence after which either end sends a ping.
	pingInterval = 2 * time.Second

	roundTripInterval       = time.Second
	negligibleRoundTripTime = 10 * time.Millisecond

	// Each HTTP/2 frame costs the receiver a wake-up and a window update. Uploads use smaller ones, because an origin
	// sees their progress only frame by frame.
	maxResponseFrameSize = 256 << 10
	maxRequestFrameSize  = 64 << 10

	maxInventoryBytes = 256 << 20

	// maxRequestCount is below the 2^30 stream IDs of an HTTP/2 client. Without IDs, net/http refuses requests but keeps the connection.
	maxRequestCount = 1 << 29
)

// newHTTP2Config lets a whole burst of segments flow without waiting for a window update.
func newHTTP2Config(maxFrameSize int, pingTimeout time.Duration) *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams:          10_000,
		MaxReadFrameSize:              maxFrameSize,
		MaxReceiveBufferPerConnection: 64 << 20,
		MaxReceiveBufferPerStream:     16 << 20,
		SendPingTimeout:               pingInterval,
		PingTimeout:                   pingTimeout,
	}
}

// Conn is one HTTP/2 connection to a node. It never reconnects.
type Conn struct {
	address       string
	connection    *http.ClientConn
	socket        *datagram.Conn
	credential    serverCredential
	dialedAt      time.Time
	byteCount     atomic.Uint64
	requestCount  atomic.Uint64
	readAt        atomic.Int64 // the time from dialedAt to the last read
	roundTripTime atomic.Int64 // the shortest time of the handshakes or of a request
}

// Dial connects to the node at address, for a caller that has no other way to detect a hung node: the
// handshakes may take connectTimeout, and the connection closes after twice pingInterval of silence.
func Dial(ctx context.Context, address string, tlsConfig *tls.Config) (*Conn, error) {
	return dialWithTimeouts(ctx, address, tlsConfig, connectTimeout, pingInterval)
}

func dialWithTimeouts(ctx context.Context, address string, tlsConfig *tls.Config, handshakeTimeout, pingTimeout time.Duration) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn := &Conn{address: address, dialedAt: time.Now()}
	conn.credential.tlsConfig = tlsConfig
	conn.credential.checkedAgainst.Store(conn.credential.getOwnCertificate())
	transport := &http.Transport{
		TLSClientConfig:    tlsConfig.Clone(),
		Protocols:          new(http.Protocols),
		HTTP2:              newHTTP2Config(maxResponseFrameSize, pingTimeout),
		DisableCompression: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := (&net.Dialer{Timeout: connectTimeout, Control: configureSocket}).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			conn.socket = datagram.NewConn(socket)
			return &countingConn{Conn: &burstConn{Conn: conn.socket}, owner: conn}, nil
		},
	}
	transport.Protocols.SetHTTP2(true)
	var err error
	if conn.connection, err = transport.NewClientConn(ctx, "https", address); err != nil {
		return nil, fmt.Errorf("connect to %s: %w", address, err)
	}
	conn.roundTripTime.Store(int64(time.Since(conn.dialedAt)))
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
	if c.requestCount.Add(1) > maxRequestCount {
		c.Close()
	}
	sentAt := time.Now()
	response, err := c.sendRequest(request)
	if shortest := c.roundTripTime.Load(); err == nil {
		c.roundTripTime.CompareAndSwap(shortest, min(shortest, int64(time.Since(sentAt))))
		c.credential.state.CompareAndSwap(nil, response.TLS)
	}
	return response, err
}

func (c *Conn) sendRequest(request *http.Request) (*http.Response, error) {
	if pipelined, isPipelined := request.Context().Value(turnKey{}).(*turn); isPipelined {
		return pipelined.sendRequest(c, request)
	}
	return c.connection.RoundTrip(request)
}

// refreshRoundTripTime sends a trivial request every roundTripInterval, until ctx ends or the round trip is negligible.
// The handshakes may have met a slow link, and the answer to a live fetch waits for its record, so neither is a good sample.
func (c *Conn) refreshRoundTripTime(ctx context.Context) {
	for time.Duration(c.roundTripTime.Load()) > negligibleRoundTripTime {
		select {
		case <-ctx.Done():
			return
		case <-tick.After(roundTripInterval):
		}
		_ = c.Ping(ctx) // A failure gives no sample.
	}
}

// Ping returns when the node has answered a trivial request.
func (c *Conn) Ping(ctx context.Context) error {
	response, err := c.Do(ctx, http.MethodGet, "/v1/ping", nil)
	if err != nil {
		return err
	}
	return response.Body.Close() // An older node's 404 is an answer too.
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

// NewStatusError describes an unexpected response by its status and the start of its body.
func NewStatusError(response *http.Response) error {
	message, _ := io.ReadAll(io.LimitReader(response.Body, 512))
	return fmt.Errorf("unexpected status %d: %q", response.StatusCode, strings.TrimSpace(string(message)))
}

// countingConn counts received bytes, so that a heartbeat queued behind a segment is not taken for silence.
type countingConn struct {
	net.Conn
	owner *Conn
}

func (c *countingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.owner.readAt.Store(int64(time.Since(c.owner.dialedAt)))
	c.owner.byteCount.Add(uint64(count))
	c.owner.reauthenticateAfterReload()
	return count, err
}
