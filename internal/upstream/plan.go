package upstream

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
)

const (
	// backfillTimeout is how long a cold rendition waits for its whole window before it is listed.
	backfillTimeout = 500 * time.Millisecond
	// liveEdgeTimeout bounds how long a cold rendition waits for a watch's range, and for records that no watch holds.
	liveEdgeTimeout = 2 * time.Second
	// liveEdgeSegments before the head are awaited without a timeout, so that no viewer skips a number.
	liveEdgeSegments = 8
)

// planFetches starts the missing fetches of every stream.
func (u *Upstream) planFetches(ctx context.Context, now time.Time) {
	maps.DeleteFunc(u.failures, func(_ fetchKey, failed failure) bool { return now.Sub(failed.retryAt) > failureRetention })
	for _, followedStream := range u.streams {
		u.planStream(ctx, followedStream, now)
	}
	u.planBackfill(ctx, now)
}

// planStream starts one stream's fetches at the live edge, lists what is loaded, and queues the rest for planBackfill.
func (u *Upstream) planStream(ctx context.Context, followedStream *stream, now time.Time) {
	for _, followed := range followedStream.renditions {
		followed.findCachedRendition(u.options.Store, now)
		u.updateOffer(followed)
		u.planLiveEdge(ctx, followed, now)
	}
	lacksHead := followedStream.lacksHead()
	for _, followed := range followedStream.renditions {
		if followed.cachedRendition == nil {
			continue
		}
		delete(u.kept, followed.key)
		followed.cachedRendition.AdoptExpiryFloor(followed.offer.ExpiryFloor)
		u.planForkCopy(ctx, followed)
		followed.missing = u.findMissing(followed)
		age := now.Sub(followed.heldAt)
		isBackfilled := len(followed.missing) == 0 || age >= backfillTimeout && slices.Max(followed.missing) < followed.getFirstRequired()
		if followed.cachedRendition.Window() != nil {
			if len(followed.missing) == 0 && len(u.decision.Healthy) > 0 {
				followed.cachedRendition.StartListing()
			}
			continue
		}
		if !followed.isOffered {
			continue
		}
		if lacksHead && followed.getHead().Ended {
			continue // The missing head may belong to the next broadcast.
		}
		isOfferComplete := followed.firstOffer != nil || age >= liveEdgeTimeout || !u.awaitsWatch(followed, now)
		switch {
		case !isOfferComplete || !followed.checkLiveEdge(age) || !isBackfilled:
		case !followed.isOfferConfirmed && u.mayPrecedeRestart(followed, now):
			followed.wasOfferDoubted = true
		case !followed.isOfferConfirmed && followed.wasOfferDoubted:
			followed.firstOffer, followed.isOfferConfirmed = new(followed.offer), true
		case len(followed.missing) > 0:
			followed.cachedRendition.StartPartialListing()
		default:
			followed.cachedRendition.StartListing()
		}
	}
	// A request stays until its segment is held, denied or out of range, so one retry serves all its waiters.
	maps.DeleteFunc(followedStream.requested, func(key fetchKey, _ struct{}) bool {
		followed := followedStream.renditions[key.Rendition]
		if followed == nil {
			return true
		}
		cached := followed.cachedRendition
		if cached == nil {
			return false
		}
		return cached.Get(key.msn) != nil || u.failures[key].isDenied(now) || !u.isFetchable(cached, followed.offer, key.msn)
	})
	if !followedStream.isLoading && !followedStream.isLoaded() {
		followedStream.isLoading, u.loading = true, append(u.loading, followedStream)
	}
}

// awaitsWatch reports whether a watched node is about to announce followed: it is in its first connection attempt,
// or is ready and still loading. No single parent's range shows the live edge, because a node announces readiness
// for 2 s after it was cut off.
func (u *Upstream) awaitsWatch(followed *rendition, now time.Time) bool {
	for name, open := range u.links {
		ranges, hasStream := open.state.Announcement.Streams[followed.key.Stream]
		_, isAnnounced := ranges[followed.key.Rendition]
		isConnecting := open.state.Conn == nil && open.state.Err == nil && now.Sub(open.openedAt) < liveEdgeTimeout
		if isConnecting || hasStream && !isAnnounced && open.state.Announcement.Ready && slices.Contains(u.decision.Healthy, name) {
			return true
		}
	}
	return false
}

// checkLiveEdge reports whether a rendition that has been held for age has reached everything that this node may have
// listed before a restart. The watches had all that when they first announced it, so later records are not required.
// What they have only heard of, and parts, may never arrive, and are awaited until liveEdgeTimeout.
func (r *rendition) checkLiveEdge(age time.Duration) bool {
	if r.firstOffer == nil {
		r.firstOffer = new(r.offer)
	}
	head := r.getHead()
	hasReached := func(offer peer.Range) bool {
		hasNews := cmp.Or(cmp.Compare(head.NextMSN, offer.Newest+1), cmp.Compare(head.PartCount, offer.NewestPartCount)) >= 0
		return head.NextMSN > offer.Last && (hasNews || age >= liveEdgeTimeout)
	}
	return hasReached(*r.firstOffer) || hasReached(r.offer) // The offer falls when the watch that was ahead fails.
}

// lacksHead reports whether the node has yet to receive the head of an offered rendition.
func (s *stream) lacksHead() bool {
	for _, followed := range s.renditions {
		if followed.isOffered && followed.cachedRendition == nil {
			return true
		}
	}
	return false
}

