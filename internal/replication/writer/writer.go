package writer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// DemandDuration is how long a Writer keeps claiming after its encoder last supplied a segment.
	DemandDuration = 1500 * time.Millisecond
	// ForcedClaimDuration is how long an operator's takeover is retried.
	ForcedClaimDuration = 5 * time.Second

	maxClaimRetryDelay = 500 * time.Millisecond
	// maxGrantDeferral bounds the wait for a grant that has the newest records. It covers one silence and one claim.
	maxGrantDeferral = 3 * time.Second
	// contestMargin covers the difference between two origins' timers for the same silence.
	contestMargin = 250 * time.Millisecond
)

// ErrFenced means that a segment was sealed in an epoch that this publisher does not hold.
var ErrFenced = errors.New("the publisher does not hold the segment's epoch")

// Grant is the right to number a stream.
type Grant struct {
	Epoch segment.Epoch
	// Heads holds the newest record of each rendition, from the origins or the spool.
	Heads map[string]segment.Record
	// MinimumMSN and MinimumDiscontinuitySequence are the lowest values that the next media record may
	// have. They lie above every record of an earlier epoch that any node is known to hold. They rise
	// within one epoch when a split network heals.
	MinimumMSN                   uint64
	MinimumDiscontinuitySequence uint64
	// MinimumMSNs replaces MinimumMSN for each rendition whose own position is known.
	MinimumMSNs map[string]uint64
}

// GetMinimumMSN returns the lowest MSN that the next media record of rendition may have.
func (g Grant) GetMinimumMSN(rendition string) uint64 {
	if msn, isKnown := g.MinimumMSNs[rendition]; isKnown {
		return msn
	}
	return g.MinimumMSN
}

// Options configure a Writer.
type Options struct {
	// Publisher is the result of segment.FormatPublisher.
	Publisher string
	// Disk is the spool. The Writer only removes from it.
	Disk replication.Disk
	// ListedSegments is the length of the window that must be on two origins to count as saved.
	ListedSegments int
	// RetainedSegments bounds the spool of each rendition.
	RetainedSegments int
}

// Writer is a publisher's state for one stream: its epoch, its spool and what each origin holds.
type Writer struct {
	options    Options
	origins    []*originView
	renditions map[string]*spooledRendition
	progress   replication.Progress

	// epoch is sent with uploads. Before the first grant it is the spool's newest, so that a restarted
	// publisher flushes its spool even if its encoder never returns.
	epoch     segment.Epoch
	isGranted bool
	heads     map[string]segment.Record
	// sealed covers the heads at the time of the grant and everything appended since.
	sealed   replication.Position
	minimums replication.Position

	proposal      segment.Epoch
	demandUntil   time.Time
	forcedUntil   time.Time
	standbyReason string
	// A grant of deferredEpoch was first declined at deferredAt.
	deferredEpoch segment.Epoch
	deferredAt    time.Time
	lateness
}

// originView is what a Writer knows about one origin.
type originView struct {
	name        string
	isReachable bool
	incarnation string
	inventory   replication.Inventory
	isClaiming  bool
	claimAt     time.Time
	// refusedUntil is when the origin's latest refusal can end.
	refusedUntil time.Time
	queues       map[string]*uploadQueue
	// isReporting and reportAt limit the lateness reports.
	isReporting bool
	reportAt    time.Time
}

// New returns a standby writer without origins.
func New(options Options) *Writer {
	return &Writer{options: options, renditions: map[string]*spooledRendition{}}
}

// AddOrigin adds an origin, which counts as unreachable until its first inventory.
func (w *Writer) AddOrigin(name string) {
	w.origins = append(w.origins, &originView{name: name, queues: map[string]*uploadQueue{}})
}

// RemoveOrigin forgets an origin. The owner discards the results of its requests in flight.
func (w *Writer) RemoveOrigin(name string) {
	w.origins = slices.DeleteFunc(w.origins, func(origin *originView) bool { return origin.name == name })
}

// RecordDemand records that the encoder supplies segments, which makes a standby writer claim the stream.
func (w *Writer) RecordDemand(now time.Time) { w.demandUntil = now.Add(DemandDuration) }

// ForceTakeover makes a standby writer claim the stream although its present writer is active.
func (w *Writer) ForceTakeover(now time.Time) {
	if !w.IsActive() {
		w.forcedUntil = now.Add(ForcedClaimDuration)
		for _, origin := range w.origins {
			origin.claimAt = now
		}
	}
}

// IsActive reports whether the writer holds the highest epoch that it knows.
func (w *Writer) IsActive() bool { return w.isGranted && !w.isFenced() }

func (w *Writer) isFenced() bool { return w.progress.Epoch != w.epoch }

// GetGrant returns the writer's grant, and false while it is the standby.
func (w *Writer) GetGrant() (Grant, bool) {
	if !w.IsActive() {
		return Grant{}, false
	}
	return Grant{
		Epoch:                        w.epoch,
		Heads:                        maps.Clone(w.heads),
		MinimumMSN:                   w.minimums.MSN,
		MinimumDiscontinuitySequence: w.minimums.DiscontinuitySequence,
	}, true
}

func (w *Writer) mergeProgress(observed replication.Progress) {
	w.progress.Merge(observed)
	if w.IsActive() {
		w.raiseMinimums()
	}
}

// raiseMinimums keeps the minimums above every record that this writer did not seal.
func (w *Writer) raiseMinimums() {
	if earlier := w.progress.Earlier; earlier != nil {
		w.minimums = *replication.MergePositions(&w.minimums, &replication.Position{MSN: earlier.MSN + 1, DiscontinuitySequence: earlier.DiscontinuitySequence + 1})
	}
	// A subtree's summary holds the maximum of each field, so another epoch's numbers can arrive under this one.
	if current := w.progress.Current; current != nil {
		if current.MSN > w.sealed.MSN {
			w.minimums.MSN = max(w.minimums.MSN, current.MSN+1)
		}
		if current.DiscontinuitySequence > w.sealed.DiscontinuitySequence {
			w.minimums.DiscontinuitySequence = max(w.minimums.DiscontinuitySequence, current.DiscontinuitySequence+1)
		}
	}
}

func (w *Writer) getOrigin(name string) *originView {
	for _, origin := range w.origins {
		if origin.name == name {
			return origin
		}
	}
	panic("policy: origin " + name + " was not added")
}
