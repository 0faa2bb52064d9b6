package writer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// DemandDuration is how long a Writer keeps claiming after its encoder last supplied a segment.
	DemandDuration = 1500 * time.Millisecond
	// ForcedClaimDuration is how long an operator's takeover is retried.
	ForcedClaimDuration = 5 * time.Second

	minClaimInterval   = 20 * time.Millisecond
	maxClaimRetryDelay = 500 * time.Millisecond
	// maxGrantDeferral bounds the wait for a grant that has the newest records. It covers one silence and one claim.
	maxGrantDeferral = 3 * time.Second
	// answerTimeout is twice the longest time for which an origin holds a request for inventories.
	answerTimeout = time.Second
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
	// ClosedMSNs holds, by rendition, the open segments of earlier epochs that this one has closed. The map is never modified.
	ClosedMSNs map[string]uint64
	// Arrivals is replication.ClaimResponse.Arrivals. The map is never modified.
	Arrivals map[string][]replication.Arrival
	// SpooledSources holds, oldest first, the sources of each rendition's spooled segments at the time of the grant.
	SpooledSources map[string][]segment.Source
	// MinimumMSNs and MinimumDiscontinuitySequence are the lowest values that a rendition's next media record may
	// have. They lie above every record of an earlier epoch that any node is known to hold. They rise
	// within one epoch when a split network heals. The map is never modified.
	MinimumMSNs                  map[string]uint64
	MinimumDiscontinuitySequence uint64
	// MinimumMSN applies to the renditions that MinimumMSNs lacks. It is at least as high as any of those.
	MinimumMSN uint64
	// SkipsMSNs is true if unreachable nodes may list records between Heads and the minimums. No gap may take those MSNs.
	SkipsMSNs bool
	// SilentSince is when the previous writer last delivered, on this publisher's clock.
	SilentSince time.Time
	// ClockOffsets is replication.ClaimResponse.ClockOffsets. The map is never modified.
	ClockOffsets map[string]time.Duration
}

// ConvertTime converts writerTime from the clock of the writer of epoch to this publisher's. It returns writerTime if
// the origin does not know both clocks.
func (g Grant) ConvertTime(epoch segment.Epoch, writerTime time.Time) time.Time {
	writerOffset, isWriterKnown := g.ClockOffsets[epoch.Publisher]
	if ownOffset, isKnown := g.ClockOffsets[g.Epoch.Publisher]; isKnown && isWriterKnown {
		return writerTime.Add(ownOffset - writerOffset)
	}
	return writerTime
}

// GetStoredEpoch returns the epoch with which the nodes hold head, the element of g.Heads for rendition.
func (g Grant) GetStoredEpoch(rendition string, head *segment.Record) segment.Epoch {
	if msn, isClosed := g.ClosedMSNs[rendition]; isClosed && msn == head.MSN {
		return g.Epoch
	}
	return head.Epoch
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
	// Disk is the spool. The Writer adds only the segments that it assembles from parts.
	Disk replication.Disk
	// Signer, if set, signs the segments that are assembled from parts.
	Signer segment.Signer
	// ListedSegments is the length of the window that must be on two origins to count as saved.
	ListedSegments int
	// RetainedSegments bounds the spool of each rendition.
	RetainedSegments int
	// ReportLoss, if set, is told of media segments that were sealed and will not be published.
	ReportLoss func(message string)
}

// Writer is a publisher's state for one stream: its epoch, its spool and what each origin holds.
type Writer struct {
	options    Options
	origins    []*originView
	renditions map[string]*spooledRendition
	// openSegments holds the parts of the segments that are not closed yet, by rendition.
	openSegments map[string]segment.OpenSegment
	// byteCount is the size of the spool.
	byteCount int64
	progress  replication.Progress

	// epoch is sent with uploads. Before the first grant it is the spool's newest, so that a restarted
	// publisher flushes its spool even if its encoder never returns.
	epoch     segment.Epoch
	isGranted bool
	heads     map[string]segment.Record
	// grantedHeads holds the origins' heads at the time of the grant.
	grantedHeads map[string]segment.Record
	// closedMSNs is Grant.ClosedMSNs.
	closedMSNs map[string]uint64
	// arrivals is Grant.Arrivals.
	arrivals map[string][]replication.Arrival
	// spooledSources is Grant.SpooledSources.
	spooledSources map[string][]segment.Source
	// sealed covers the heads at the time of the grant and everything appended since.
	sealed   replication.Position
	minimums replication.Position
	// clockMSN is the lowest minimum if no node could confirm the numbering, and otherwise zero.
	clockMSN uint64
	// skipsMSNs is Grant.SkipsMSNs.
	skipsMSNs bool

	proposal      segment.Epoch
	demandUntil   time.Time
	forcedUntil   time.Time
	standbyReason string
	pending       pendingGrant
	// streamLimitError is set if the latest answer to a claim or an upload, at streamLimitAt, showed that no origin has room for the stream.
	streamLimitError error
	streamLimitAt    time.Time
	closure          closureState
	// needsPartBodies is true from a closure that timed out until the next grant.
	needsPartBodies bool
	// silentSince and clockOffsets are those of Grant.
	silentSince  time.Time
	clockOffsets map[string]time.Duration
	supply
	linkState
}

