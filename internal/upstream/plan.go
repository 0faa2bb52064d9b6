package upstream

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
)

const (
	// backfillTimeout is how long a cold rendition waits for its whole window before it is listed.
	backfillTimeout = 500 * time.Millisecond
	// liveEdgeTimeout is how long it waits for the newest segment that any watch holds, so that a restarted
	// node lists nothing older than before. It covers a failover from a parent that lags.
	liveEdgeTimeout = 2 * time.Second
	// liveEdgeSegments before the head are awaited without a timeout, so that no viewer skips a number.
	liveEdgeSegments = 8
	// maxBackfillFetches bounds one stream's fetches that nobody is waiting for.
	maxBackfillFetches = 4
	// maxForwardFetches is the number of consecutive segments that a rendition which is behind fetches at once.
	maxForwardFetches = 3
)

// planFetches starts the missing fetches of every stream.
func (u *Upstream) planFetches(ctx context.Context, now time.Time) {
	maps.DeleteFunc(u.failures, func(_ fetchKey, failed failure) bool { return now.Sub(failed.retryAt) > failureRetention })
	for _, known := range u.streams {
		u.planStream(ctx, known, now)
	}
}

// planStream starts one stream's missing fetches: the live edge, then what requests wait for, then backfill.
func (u *Upstream) planStream(ctx context.Context, known *stream, now time.Time) {
	var backfill []backfillCandidate
	isLiveEdgeInFlight, runningCount := false, 0
	for _, followed := range known.renditions {
		followed.findHeld(u.options.Store, now)
		u.updateOffer(followed)
		isLiveEdgeInFlight = u.planLiveEdge(ctx, followed, now) || isLiveEdgeInFlight
		if followed.held == nil {
			continue
		}
		followed.held.AdoptExpiryFloor(followed.offer.ExpiryFloor)
		missing, age := u.findMissing(followed), now.Sub(followed.heldAt)
		isBackfilled := len(missing) == 0 || age >= backfillTimeout && missing[len(missing)-1].distance > liveEdgeSegments
		if followed.isOffered && isBackfilled && (followed.isCaughtUp() || age >= liveEdgeTimeout) {
			followed.held.StartListing()
		}
		backfill, runningCount = append(backfill, missing...), runningCount+followed.runningCounts[purposeBackfill]
	}
	u.planRequested(ctx, known, now)
	slices.SortFunc(backfill, func(a, b backfillCandidate) int { return cmp.Compare(a.distance, b.distance) })
	for _, candidate := range backfill {
		if runningCount == maxBackfillFetches || isLiveEdgeInFlight && candidate.distance > liveEdgeSegments {
			return
		}
		if u.startFetch(ctx, candidate.rendition, candidate.msn, purposeBackfill, now) {
			runningCount++
		}
	}
}

// planLiveEdge keeps a blocking fetch open for the segment after the head. A rendition that is cold, or
// that cannot get that segment from any watch, starts again near the parent's head. It reports whether
// the parent holds something newer than the rendition.
func (u *Upstream) planLiveEdge(ctx context.Context, followed *rendition, now time.Time) bool {
	if !slices.Contains(u.decision.Healthy, u.decision.Parent) {
		return false
	}
	atParent, isAtParent := u.getRange(u.decision.Parent, followed)
	next := followed.getHead().NextMSN
	isTooFarBehind := isAtParent && atParent.Last >= next+uint64(u.options.Store.Limits().ListedSegments)
	switch {
	case followed.held == nil:
		if isAtParent && followed.runningCounts[purposeStart] == 0 {
			u.startFetch(ctx, followed, atParent.Last, purposeStart, now)
		}
	case isTooFarBehind || isAtParent && next < followed.offer.First:
		if followed.runningCounts[purposeStart] == 0 {
			target := max(atParent.First, subtractSaturating(atParent.Last+1, cache.MinListedSegments), next)
			if followed.held.Get(target) == nil {
				u.startFetch(ctx, followed, target, purposeStart, now)
			} else if !followed.held.SkipTo(target) {
				u.startFetch(ctx, followed, atParent.Last, purposeStart, now)
			}
		}
	default:
		u.startFetch(ctx, followed, next, purposeLive, now)
		for msn := next + 1; isAtParent && msn <= atParent.Last && msn < next+maxForwardFetches; msn++ {
			u.startFetch(ctx, followed, msn, purposeLive, now)
		}
	}
	return isAtParent && atParent.Last >= next
}

// planRequested starts the fetches that requests wait for. A request stays until its segment is held,
// denied or out of range, so one retry serves all its waiters.
func (u *Upstream) planRequested(ctx context.Context, known *stream, now time.Time) {
	for key := range known.requested {
		followed := known.renditions[key.Rendition]
		if followed == nil || followed.held == nil || followed.held.Get(key.msn) != nil || u.failures[key].isDenied(now) ||
			key.msn < u.getFirstFetchable(followed.held, followed.offer) {
			delete(known.requested, key)
			continue
		}
		u.startFetch(ctx, followed, key.msn, purposeRequested, now)
	}
}

type backfillCandidate struct {
	rendition *rendition
	msn       uint64
	distance  uint64 // from the head
}

// findMissing returns the segments of a full window that followed lacks and a watch offers, oldest first.
func (u *Upstream) findMissing(followed *rendition) []backfillCandidate {
	runStart, head := followed.held.Range()
	listed := uint64(u.options.Store.Limits().ListedSegments)
	if !followed.isOffered {
		return nil
	}
	var missing []backfillCandidate
	for msn := max(u.getFirstFetchable(followed.held, followed.offer), subtractSaturating(head.MSN+1, listed)); msn < runStart; msn++ {
		if followed.held.Get(msn) == nil && !u.failures[fetchKey{followed.key, msn}].isAbsent {
			missing = append(missing, backfillCandidate{followed, msn, head.MSN - msn})
		}
	}
	return missing
}
