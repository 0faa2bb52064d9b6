// Package publisher accepts media from encoders and publishes it to the origins as sealed segments. An ingest
// adapter turns a protocol into timed media (see Input), package sequencer numbers it, and package spool holds it
// and the epochs; this package does the HTTP and the concurrency around them.
package publisher

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/budget"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// maxStreamCount lets one publisher fill the origins.
	maxStreamCount = replica.MaxStreams
	// idleTimeout is how long a stream stays in memory after its last request.
	idleTimeout = 10 * time.Minute
)

// replicator is the part of spool.Client that a Publisher uses.
type replicator interface {
	Claim(stream string) (spool.Grant, bool)
	HasGrant(stream string) bool
	WatchOrigins(stream string) spool.OriginState
	IgnorePause(stream string)
	ObserveSupply(stream, rendition string, duration time.Duration, audioVideoRenditions []string)
	ObservePartSupply(stream string, target time.Duration)
	BeginPresence(stream string) (endPresence func())
	ReserveBytes(budget.Segment) error
	CheckBytes(budget.Segment) error
	CheckSize(stream string, size int64) error
	Changed(stream string) <-chan struct{}
	Publish(*segment.Segment) error
	PublishParts(parts []*segment.Part, isLast bool) error
	IsSpooled(stream string, ingestedAt time.Time) bool
	Takeover(ctx context.Context, stream string) error
	Status() map[string]spool.StreamStatus
	Origins() []spool.OriginStatus
	SpoolError() error
}

// Publisher is the HTTP handler of a publisher and the streams behind it.
type Publisher struct {
	replicator replicator
	snapshots  snapshotStore
	logger     *slog.Logger
	metrics    *metrics
	problems   *problemLog
	handler    http.Handler
	// snapshotSlots has an element for each snapshot that is being written.
	snapshotSlots chan struct{}
	// receiptDirectory holds the receipt file of each stream.
	receiptDirectory string
	// requiresToken is true if requests need a stream's ingest token.
	requiresToken bool
	exposures     exposures
	cluster       atomic.Pointer[config.Cluster]
	// passphrases is nil until the server has read them.
	passphrases    atomic.Pointer[passphraseTable]
	authorizations authorizationTable
	// heldBytes is the sum of stream.heldBytes.
	heldBytes atomic.Int64

	// connections is done when the RTMP, SRT and fMP4 connections must close, which precedes closing.
	connections      context.Context
	closeConnections context.CancelFunc
	closing          chan struct{}
	workers          sync.WaitGroup

	mu       sync.Mutex
	streams  map[string]*stream
	isClosed bool
}

// newPublisher resumes the streams that have a snapshot in options.DataDirectory.
func newPublisher(options Options, cluster *config.Cluster, origins replicator, problems *problemLog, registry *prometheus.Registry) (*Publisher, error) {
	publisher := &Publisher{
		replicator: origins, snapshots: snapshotStore{filepath.Join(options.DataDirectory, "encoders"), time.Now(), map[string]bool{}},
		logger: options.Logger, problems: problems, requiresToken: options.RequireToken, snapshotSlots: make(chan struct{}, maxSnapshotWriteCount),
		closing: make(chan struct{}), streams: map[string]*stream{}, receiptDirectory: filepath.Join(options.DataDirectory, "receipts"),
	}
	publisher.cluster.Store(cluster)
	problems.redactor.Store(new(publisher.redactTokens))
	if err := publisher.reportLostUploads(); err != nil {
		options.Logger.Warn("cannot read the receipts of the previous process", "error", err)
	}
	publisher.connections, publisher.closeConnections = context.WithCancel(context.Background())
	publisher.metrics = newMetrics(registry, publisher.getStatus)
	publisher.handler = publisher.newHandler(registry)
	names, err := publisher.snapshots.prepare(time.Now())
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		// The limit on streams is the only error. Such a stream resumes at its next upload.
		if resumed, err := publisher.acquireStream(name); err == nil {
			publisher.releaseStream(resumed)
		}
	}
	publisher.workers.Go(publisher.reportLostEncoders)
	return publisher, nil
}

// ServeHTTP serves ingest, status, metrics and the operator's actions.
func (p *Publisher) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	p.handler.ServeHTTP(writer, request)
}

// close publishes what can be sealed and stops every stream.
func (p *Publisher) close() {
	p.mu.Lock()
	p.isClosed = true
	p.mu.Unlock()
	close(p.closing)
	p.workers.Wait()
}

// acquireStream returns the stream called name, which stays in memory until releaseStream.
func (p *Publisher) acquireStream(name string) (*stream, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var loaded *stream
	if p.streams[name] == nil {
		// newStream reads the disk, for which the requests of other streams must not wait.
		p.mu.Unlock()
		loaded = newStream(name, p)
		p.mu.Lock()
	}
	acquired := p.streams[name]
	switch {
	case p.isClosed:
		return nil, &refusal{http.StatusServiceUnavailable, reasonOverload, errors.New("the publisher is shutting down")}
	case acquired == nil && len(p.streams) >= maxStreamCount && !p.evictUnusedStream():
		return nil, &refusal{http.StatusTooManyRequests, reasonOverload, fmt.Errorf("the publisher already has the maximum of %d streams", maxStreamCount)}
	case acquired == nil:
		acquired = loaded
		p.streams[name] = acquired
		p.workers.Go(acquired.run)
	case acquired.requestCount >= maxRequestCountPerStream:
		return nil, &refusal{http.StatusTooManyRequests, reasonOverload, fmt.Errorf("stream %s already has the maximum of %d requests in flight", name, maxRequestCountPerStream)}
	}
	acquired.requestCount++
	return acquired, nil
}

// evictUnusedStream removes a stream whose requests were all refused, and reports whether there was one. The caller holds p.mu.
func (p *Publisher) evictUnusedStream() bool {
	for name, candidate := range p.streams {
		if candidate.requestCount == 0 && !candidate.hasInput.Load() {
			delete(p.streams, name)
			close(candidate.evicted)
			return true
		}
	}
	return false
}

func (p *Publisher) releaseStream(released *stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	released.requestCount--
	released.releasedAt = time.Now()
}

// removeIfIdle removes idle from the table if it had no request for timeout, and reports whether it did.
func (p *Publisher) removeIfIdle(idle *stream, timeout time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if idle.requestCount > 0 || time.Since(idle.releasedAt) < timeout {
		return false
	}
	delete(p.streams, idle.name)
	p.problems.setRenditionsWithoutMap(idle.name, nil)
	return true
}

func (p *Publisher) listStreams() []*stream {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Values(p.streams))
}

// listEndingStreams returns protocol.Report.EndingStreams.
func (p *Publisher) listEndingStreams() (names []string) {
	for _, current := range p.listStreams() {
		if current.hasEncoderEnded.Load() {
			names = append(names, current.name)
		}
	}
	return names
}
