package policy

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// DemandDuration is how long a Writer keeps claiming after its encoder last supplied a segment.
	DemandDuration = 1500 * time.Millisecond
	// ClaimTimeout bounds a claim, as the publisher sees it.
	ClaimTimeout = 3 * time.Second
	// ForcedClaimDuration is how long an operator's takeover is retried.
	ForcedClaimDuration = 5 * time.Second
	// RetryDelay is the least time between a refusal or failure and the next request to that origin.
	RetryDelay = 100 * time.Millisecond

	maxClaimRetryDelay = 500 * time.Millisecond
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
}

// WriterOptions configure a Writer.
type WriterOptions struct {
	// Publisher is the result of segment.FormatPublisher.
	Publisher string
	// Disk is the spool. The Writer only removes from it.
	Disk Disk
	// ListedSegments is the length of the window that must be on two origins to count as saved.
	ListedSegments int
	// RetainedSegments bounds the spool of each rendition.
	RetainedSegments int
}

// Writer is a publisher's state for one stream: its epoch, its spool and what each origin holds.
type Writer struct {
	options    WriterOptions
	origins    []*originView
	renditions map[string]*spooledRendition
	progress   Progress

	// epoch is sent with uploads. Before the first grant it is the spool's newest, so that a restarted
	// publisher flushes its spool even if its encoder never returns.
	epoch     segment.Epoch
	isGranted bool
	heads     map[string]segment.Record
	// sealed covers the heads at the time of the grant and everything appended since.
	sealed   Position
	minimums Position

	proposal      segment.Epoch
	demandUntil   time.Time
	forcedUntil   time.Time
	standbyReason string
	lateness
}

// originView is what a Writer knows about one origin.
type originView struct {
	name        string
	isReachable bool
	incarnation string
	inventory   Inventory
	isClaiming  bool
	claimAt     time.Time
	// refusedUntil is when the origin's latest refusal can end.
	refusedUntil time.Time
	queues       map[string]*uploadQueue
	// isReporting and reportAt limit the lateness reports.
	isReporting bool
	reportAt    time.Time
}

// NewWriter returns a standby writer without origins.
func NewWriter(options WriterOptions) *Writer {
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

// StartClaim returns the claim to send to an origin now, if any. The owner calls FinishClaim afterwards.
func (w *Writer) StartClaim(originName string, now time.Time) (Claim, bool) {
	if w.IsActive() {
		return Claim{}, false
	}
	origin, isForced, lateEpoch := w.getOrigin(originName), now.Before(w.forcedUntil), w.updateLateEpoch(now)
	if origin.isClaiming || now.Before(origin.claimAt) || !now.Before(w.demandUntil) && !isForced {
		return Claim{}, false
	}
	if w.proposal.Counter == 0 || w.proposal.Compare(w.progress.Epoch) < 0 {
		w.raiseProposal(now)
	}
	if isForced {
		lateEpoch = segment.Epoch{} // An operator's order needs no consent.
	}
	origin.isClaiming = true
	isContested := !isForced && slices.ContainsFunc(w.origins, func(other *originView) bool {
		return other != origin && other.refusedUntil.Sub(now) > contestMargin
	})
	return Claim{Epoch: w.proposal, IsFirstOfProcess: !w.isGranted, IsContested: isContested, IsForced: isForced, LateEpoch: lateEpoch}, true
}

// raiseProposal proposes an epoch above the previous proposal and every known epoch. The clock only orders epochs
// whose origins could not see each other. A wrong clock costs a retry.
func (w *Writer) raiseProposal(now time.Time) {
	counter := max(w.proposal.Counter+1, w.progress.Epoch.Counter+1, uint64(max(now.UnixMilli(), 0)))
	w.proposal = segment.Epoch{Counter: counter, Publisher: w.options.Publisher}
}

// FinishClaim applies an origin's answer to claim. response is nil if the request failed.
func (w *Writer) FinishClaim(originName string, claim Claim, response *ClaimResponse, now time.Time) {
	origin := w.getOrigin(originName)
	origin.isClaiming, origin.claimAt = false, now.Add(RetryDelay)
	if response == nil {
		w.standbyReason = cmp.Or(w.standbyReason, "no origin has answered the claim")
		return
	}
	w.mergeProgress(response.Inventory.Progress)
	origin.refusedUntil = now.Add(response.RetryAfter)
	switch {
	case response.Refusal != "":
		w.standbyReason = response.Refusal
		origin.claimAt = now.Add(min(max(response.RetryAfter, RetryDelay), maxClaimRetryDelay))
	case claim.Epoch == w.progress.Epoch && claim.Epoch != w.epoch:
		w.acceptGrant(claim.Epoch, response, now)
	}
}

func (w *Writer) acceptGrant(epoch segment.Epoch, response *ClaimResponse, now time.Time) {
	w.heads = map[string]segment.Record{}
	maps.Copy(w.heads, response.Heads)
	// The spool confirms an origin's old disk only if this publisher was the last to write.
	isConfirmed := !response.IsUnconfirmed
	for name, rendition := range iterateSorted(w.renditions) {
		rendition.segments = rendition.segments.remove(w.options.Disk, func(spooled *segment.Segment) bool {
			return response.Inventory.Renditions[name].supersedes(describeSegment(spooled))
		})
		newest := rendition.segments.getNewest()
		if newest == nil {
			delete(w.renditions, name)
			continue
		}
		if rendition.publishedMSN != nil && *rendition.publishedMSN > newest.MSN {
			rendition.publishedMSN, rendition.savedMSN = nil, nil // They covered superseded records.
		}
		w.progress.observePosition(newest.Epoch, getPosition(&newest.Record))
		if head, hasHead := w.heads[name]; !hasHead || cmp.Or(newest.Epoch.Compare(head.Epoch), cmp.Compare(newest.MSN, head.MSN)) >= 0 {
			w.heads[name], isConfirmed = newest.Record, true
		}
	}
	w.epoch, w.isGranted, w.forcedUntil, w.standbyReason = epoch, true, time.Time{}, ""
	w.sealed, w.minimums, w.lateEpoch = Position{}, Position{}, segment.Epoch{}
	if w.progress.Earlier == nil || !isConfirmed {
		w.minimums.MSN = uint64(max(now.Unix(), 0))
	}
	if w.progress.Earlier != nil {
		w.sealed = *w.progress.Earlier
	}
	w.raiseMinimums()
	w.updateStatus()
}

func (w *Writer) mergeProgress(observed Progress) {
	w.progress.merge(observed)
	if w.IsActive() {
		w.raiseMinimums()
	}
}

// raiseMinimums keeps the minimums above every record that this writer did not seal.
func (w *Writer) raiseMinimums() {
	if earlier := w.progress.Earlier; earlier != nil {
		w.minimums = *mergePositions(&w.minimums, &Position{earlier.MSN + 1, earlier.DiscontinuitySequence + 1})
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
