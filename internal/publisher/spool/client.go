// Package spool is a publisher's side of the origins: its identity, its fsynced spool, the epochs
// that it claims, its uploads and their saved status. The decisions are in package writer.
package spool

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/segrelay/segrelay/internal/budget"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/diskstore"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// spoolTimeout bounds how long a slow disk delays an upload.
	spoolTimeout = 200 * time.Millisecond
	// spoolIdleTimeout is the time after a rendition's last segment at which its spool is deleted.
	spoolIdleTimeout = 10 * time.Minute
	defaultMaxBytes  = 2 << 30
)

// The types that package writer defines for this package's callers.
type (
	Grant           = writer.Grant
	StreamStatus    = writer.StreamStatus
	RenditionStatus = writer.RenditionStatus
)

// The values of StreamStatus.Role.
const (
	RoleActive  = writer.RoleActive
	RoleStandby = writer.RoleStandby
)

// ErrFenced means that a segment was sealed in an epoch that this publisher does not hold.
var ErrFenced = writer.ErrFenced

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
	// Signer signs every segment and part. Without it, no origin copies them back from a relay.
	Signer segment.Signer
	// ListedSegments and RetainedSegments are the cluster's window limits. The defaults are 30 and 61.
	ListedSegments   int
	RetainedSegments int
	// WindowBytes is the cluster's window.max_bytes. Zero means no bound.
	WindowBytes int64
	// MaxBytes bounds the spools of all streams together, in memory and on disk. The default is 2 GiB.
	MaxBytes int64
	// BuildReport, if set, returns the monitoring data for the origins. The client adds what it knows.
	BuildReport func() protocol.Report
	// ReportLoss, if set, is told of sealed segments that left the spool unpublished. It must not call the Client.
	ReportLoss func(stream, message string)
	Logger     *slog.Logger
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
	uploads   *prometheus.CounterVec
	// grantChanged is indexed by the hash of a stream's name, because its waiters outlive a discarded stream.
	grantChanged [replica.MaxStreams]cache.Notifier
	// spooledBytes is the sum of stream.spooledBytes. trimMu lets one goroutine at a time lower it.
	spooledBytes atomic.Int64
	trimMu       sync.Mutex

	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	// mu guards what the streams share. Its holder takes no stream's lock, and does no work for a stream.
	mu sync.Mutex
	// origins is replaced, never modified.
	origins []*originLink
	streams map[string]*stream
	// presences holds those whose requests have not been cancelled.
	presences map[*presence]struct{}
	ledger    *budget.Ledger
	// encoderStreamsBeforeOutage holds the originLink.otherEncoderStreams of the last origin that answered, from then until
	// reconnectTimeout after reconnectedAt, when one answered again.
	encoderStreamsBeforeOutage []string
	reconnectedAt              time.Time
	// reservedAt holds the time of the last ReserveBytes, by stream and rendition.
	reservedAt map[[2]string]time.Time
}

// originLink is what the streams share of one origin. Client.mu guards status, reservations, otherEncoderStreams, openStreams and endingStreams.
type originLink struct {
	Origin
	connections  connectionPool
	status       OriginStatus
	reservations map[string]int64
	// otherEncoderStreams is from the answer to the last report, and empty if that failed.
	otherEncoderStreams []string
	// openStreams is the protocol.ReportResponse.OpenStreams of the last answer.
	openStreams map[string]bool
	// endingStreams is the protocol.ReportResponse.EndingStreams of the last report, and empty if that failed.
	endingStreams []string
	// redundantSources is from the last answer to a report. Client.mu guards it.
	redundantSources []protocol.RedundantSource
	// uploads is keyed by stream and rendition.
	uploads peer.Pipeline[[2]string]
	// reportConnection is separate, because a report would wait behind the uploads on a slow link.
	reportConnection *protocol.Connection
	// ctx ends when the origin leaves the configuration.
	ctx    context.Context
	cancel context.CancelFunc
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
		ledger: budget.NewLedger(options.WindowBytes, cache.CountReservedSegments(options.ListedSegments)), reservedAt: map[[2]string]time.Time{},
		options: options, spool: spool, streams: map[string]*stream{}, presences: map[*presence]struct{}{},
		publisher: segment.FormatPublisher(state.PublisherID, generateID()),
		uploads: promauto.With(options.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "segrelay_publisher_origin_uploads_total", Help: "Uploads to each origin, by outcome: stored, obsolete, conflict, over_budget, missing_parts, fenced, unavailable or error.",
		}, []string{"origin", "outcome"}),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	spool.LoadSegments(c.ctx, func(restored *segment.Segment) {
		s := c.lockStream(restored.Stream)
		s.writer.RestoreSegment(restored, time.Now())
		s.unlock()
		c.trimSpools()
	})
	c.SetOrigins(options.Origins)
	return c, nil
}

// SetOrigins replaces the set of origins. Those with the same name and address keep their connections,
// and a new one receives the whole spool.
func (c *Client) SetOrigins(configured []Origin) {
	c.replaceOrigins(configured)
	c.forEachStream(func(s *stream) { s.attachOrigins(c.listOrigins()) })
}

