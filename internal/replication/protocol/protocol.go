// Package protocol carries the messages of package replication over HTTP.
package protocol

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/replica"
)

// The routes that an origin adds to its peer server for publishers. Bodies are JSON, except for the frame
// of an upload. The origin answers 503 while it recovers.
const (
	// ClaimPath is followed by the stream name. POST sends a replication.Claim and returns a replication.ClaimResponse.
	ClaimPath = "/v1/publish/claims/"
	// UploadPath takes one frame by PUT, with its replication.UploadHeader in the query parameters "counter",
	// "publisher" and "sole". A remainder also needs "stream" and "rendition". It returns a replication.UploadResponse.
	UploadPath = "/v1/publish/segments"
	// PartsPath takes the frames of consecutive parts by PUT, and returns the replication.UploadResponse of the last.
	// The query parameter "sole" is optional, and that of UploadPath.
	PartsPath = "/v1/publish/parts"
	// ClosurePath is followed by the stream name. POST sends a replication.Closure and returns a replication.UploadResponse.
	ClosurePath = "/v1/publish/closures/"
	// InventoriesPath returns an InventoryUpdate for the query parameter "stream". If the parameters
	// "incarnation" and "after" name the present version, the GET waits for a change or InventoryWaitTimeout.
	// With "incremental", the answer omits the entries that the version "after" had too.
	InventoriesPath = "/v1/publish/inventories"
	// PresencePath is followed by the stream name, with the query parameter "publisher". The origin holds the GET until
	// the publisher cancels it. See replica.Presence.
	PresencePath = "/v1/publish/presences/"
	// ProbePath takes any body by PUT, discards it, and returns an empty object.
	ProbePath = "/v1/publish/probes"
	// ReportPath takes a Report by POST and returns a ReportResponse.
	ReportPath = "/v1/publish/reports"
)

const (
	// InventoryWaitTimeout is the longest time that an origin holds a request for inventories.
	InventoryWaitTimeout = replica.MaxPeerUpdateInterval
	// UploadTimeout bounds one upload. A connection that stops altogether is closed sooner, by its pings.
	UploadTimeout = 30 * time.Second
	// InventoryTimeout bounds a request for the inventories that changed.
	InventoryTimeout = InventoryWaitTimeout + 2*time.Second

	maxResponseBytes = 256 << 20
)

// InventoryUpdate holds the inventories that changed after the requested version.
type InventoryUpdate struct {
	Incarnation string `json:"incarnation"`
	Version     uint64 `json:"version"`
	// IsComplete is true if Streams does not depend on an earlier update: an absent stream is unknown.
	IsComplete bool                             `json:"complete,omitempty"`
	Streams    map[string]replication.Inventory `json:"streams,omitempty"`

	// knownInventories holds the latest inventory of every stream in this sequence of updates.
	knownInventories map[string]replication.Inventory
}

// ReportResponse answers a Report.
type ReportResponse struct {
	// Reservations holds the bytes of window.max_bytes that each stream has reserved.
	Reservations map[string]int64 `json:"reservations,omitempty"`
	// OtherEncoderStreams names the streams that the encoders of other publishers supply.
	OtherEncoderStreams []string `json:"other_encoder_streams,omitempty"`
	// OpenStreams holds each stream that another publisher wrote last and has not ended. The value is true while that publisher reports.
	OpenStreams map[string]bool `json:"open_streams,omitempty"`
	// EndingStreams names the streams whose writer last reported them in Report.EndingStreams, and has delivered nothing since.
	EndingStreams []string `json:"ending_streams,omitempty"`
	// RedundantSources holds the other sources of the publisher's streams. The publisher returns them in its reports.
	RedundantSources []RedundantSource `json:"redundant_sources,omitempty"`
}

// RedundantSource is a publisher that has supplied Stream at the same time as another.
type RedundantSource struct {
	Stream      string `json:"stream"`
	PublisherID string `json:"publisher"`
	Host        string `json:"host,omitempty"`
}

// RecentRejectionPeriod is how long a rejected upload counts as recent.
const RecentRejectionPeriod = time.Minute

