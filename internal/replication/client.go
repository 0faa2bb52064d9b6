// Package replication is a publisher's side of the origins: its identity, its fsynced spool, the epochs
// that it claims, its uploads and their saved status. The decisions are in package policy.
package replication

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/diskstore"
	"github.com/segrelay/segrelay/internal/replication/policy"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// spoolTimeout bounds how long a slow disk delays an upload.
	spoolTimeout = 200 * time.Millisecond
	// spoolIdleTimeout is the time after a rendition's last segment at which its spool is deleted.
	spoolIdleTimeout       = 10 * time.Minute
	maxSpoolBytesPerStream = 2 << 30
)

// The types that package policy defines for this package's callers.
type (
	Grant           = policy.Grant
	StreamStatus    = policy.StreamStatus
	RenditionStatus = policy.RenditionStatus
)

// The values of StreamStatus.Role.
const (
	RoleActive  = policy.RoleActive
	RoleStandby = policy.RoleStandby
)

// ErrFenced means that a segment was sealed in an epoch that this publisher does not hold.
var ErrFenced = policy.ErrFenced

// Origin locates one origin.
type Origin struct {
	Name string
	// Address is the host:port of the origin's peer server.
	Address string
	TLS     *tls.Config
}

// Options configure a Client.
type Options struct {
	// Directory holds the publisher ID and the spool.
	Directory string
	Origins   []Origin
	// ListedSegments and RetainedSegments are the cluster's window limits. The defaults are 30 and 61.
	ListedSegments   int
	RetainedSegments int
	// CountRejectedUploads, if set, returns the number of encoder uploads that the publisher has refused.
	CountRejectedUploads func() uint64
	Logger               *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// OriginStatus tells whether an origin answers this publisher.
type OriginStatus struct {
	Name      string `json:"name"`
	Reachable bool   `json:"reachable"`
	LastError string `json:"last_error,omitempty"`
}

// Client is safe for concurrent use.
type Client struct {
	options   Options
	publisher string
	spool     *diskstore.Store
	origins   []*originLink
	uploads   *prometheus.CounterVec
	changed   cache.Notifier

	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	mu      sync.Mutex
	streams map[string]*stream
}

// originLink is the connection to one origin. Client.mu guards status.
type originLink struct {
	*Connection
	status OriginStatus
}

// stream holds a Writer and ends its inventory requests. Client.mu guards it.
type stream struct {
	name   string
	writer *policy.Writer
	cancel context.CancelFunc
	// notified is the grant of which the waiters on Client.Changed were last told, without its heads.
	notified Grant
}

// spoolState is what a publisher persists besides segments.
type spoolState struct {
	PublisherID string `json:"publisher_id"`
}

// Open loads the spool and starts to upload what the origins lack of it.
func Open(options Options) (*Client, error) {
	if len(options.Origins) == 0 {
		return nil, errors.New("open replication client: expected at least one origin")
	}
	options.ListedSegments, options.RetainedSegments = cmp.Or(options.ListedSegments, 30), cmp.Or(options.RetainedSegments, 61)
	spool, err := diskstore.Open(diskstore.Options{Directory: options.Directory, Logger: options.Logger})
	if err != nil {
		return nil, fmt.Errorf("open spool: %w", err)
	}
	var state spoolState
	if !spool.LoadState(&state) || state.PublisherID == "" {
		state.PublisherID = generateID()
		spool.SaveState(state)
	}
	c := &Client{
		options: options, spool: spool, streams: map[string]*stream{},
		publisher: policy.FormatPublisher(state.PublisherID, generateID()),
		uploads: promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "segrelay_publisher_origin_uploads_total", Help: "Uploads to each origin, by outcome: stored, obsolete, conflict, fenced, unavailable or error.",
		}, []string{"origin", "outcome"}),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	for _, origin := range options.Origins {
		c.origins = append(c.origins, &originLink{NewConnection(origin.Address, origin.TLS), OriginStatus{Name: origin.Name}})
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	spool.LoadSegments(c.ctx, func(restored *segment.Segment) {
		c.ensureStream(restored.Stream).writer.RestoreSegment(restored, time.Now())
	})
	c.group.Go(c.runTimers)
	for _, origin := range c.origins {
		c.group.Go(func() { c.sendReports(origin) })
	}
	return c, nil
}

// Close stops all uploads. What they have not delivered stays in the spool for the next Open.
func (c *Client) Close() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	for _, origin := range c.origins {
		origin.Close()
	}
	c.group.Wait()
	c.spool.Close()
}