// originView is what a Writer knows about one origin.
type originView struct {
	name        string
	isReachable bool
	incarnation string
	inventory   replication.Inventory
	isClaiming  bool
	// claimedAt is the start of the last claim, and claimAt the earliest of the next.
	claimedAt, claimAt time.Time
	// refusedUntil is when the origin's latest refusal stops showing that the present writer is active.
	refusedUntil time.Time
	// pauseAllowance is the part of that time which the origin added for this publisher's own lease.Deficit.Overdue.
	pauseAllowance time.Duration
	queues         map[string]*uploadQueue
	// answeredAt is the time of the last ObserveAnswer. isOverdue is true if only another origin has answered for answerTimeout.
	answeredAt time.Time
	isOverdue  bool
	// probeAt is the earliest time of the next Probe.
	probeAt time.Time
	// awaitsProbe is true from the start of a Probe until one succeeds.
	awaitsProbe bool
	// isExpired is the replication.ClaimResponse.IsExpired of the latest claim.
	isExpired bool
	// writerEncoder is the replication.ClaimResponse.WriterEncoder of the latest answer.
	writerEncoder lease.Condition
}

// New returns a standby writer without origins.
func New(options Options) *Writer {
	return &Writer{
		options: options, renditions: map[string]*spooledRendition{}, openSegments: map[string]segment.OpenSegment{},
		supply: supply{longestDurations: map[string]time.Duration{}},
	}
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

// CancelTakeover withdraws ForceTakeover. The owner aborts the forced claims in flight.
func (w *Writer) CancelTakeover() { w.forcedUntil = time.Time{} }

// IsActive reports whether the writer holds the highest epoch that it knows.
func (w *Writer) IsActive() bool { return w.isGranted && !w.isFenced() }

func (w *Writer) isFenced() bool { return w.progress.Epoch != w.epoch }

// GetGrant returns the writer's grant, and false while it is the standby or no origin has confirmed its closure.
func (w *Writer) GetGrant() (Grant, bool) {
	if !w.IsActive() || w.closure.isUnconfirmed {
		return Grant{}, false
	}
	return Grant{
		Epoch:                        w.epoch,
		Heads:                        maps.Clone(w.heads),
		ClosedMSNs:                   w.closedMSNs,
		Arrivals:                     w.arrivals,
		SpooledSources:               w.spooledSources,
		MinimumMSNs:                  w.minimums.MSNs,
		MinimumMSN:                   w.minimums.MSN,
		MinimumDiscontinuitySequence: w.minimums.DiscontinuitySequence,
		SkipsMSNs:                    w.skipsMSNs,
		SilentSince:                  w.silentSince,
		ClockOffsets:                 w.clockOffsets,
	}, true
}

func (w *Writer) mergeProgress(observed replication.Progress) {
	previous, wasActive := w.progress, w.IsActive()
	if w.progress.Merge(observed); w.progress == previous {
		return
	}
	if w.IsActive() {
		w.raiseMinimums()
	} else if wasActive {
		for _, rendition := range replication.IterateSorted(w.renditions) {
			w.reportUnpublished(rendition, rendition.segments, "another publisher took over")
		}
		w.reportUnconfirmedParts()
	}
}

// raiseMinimums keeps the minimums above every record that this writer did not seal.
func (w *Writer) raiseMinimums() {
	raised := replication.Position{MSNs: map[string]uint64{}}
	raiseMSN := func(name string, usedMSN uint64) {
		raised.MSNs[name], raised.MSN = max(raised.MSNs[name], usedMSN+1, w.clockMSN), max(raised.MSN, usedMSN+1)
	}
	if earlier := w.progress.Earlier; earlier != nil {
		raised.MSN, raised.DiscontinuitySequence = earlier.MSN+1, earlier.DiscontinuitySequence+1
		for name := range earlier.MSNs {
			raiseMSN(name, earlier.GetMSN(name))
		}
	}
	// A node's summary names only its highest epoch, so another epoch's numbers can arrive under this one.
	if current := w.progress.Current; current != nil {
		for name, msn := range current.MSNs {
			if msn > w.sealed.MSNs[name] {
				raiseMSN(name, msn)
			}
		}
		if current.DiscontinuitySequence > w.sealed.DiscontinuitySequence {
			raised.DiscontinuitySequence = max(raised.DiscontinuitySequence, current.DiscontinuitySequence+1)
		}
	}
	w.minimums = *replication.MergePositions(&w.minimums, &raised)
}

func (w *Writer) getOrigin(name string) *originView {
	for _, origin := range w.origins {
		if origin.name == name {
			return origin
		}
	}
	panic("policy: origin " + name + " was not added")
}