func (c *Client) replaceOrigins(configured []Origin) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.origins = slices.DeleteFunc(slices.Clone(c.origins), func(present *originLink) bool {
		if slices.ContainsFunc(configured, func(origin Origin) bool { return origin.Name == present.Name && origin.Address == present.Address }) {
			return false
		}
		present.cancel()
		return true
	})
	for _, origin := range configured {
		isPresent := slices.ContainsFunc(c.origins, func(present *originLink) bool { return present.Name == origin.Name })
		if isPresent || c.ctx.Err() != nil {
			continue
		}
		added := &originLink{Origin: origin, connections: connectionPool{origin: origin}, status: OriginStatus{Name: origin.Name}}
		added.ctx, added.cancel = context.WithCancel(c.ctx)
		added.reportConnection = protocol.NewConnection(origin.Address, origin.TLS)
		context.AfterFunc(added.ctx, added.connections.close)
		context.AfterFunc(added.ctx, added.reportConnection.Close)
		c.origins = append(c.origins, added)
		c.group.Go(func() { c.sendReports(added) })
		for begun := range c.presences {
			c.startPresence(begun, added)
		}
	}
}

// Close stops all uploads. What they have not delivered stays in the spool for the next Open.
func (c *Client) Close() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.forEachStream(func(*stream) {}) // Every later holder of a stream's lock sees the cancellation, and starts nothing.
	c.group.Wait()
	c.spool.Close()
}

// Claim returns the grant for a stream, or false while this publisher is the standby. It never blocks.
// The caller calls it for every segment that its encoder supplies, and after Changed while it holds
// unsealed segments: a standby asks the origins for the stream only for writer.DemandDuration after a call.
func (c *Client) Claim(streamName string) (Grant, bool) {
	s := c.lockStream(streamName)
	defer s.unlock()
	s.writer.RecordDemand(time.Now())
	c.dispatch(s)
	return s.writer.GetGrant()
}

// HasGrant reports whether this publisher is the writer of a stream, and starts no claim.
func (c *Client) HasGrant(streamName string) (hasGrant bool) {
	c.visitStream(streamName, func(s *stream) { hasGrant = s.writer.IsActive() })
	return hasGrant
}

// ObserveSupply records that the encoder has supplied a segment of rendition with the given duration, whether
// this publisher is active or not. audioVideoRenditions names the renditions that the encoder must supply.
func (c *Client) ObserveSupply(streamName, rendition string, duration time.Duration, audioVideoRenditions []string) {
	s := c.lockStream(streamName)
	defer s.unlock()
	s.writer.ObserveSupply(rendition, duration, slices.Clone(audioVideoRenditions), time.Now())
}

// IgnorePause calls writer.Writer.IgnorePause for a stream.
func (c *Client) IgnorePause(streamName string) {
	s := c.lockStream(streamName)
	defer s.unlock()
	s.writer.IgnorePause(time.Now())
}

// Changed returns a channel that closes when the stream's grant is received or lost, or its minimums rise.
func (c *Client) Changed(streamName string) <-chan struct{} {
	return c.getNotifier(streamName).Changed()
}

func (c *Client) getNotifier(streamName string) *cache.Notifier {
	return &c.grantChanged[xxhash.Sum64String(streamName)%replica.MaxStreams]
}

// Publish signs a segment, fsyncs it to the spool and queues it for every origin. A full or slow disk is not an
// error: the segment is then uploaded from memory. Calls for one rendition are made in MSN order.
func (c *Client) Publish(sealed *segment.Segment) error {
	sealed, err := sealed.Sign(c.options.Signer)
	if err != nil {
		return err
	}
	c.spool.Put(sealed)
	c.spool.WaitForSegment(sealed, spoolTimeout)
	defer c.trimSpools()
	s := c.lockStream(sealed.Stream)
	defer s.unlock()
	if err := s.writer.Append(sealed, time.Now()); err != nil {
		return err
	}
	c.dispatch(s)
	return nil
}

// IsSpooled reports whether a stream's spool holds a segment with the given IngestedAt.
func (c *Client) IsSpooled(streamName string, ingestedAt time.Time) (isSpooled bool) {
	c.visitStream(streamName, func(s *stream) { isSpooled = s.writer.IsSpooled(ingestedAt) })
	return isSpooled
}

// trimSpools enforces Options.MaxBytes. The caller holds no lock.
func (c *Client) trimSpools() {
	if maxBytes := cmp.Or(c.options.MaxBytes, defaultMaxBytes); c.spooledBytes.Load() > maxBytes {
		c.trimMu.Lock()
		defer c.trimMu.Unlock()
		writer.TrimSpools(c.listStreams(), maxBytes)
	}
}

// Status returns the status of each stream that was claimed or is in the spool.
func (c *Client) Status() map[string]StreamStatus {
	statuses := map[string]StreamStatus{}
	c.forEachStream(func(s *stream) { statuses[s.name] = s.writer.BuildStatus() })
	return statuses
}

// Origins returns the state of each origin.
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

func (c *Client) listOrigins() []*originLink {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.origins
}

// generateID returns 50 random bits as letters and digits.
func generateID() string { return strings.ToLower(rand.Text()[:10]) }