// Claim returns the grant for a stream, or false while this publisher is the standby. It never blocks.
// The caller calls it for every segment that its encoder supplies, and after Changed while it holds
// unsealed segments: a standby asks the origins for the stream only for policy.DemandDuration after a call.
func (c *Client) Claim(streamName string) (Grant, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	claimed := c.ensureStream(streamName)
	claimed.writer.RecordDemand(time.Now())
	c.dispatch(claimed)
	return claimed.writer.GetGrant()
}

// Changed returns a channel that closes when a grant is received or lost, or its minimums rise.
func (c *Client) Changed() <-chan struct{} { return c.changed.Changed() }

// Takeover makes this publisher the stream's writer although another one is active. That one is fenced
// and becomes the standby.
func (c *Client) Takeover(ctx context.Context, streamName string) error {
	ctx, cancel := context.WithTimeout(ctx, policy.ForcedClaimDuration)
	defer cancel()
	c.mu.Lock()
	claimed := c.ensureStream(streamName)
	claimed.writer.ForceTakeover(time.Now())
	c.dispatch(claimed)
	c.mu.Unlock()
	for {
		changed := c.Changed()
		status := c.Status()[streamName]
		if status.Role == RoleActive {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("take over stream %s: %s: %w", streamName, status.StandbyReason, ctx.Err())
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// Publish fsyncs a segment to the spool and queues it for every origin. A full or slow disk is not an
// error: the segment is then uploaded from memory. Calls for one rendition are made in MSN order.
func (c *Client) Publish(sealed *segment.Segment) error {
	c.spool.Put(sealed)
	c.spool.WaitForSegment(sealed, spoolTimeout)
	c.mu.Lock()
	defer c.mu.Unlock()
	published := c.ensureStream(sealed.Stream)
	if err := published.writer.Append(sealed, time.Now()); err != nil {
		return err
	}
	published.writer.TrimSpool(maxSpoolBytesPerStream)
	c.dispatch(published)
	return nil
}

// Status returns the status of each stream that was claimed or is in the spool.
func (c *Client) Status() map[string]StreamStatus {
	c.mu.Lock()
	defer c.mu.Unlock()
	statuses := make(map[string]StreamStatus, len(c.streams))
	for name, reported := range c.streams {
		statuses[name] = reported.writer.BuildStatus()
	}
	return statuses
}

// Origins returns the state of each origin, in the order of Options.Origins.
func (c *Client) Origins() []OriginStatus {
	c.mu.Lock()
	defer c.mu.Unlock()
	var statuses []OriginStatus
	for _, origin := range c.origins {
		statuses = append(statuses, origin.status)
	}
	return statuses
}

// SpoolError returns why the spool cannot be written, or nil.
func (c *Client) SpoolError() error { return c.spool.Err() }

// ensureStream returns the named stream and creates it if necessary. The caller holds c.mu.
func (c *Client) ensureStream(name string) *stream {
	if existing := c.streams[name]; existing != nil {
		return existing
	}
	var originNames []string
	for _, origin := range c.options.Origins {
		originNames = append(originNames, origin.Name)
	}
	ctx, cancel := context.WithCancel(c.ctx)
	created := &stream{name: name, cancel: cancel, writer: policy.NewWriter(policy.WriterOptions{
		Publisher: c.publisher, Origins: originNames, Disk: c.spool,
		ListedSegments: c.options.ListedSegments, RetainedSegments: c.options.RetainedSegments,
	})}
	c.streams[name] = created
	if ctx.Err() == nil {
		for index, origin := range c.origins {
			c.group.Go(func() { c.watchInventory(ctx, created, originNames[index], origin.Connection) })
		}
	}
	return created
}

// generateID returns 50 random bits as letters and digits.
func generateID() string { return strings.ToLower(rand.Text()[:10]) }
