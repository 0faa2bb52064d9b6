// Package origin is the top tier of the relay: it takes uploads from publishers, keeps the window on disk,
// grants epochs, and recovers from its neighbors at every start. It performs the I/O for a replica.Replica,
// which makes the decisions.
package origin

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/diskstore"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
)

// DefaultIdleTimeout is how long a stream without input stays playable.
const DefaultIdleTimeout = time.Hour

const (
	// unsavedAgePerStream keeps the share of the CPU that counting unsaved segments takes from growing with the streams.
	unsavedAgePerStream = 2 * time.Millisecond
	// maxScanDuration bounds the time for which that count delays an upload.
	maxScanDuration = time.Millisecond
)

// Options configure an Origin.
type Options struct {
	// Directory holds the window and the epochs.
	Directory string
	Store     *cache.Store
	// Server receives the origin's routes. The caller starts it with the Origin as its source.
	Server *peer.Server
	// Neighbors are all other nodes.
	Neighbors []Neighbor
	// Verifier checks the records, parts and positions that come from a relay.
	Verifier segment.Verifier
	// IdleTimeout is the time after a rendition's last segment at which it is deleted. The default is DefaultIdleTimeout.
	IdleTimeout time.Duration
	Logger      *slog.Logger
	// Fetches counts the segment bodies that the origin begins to receive from its neighbors.
	Fetches prometheus.Counter
	// IngestDelay receives the age in seconds of each upload that becomes the head of its rendition.
	IngestDelay prometheus.Observer
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// SyncFile replaces (*os.File).Sync, so that tests can simulate a slow or failing disk.
	SyncFile func(*os.File) error
}

// Status is an origin's part of the cluster's status.
type Status struct {
	// UnsavedSegments counts the listed segments that are not durable on two origins. It is zero in a
	// deployment with one origin, where no segment ever is.
	UnsavedSegments int `json:"unsaved_segments"`
	// RejectedUploads counts the encoder uploads that the connected publishers have refused, and the
	// publishers' uploads that this origin has refused as corrupt or conflicting.
	RejectedUploads uint64 `json:"rejected_uploads"`
	// PublisherRejections is the publishers' share of RejectedUploads, which may predate this process.
	PublisherRejections uint64 `json:"-"`
	// HasRecentPublisherRejections is true if any protocol.Report has HasRecentRejections.
	HasRecentPublisherRejections bool `json:"-"`
	// DiskError is why the disk cannot be written, or empty.
	DiskError string `json:"disk_error,omitempty"`
	// PublisherReloadError is the error of a connected publisher's last reload, if it failed.
	PublisherReloadError string `json:"publisher_reload_error,omitempty"`
}

// Origin implements peer.Source. It is safe for concurrent use.
type Origin struct {
	options     Options
	incarnation string
	startedAt   time.Time
	disk        *diskstore.Store
	metrics     metrics
	// loaded closes when the disk has been read.
	loaded chan struct{}
	// stage is the replica.Stage, for readers that take no lock.
	stage         atomic.Int32
	hasRepairs    atomic.Bool
	isSynced      atomic.Bool
	isCutOff      atomic.Bool
	rejectedCount atomic.Uint64
	// lag is the last result of replica.Replica.CheckLag, or nil before the first.
	lag atomic.Pointer[error]
	// changed signals a change of an inventory or the end of a repair.
	changed cache.Notifier
	// streamChanged signals a change of one stream's inventory, by the hash of its name. A publisher holds
	// one request open per stream, and each change would otherwise wake them all.
	streamChanged [replica.MaxStreams]cache.Notifier

	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	mu         sync.Mutex
	replica    *replica.Replica
	neighbors  map[string]*neighbor
	publishers publisherTable
	clocks     publisherClocks
	// restoredCount is the number of segments that were read from the disk.
	restoredCount int
	// unsavedCount is the result of countUnsaved until unsavedCountExpiresAt.
	unsavedCount          int
	unsavedCountExpiresAt time.Time
	isCountingUnsaved     bool
}

// Open locks the directory, mounts the routes and starts the recovery, which continues in the background.
func Open(options Options) (*Origin, error) {
	o := &Origin{
		options: options, incarnation: rand.Text(), startedAt: time.Now(), loaded: make(chan struct{}),
		neighbors: map[string]*neighbor{}, publishers: newPublisherTable(), clocks: publisherClocks{},
	}
	var err error
	o.disk, err = diskstore.Open(diskstore.Options{
		Directory: options.Directory, Logger: options.Logger, SyncFile: options.SyncFile,
		OnChange: func(segments []*segment.Segment) {
			o.update(func(time.Time) {
				for _, changed := range segments {
					o.replica.MarkSegmentChanged(changed)
				}
			})
		},
	})
	if err != nil {
		return nil, fmt.Errorf("open origin: %w", err)
	}
	o.ctx, o.cancel = context.WithCancel(context.Background())
	o.replica = replica.New(replica.Options{
		Cache: options.Store, Disk: o.disk, Incarnation: o.incarnation,
		SaveState:   func(state replica.State) { o.disk.SaveState(state) },
		IdleTimeout: cmp.Or(options.IdleTimeout, DefaultIdleTimeout),
	})
	var state replica.State
	if o.disk.LoadState(&state) {
		o.replica.RestoreState(state, time.Now())
	}
	o.metrics = registerMetrics(o)
	o.mountRoutes()
	o.SetNeighbors(options.Neighbors)
	o.group.Go(func() {
		o.startRecovery()
		o.runTimers()
	})
	return o, nil
}