// isLoaded reports whether the stream lists every offered rendition and lacks nothing below their heads.
func (s *stream) isLoaded() bool {
	for _, followed := range s.renditions {
		if followed.isLoading() {
			return false
		}
	}
	return len(s.requested) == 0
}

func (r *rendition) isLoading() bool {
	return len(r.missing) > 0 || r.isOffered && (r.cachedRendition == nil || r.cachedRendition.Window() == nil)
}

// getFirstRequired returns the lowest MSN without which the rendition is not listed.
func (r *rendition) getFirstRequired() uint64 {
	return subtractSaturating(r.cachedRendition.Head().MSN, liveEdgeSegments)
}

// planLiveEdge keeps a blocking fetch open for the records after the head. A rendition that is cold, or
// that cannot get the next record from any watch, starts again near the parent's head.
func (u *Upstream) planLiveEdge(ctx context.Context, followed *rendition, now time.Time) {
	if !slices.Contains(u.decision.Healthy, u.decision.Parent) {
		return
	}
	atParent, isAtParent := u.getRange(u.decision.Parent, followed)
	isStarting := u.findStartFetch(followed.key) != nil
	if followed.cachedRendition == nil && isAtParent && !isStarting {
		u.planStart(ctx, followed, atParent.Last, now)
	}
	next, listedCount := followed.getHead().NextMSN, uint64(u.options.Store.Limits().ListedSegments)
	if next != followed.awaitedMSN {
		followed.awaitedMSN, followed.awaitedSince = next, followed.findStallStart(now)
	}
	switch {
	case followed.cachedRendition == nil:
	case isAtParent && (atParent.Last >= next+listedCount || next < followed.offer.First):
		if !isStarting {
			target := max(atParent.First, subtractSaturating(atParent.Last+1, cache.MinListedSegments), next)
			if atParent.Epoch.Compare(followed.getHead().Epoch) > 0 {
				target = max(findLaterEpochStart(atParent, now.Sub(followed.awaitedSince)), next)
			}
			if followed.cachedRendition.Get(target) == nil {
				u.startFetch(ctx, followed, target, 1, purposeStart, now)
			} else if !followed.cachedRendition.SkipTo(target) {
				u.startFetch(ctx, followed, atParent.Last, 1, purposeStart, now)
			}
		}
	case isAtParent && atParent.Last > next && u.isSupersededForGood(followed, next, atParent):
		if !isStarting && !followed.cachedRendition.SkipTo(atParent.Last) {
			u.startFetch(ctx, followed, atParent.Last, 1, purposeStart, now)
		}
	default:
		// The span ends well before the record at which a node that falls a window behind starts again.
		u.startFetch(ctx, followed, next, max(listedCount/2, 1), purposeLive, now)
	}
}

// findLaterEpochStart returns the MSN at which a node that has had no record for stallDuration joins its parent's later epoch. It counts
// back from the newest known record, because the parent's head may be its own result, and each tier would subtract the stall again.
func findLaterEpochStart(atParent peer.Range, stallDuration time.Duration) uint64 {
	missedCount := countMissedRecords(stallDuration, cmp.Or(atParent.RecordDuration, time.Second))
	return min(max(atParent.First, subtractSaturating(atParent.Newest+1, missedCount)), atParent.Last)
}

// countMissedRecords returns how many of a later epoch's newest records a node needs that has had none for stallDuration. After a takeover
// that is the new writer's backlog. After a split network it is one, because the earlier ones repeat what the node has listed.
func countMissedRecords(stallDuration, recordDuration time.Duration) uint64 {
	maxDuration := cache.MinListedSegments * max(recordDuration, time.Second)
	return uint64(min(stallDuration+recordDuration, maxDuration) / recordDuration)
}

// isSupersededForGood reports whether msn has only had records of a lower epoch than followed's, in several attempts, while the
// parent has continued. A writer that starts after an end, or skips numbers, replaces none of the records that it passes over.
func (u *Upstream) isSupersededForGood(followed *rendition, msn uint64, atParent peer.Range) bool {
	failed := u.failures[fetchKey{followed.key, msn}]
	return failed.isSuperseded && failed.retryDelay >= maxRetryDelay/2 && atParent.Epoch.Compare(followed.cachedRendition.GetNewestEpoch()) >= 0
}

// planStart makes msn the head of a cold rendition, unless the segments kept from an earlier audience reach it.
func (u *Upstream) planStart(ctx context.Context, followed *rendition, msn uint64, now time.Time) {
	store, key := u.options.Store, followed.key
	if kept := store.Rendition(key.Stream, key.Rendition); kept != nil && kept.Head().MSN < msn && kept.Get(msn) != nil && !kept.SkipTo(msn) {
		store.RemoveRendition(key.Stream, key.Rendition) // The kept segments are from the other side of a fork.
	}
	followed.startMSN = &msn
	if followed.findCachedRendition(store, now); followed.cachedRendition == nil {
		u.startFetch(ctx, followed, msn, 1, purposeStart, now)
	}
}

// findMissing returns the value of followed.missing.
func (u *Upstream) findMissing(followed *rendition) (missing []uint64) {
	runStart, head := followed.cachedRendition.Range()
	listed := uint64(u.options.Store.Limits().ListedSegments)
	if !followed.isOffered {
		return nil
	}
	for msn := max(u.getFirstFetchable(followed.cachedRendition, followed.offer.First), subtractSaturating(head.MSN+1, listed)); msn < runStart; msn++ {
		if followed.cachedRendition.Get(msn) == nil && !u.failures[fetchKey{followed.key, msn}].isAbsent {
			missing = append(missing, msn)
		}
	}
	return missing
}