// Report carries a publisher's monitoring data to the origins, which show it in the cluster's status.
type Report struct {
	Publisher string `json:"publisher"`
	// SentAt is on the publisher's clock.
	SentAt time.Time `json:"sent_at,omitzero"`
	// RejectedUploads counts the encoder uploads that the publisher has refused since it started.
	RejectedUploads uint64 `json:"rejected_uploads"`
	// HasRecentRejections is true if one of them was within RecentRejectionPeriod.
	HasRecentRejections bool `json:"has_recent_rejections,omitempty"`
	// ReloadError is the first line of the error of the publisher's last reload, if it failed.
	ReloadError string `json:"reload_error,omitempty"`
	PublisherSettings
	// Host is the name of the publisher's machine.
	Host string `json:"host,omitempty"`
	// Encoders holds the condition of each stream's encoder while it supplies segments.
	Encoders map[string]lease.Condition `json:"encoders,omitempty"`
	// TrackProblems describes, by stream, each track of its encoder that is not carried at present.
	TrackProblems map[string][]string `json:"track_problems,omitempty"`
	// RedundantSources is from the origins' last responses. A restarted origin learns from it that a standby is missing.
	RedundantSources []RedundantSource `json:"redundant_sources,omitempty"`
	// RenditionsWithoutMap names, by stream, the audio and video renditions whose last media had no initialization section.
	RenditionsWithoutMap map[string][]string `json:"renditions_without_map,omitempty"`
	// EndingStreams names the streams whose encoder has ended, while the publisher withholds that end.
	EndingStreams []string `json:"ending_streams,omitempty"`
	// StreamsLackingParts names the streams of which another origin may have listed parts that the receiver lacks.
	StreamsLackingParts []string `json:"streams_lacking_parts,omitempty"`
}

// Connection reaches one node's peer server. It dials on first use and again after a failure.
type Connection struct {
	// CarriesMedia selects peer.Conn.ExpectMedia. It is set before the first use.
	CarriesMedia bool

	address   string
	tlsConfig *tls.Config
	// conn holds one value, which is nil before the first dial. Taking it out is the lock on dialing.
	conn chan *peer.Conn
}

// NewConnection returns a connection that has not dialed yet.
func NewConnection(address string, tlsConfig *tls.Config) *Connection {
	connection := &Connection{address: address, tlsConfig: tlsConfig, conn: make(chan *peer.Conn, 1)}
	connection.conn <- nil
	return connection
}

// Connect returns the open connection.
func (c *Connection) Connect(ctx context.Context) (conn *peer.Conn, err error) {
	select {
	case conn = <-c.conn:
	case <-ctx.Done():
		return nil, fmt.Errorf("connect to %s: %w", c.address, ctx.Err())
	}
	if conn == nil || conn.Err() != nil {
		if conn, err = peer.Dial(ctx, c.address, c.tlsConfig); err == nil && c.CarriesMedia {
			conn.ExpectMedia()
		}
	}
	c.conn <- conn
	return conn, err
}

// Close aborts the requests in flight. The caller has cancelled their contexts, so that none dials again.
func (c *Connection) Close() {
	if conn := <-c.conn; conn != nil {
		conn.Close()
	}
	c.conn <- nil
}

// Call sends one request and decodes the JSON body of a 200 response into result.
func (c *Connection) Call(ctx context.Context, method, path string, body io.Reader, result any) error {
	conn, err := c.Connect(ctx)
	if err != nil {
		return err
	}
	response, err := conn.Do(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return peer.NewStatusError(response)
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxResponseBytes)).Decode(result)
}

// PostJSON is Call with the JSON encoding of request as the body.
func (c *Connection) PostJSON(ctx context.Context, path string, request, result any) error {
	encoded, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return c.Call(ctx, http.MethodPost, path, bytes.NewReader(encoded), result)
}

// GetInventories returns the update that follows previous, or a complete one if previous is the zero value.
// An empty stream selects all streams.
func (c *Connection) GetInventories(ctx context.Context, path, stream string, previous InventoryUpdate) (InventoryUpdate, error) {
	timeout := InventoryTimeout
	if previous.Incarnation == "" {
		timeout = replica.PeerLoadTimeout // A complete update is large, and waits until the origin has read its disk.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	query := url.Values{"incremental": {"true"}, "stream": {stream}, "incarnation": {previous.Incarnation}, "after": {strconv.FormatUint(previous.Version, 10)}}
	var update InventoryUpdate
	if err := c.Call(ctx, http.MethodGet, path+"?"+query.Encode(), nil, &update); err != nil {
		return InventoryUpdate{}, err
	}
	if update.knownInventories = previous.knownInventories; update.IsComplete || update.knownInventories == nil {
		update.knownInventories = map[string]replication.Inventory{}
	}
	for name, inventory := range update.Streams {
		if err := inventory.Expand(update.knownInventories[name]); err != nil {
			return InventoryUpdate{}, err
		}
		if update.knownInventories[name] = inventory; !inventory.HasEntries() {
			delete(update.knownInventories, name)
		}
	}
	return update, nil
}

// Sleep waits for duration or until ctx ends.
func Sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