// Close stops the origin and releases its directory.
func (o *Origin) Close() {
	o.mu.Lock()
	o.cancel()
	o.mu.Unlock()
	o.SetNeighbors(nil)
	o.group.Wait()
	o.disk.Close()
}

// GetStatus returns the origin's present status.
func (o *Origin) GetStatus() Status {
	status := Status{RejectedUploads: o.rejectedCount.Load()}
	if err := o.disk.Err(); err != nil {
		status.DiskError = err.Error()
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.publishers.removeExpired(time.Now())
	for _, report := range o.publishers.reports {
		status.RejectedUploads += report.RejectedUploads
		status.PublisherRejections += report.RejectedUploads
		status.HasRecentPublisherRejections = status.HasRecentPublisherRejections || report.HasRecentRejections
		status.PublisherReloadError = max(status.PublisherReloadError, report.ReloadError)
	}
	for _, candidate := range o.neighbors {
		if candidate.IsOrigin {
			status.UnsavedSegments = o.countUnsaved()
			break
		}
	}
	return status
}

// countUnsaved is replica.Replica.CountUnsaved, at most unsavedAgePerStream old. The caller holds o.mu, which others
// may take after each maxScanDuration. Those who call it meanwhile get the previous result.
func (o *Origin) countUnsaved() int {
	now := time.Now()
	if o.isCountingUnsaved || now.Before(o.unsavedCountExpiresAt) {
		return o.unsavedCount
	}
	o.isCountingUnsaved, o.unsavedCountExpiresAt = true, now
	lockedAt := now
	o.unsavedCount = o.replica.CountUnsaved(now, func() {
		if o.unsavedCountExpiresAt = o.unsavedCountExpiresAt.Add(unsavedAgePerStream); time.Since(lockedAt) > maxScanDuration {
			o.mu.Unlock()
			runtime.Gosched()
			o.mu.Lock()
			lockedAt = time.Now()
		}
	})
	o.isCountingUnsaved = false
	return o.unsavedCount
}

// ListSources returns, by stream, its sources and the renditions in which its writer's deliveries are behind.
func (o *Origin) ListSources() (sources map[string][]Source, deliveries map[string]lease.Condition) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.publishers.removeExpired(time.Now())
	sources = o.publishers.listSources()
	for name, listed := range sources {
		for index, source := range listed {
			listed[index].RenditionsWithoutMap = selectRenditionsWithMap(o.options.Store.Stream(name), source.RenditionsWithoutMap)
		}
	}
	return sources, o.replica.ListLateStreams(time.Now())
}

// selectRenditionsWithMap returns those of names that stream, which may be nil, lists with an EXT-X-MAP.
func selectRenditionsWithMap(stream *cache.Stream, names []string) (selected []string) {
	for _, name := range names {
		if stream != nil && stream.Renditions[name] != nil && stream.Renditions[name].Head().Init != nil {
			selected = append(selected, name)
		}
	}
	return selected
}

// update runs an event on the replica, starts the repairs that are due, and wakes the waiters.
func (o *Origin) update(event func(now time.Time)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now, version, repairCount := time.Now(), o.replica.Version(), o.replica.CountPendingRepairs()
	event(now)
	if o.ctx.Err() == nil {
		o.advanceRecovery(now)
		for _, repair := range o.replica.StartRepairs(now) {
			holder := o.neighbors[repair.Neighbor.Name]
			o.group.Go(func() { o.fetchRepair(holder, repair) })
		}
	}
	o.isCutOff.Store(o.replica.IsCutOff(now))
	o.hasRepairs.Store(o.replica.CountPendingRepairs() > 0)
	if o.replica.Version() != version || o.replica.CountPendingRepairs() != repairCount {
		o.changed.Notify()
	}
	if o.replica.Version() != version {
		for _, stream := range o.replica.ListChangedStreams(version) {
			o.getNotifier(stream).Notify()
		}
	}
}

// getNotifier returns the notifier of one stream's inventory, or o.changed if stream is empty.
func (o *Origin) getNotifier(stream string) *cache.Notifier {
	if stream == "" {
		return &o.changed
	}
	return &o.streamChanged[xxhash.Sum64String(stream)%replica.MaxStreams]
}

// waitUntil waits until isDone, which runs with o.mu held, is true, and reports whether it became so in time.
// It calls isDone again after each signal of notifier.
func (o *Origin) waitUntil(ctx context.Context, notifier *cache.Notifier, timeout time.Duration, isDone func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		changed := notifier.Changed()
		o.mu.Lock()
		isFinished := isDone()
		o.mu.Unlock()
		if isFinished {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

func (o *Origin) runTimers() {
	ticker, summaries := time.NewTicker(replication.TickInterval), time.NewTicker(summaryInterval)
	defer ticker.Stop()
	defer summaries.Stop()
	for {
		select {
		case <-o.ctx.Done():
			return
		case <-summaries.C:
			o.observeSummaries()
			o.update(func(now time.Time) { o.lag.Store(new(o.replica.CheckLag(now))) })
		case <-ticker.C:
			var streamsWithHoles []string
			o.update(func(now time.Time) { streamsWithHoles = o.replica.Tick(now) })
			for _, stream := range streamsWithHoles {
				o.options.Logger.Warn("a segment is missing; asking the neighbors for it", "stream", stream)
				o.group.Go(func() {
					o.surveyNeighbors(o.ctx, o.listNeighbors(0), replica.ClaimSurveyTimeout, func(ctx context.Context, asked *neighbor) error {
						return o.askInventory(ctx, asked, stream)
					})
				})
			}
		}
	}
}
