package upstream

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// demandTimeout is how long a node follows a stream after the last request for it.
	demandTimeout = time.Minute
	// withdrawalTimeout is how long a node keeps a stream or rendition that its ready parents no longer announce.
	withdrawalTimeout = 5 * time.Minute
	// endedRetention is how long a node keeps an ended rendition that it no longer follows. The origins keep it no longer.
	endedRetention = time.Hour
)

// stream is one entry of the catalog.
type stream struct {
	demand      *demand
	demandedAt  time.Time
	announcedAt time.Time
	isFollowed  bool
	// keptUntil is when the segments that the store holds of a stream that is not followed have left every window.
	keptUntil  time.Time
	isLoading  bool                  // it is in Upstream.loading
	renditions map[string]*rendition // empty unless isFollowed
	requested  map[fetchKey]struct{} // the segments below a head that requests wait for
}

// rendition is one followed rendition.
type rendition struct {
	key         failover.Key
	announcedAt time.Time
	// cachedRendition is nil until the head has reached startMSN, at heldAt.
	cachedRendition *cache.Rendition
	heldAt          time.Time
	startMSN        *uint64 // the parent's head when the node asked for its first segment
	// firstOffer is offer as of the first time at which no watch was awaited. See checkLiveEdge.
	firstOffer *peer.Range
	// wasOfferDoubted is set if mayPrecedeRestart was true, and isOfferConfirmed once firstOffer has then been replaced.
	wasOfferDoubted, isOfferConfirmed bool
	missing                           []uint64 // the MSNs of a full window that are offered and not held, ascending
	// offer is the newest contiguous part of the union of the healthy watches' ranges, if isOffered.
	offer     peer.Range
	isOffered bool
	isCorrupt bool // a wrong segment has arrived since the last right one
	// liveSource is the node from which the last finished fetch at the live edge received a record.
	liveSource string
	forkCopy   forkCopy
	// awaitedMSN has been the next MSN since awaitedSince.
	awaitedMSN   uint64
	awaitedSince time.Time
}

// findCachedRendition sets r.cachedRendition once store has the live edge. Until then it may have segments from an earlier audience.
func (r *rendition) findCachedRendition(store *cache.Store, now time.Time) {
	if r.cachedRendition != nil || r.startMSN == nil {
		return
	}
	if stored := store.Rendition(r.key.Stream, r.key.Rendition); stored != nil && stored.Head().MSN >= *r.startMSN {
		r.cachedRendition, r.heldAt = stored, now
	}
}

// findStallStart returns awaitedSince for a head that is new at now. The first head did not arrive live, so only its record tells its age.
func (r *rendition) findStallStart(now time.Time) time.Time {
	if r.awaitedMSN == 0 && r.cachedRendition != nil {
		if ingestedAt := r.cachedRendition.Head().IngestedAt; !ingestedAt.IsZero() && ingestedAt.Before(now) {
			return ingestedAt
		}
	}
	return now
}

func (s *stream) isListed() bool {
	for _, followed := range s.renditions {
		if followed.cachedRendition == nil || followed.cachedRendition.Window() == nil {
			return false
		}
	}
	return len(s.renditions) > 0
}

// getHead returns the rendition's position. Records above the head count as received, because after a
// fork the head waits for a later record.
func (r *rendition) getHead() failover.Head {
	if r.cachedRendition == nil {
		return failover.Head{}
	}
	open, head := r.cachedRendition.OpenSegment(), r.cachedRendition.Head()
	next := head.MSN + 1
	for r.cachedRendition.Get(next) != nil {
		next++
	}
	if len(open) > 0 && open[0].MSN != next {
		open = nil
	}
	return failover.Head{
		NextMSN: next, PartCount: len(open), Epoch: head.Epoch, Ended: head.Kind == segment.KindEnd || head.IsWithdrawn(),
		TargetDuration: time.Duration(head.TargetDuration) * time.Second, PartTarget: head.PartTarget,
		PartHoldBack: playlist.ComputePartHoldBack([]*segment.Segment{head}, nil, false),
	}
}

// isCaughtUp reports whether the node holds the newest segment that a healthy watch holds.
func (r *rendition) isCaughtUp() bool { return !r.isOffered || r.getHead().NextMSN > r.offer.Last }

// updateStreams merges the healthy watches' catalogs, and starts and stops following.
func (u *Upstream) updateStreams(now time.Time) {
	isAnyParentReady := false
	for _, name := range u.decision.Healthy {
		announcement := u.links[name].state.Announcement
		isAnyParentReady = isAnyParentReady || announcement.Ready
		u.mergeCatalog(announcement.Streams, now)
	}
	if parent := u.links[u.decision.Parent]; parent == nil {
		// The first parent is chosen later in this pass, and its catalog must be complete by then.
		for _, open := range u.links {
			u.mergeCatalog(open.state.Announcement.Streams, now)
		}
	}
	for name, followedStream := range u.streams {
		// While demand is fresh its flag stays set, so requests only read it.
		if now.Sub(followedStream.demandedAt) > time.Second && followedStream.demand.isSet.Swap(false) {
			followedStream.demandedAt = now
		}
		followedStream.isFollowed = now.Sub(followedStream.demandedAt) < demandTimeout || slices.Contains(u.settings.Prewarm, name)
		if !isAnyParentReady {
			followedStream.announcedAt = now
		}
		for renditionName, followed := range followedStream.renditions {
			if !isAnyParentReady {
				followed.announcedAt = now
			}
			switch {
			case now.Sub(followed.announcedAt) > withdrawalTimeout:
				u.stopFollowing(followedStream, followed, now)
				u.options.Store.RemoveRendition(name, renditionName)
			case !followedStream.isFollowed:
				u.stopFollowing(followedStream, followed, now)
			default:
				followed.findCachedRendition(u.options.Store, now)
			}
		}
		if stored := u.options.Store.Stream(name); stored != nil && now.After(followedStream.keptUntil) {
			for renditionName := range stored.Renditions {
				if followedStream.renditions[renditionName] == nil {
					u.options.Store.RemoveRendition(name, renditionName)
				}
			}
		}
		if len(followedStream.renditions) == 0 && now.Sub(followedStream.announcedAt) > demandTimeout {
			delete(u.streams, name)
			u.options.Store.RemoveStream(name)
		}
	}
	maps.DeleteFunc(u.kept, func(key failover.Key, _ struct{}) bool {
		return u.options.Store.Rendition(key.Stream, key.Rendition) == nil
	})
}

// stopFollowing keeps the rendition's segments unlisted for as long as a new viewer could need them.
func (u *Upstream) stopFollowing(followedStream *stream, followed *rendition, now time.Time) {
	u.options.Arrivals.Remove(followed.key.Stream, followed.key.Rendition)
	delete(followedStream.renditions, followed.key.Rendition)
	if followed.cachedRendition == nil {
		return
	}
	followed.cachedRendition.StopListing()
	u.kept[followed.key] = struct{}{}
	retention := time.Duration(u.options.Store.Limits().RetainedSegments) * followed.getHead().TargetDuration
	if followed.getHead().Ended {
		retention = endedRetention
	}
	followedStream.keptUntil = now.Add(max(retention, followedStream.keptUntil.Sub(now)))
}

func (u *Upstream) mergeCatalog(catalog peer.Catalog, now time.Time) {
	for name, ranges := range catalog {
		followedStream := u.streams[name]
		if followedStream == nil {
			followedStream = &stream{demand: &demand{}, renditions: map[string]*rendition{}, requested: map[fetchKey]struct{}{}}
			u.streams[name] = followedStream
			u.schedulePass()
		}
		followedStream.announcedAt = now
		if !followedStream.isFollowed && !followedStream.demand.isSet.Load() {
			continue
		}
		for renditionName := range ranges {
			if followedStream.renditions[renditionName] == nil {
				followedStream.renditions[renditionName] = &rendition{key: failover.Key{Stream: name, Rendition: renditionName}}
			}
			followedStream.renditions[renditionName].announcedAt = now
		}
	}
}

func (u *Upstream) iterateRenditions() iter.Seq[*rendition] {
	return func(yield func(*rendition) bool) {
		for _, followedStream := range u.streams {
			for _, followed := range followedStream.renditions {
				if !yield(followed) {
					return
				}
			}
		}
	}
}

func (u *Upstream) collectHeads() map[failover.Key]failover.Head {
	heads := map[failover.Key]failover.Head{}
	for followed := range u.iterateRenditions() {
		head := followed.getHead()
		head.IsLoading = followed.isLoading()
		if running := u.findFetch(fetchKey{followed.key, head.NextMSN}); running != nil {
			head.Source, head.IsReceiving = running.parent, running.MSN+running.storedCount.Load() == head.NextMSN && running.isReceiving.Load()
			head.IsReceiving = head.IsReceiving && !u.awaitsForwardedBytes(running, head.NextMSN)
			if last := running.lastPart.Load(); last != nil && last.MSN == head.NextMSN {
				head.PartCount = max(head.PartCount, last.Index+1) // After a fork, the store refuses the parts that arrive.
			}
		} else if running := u.findStartFetch(followed.key); running != nil {
			head.Source, head.IsReceiving = running.parent, running.MSN >= head.NextMSN && running.isReceiving.Load()
		}
		u.measureBackfill(followed.key, &head)
		heads[followed.key] = head
	}
	return heads
}

// getRange returns what the named watch announces for followed, unless a higher epoch has superseded it here.
func (u *Upstream) getRange(name string, followed *rendition) (peer.Range, bool) {
	announced, ok := u.links[name].state.Announcement.Streams[followed.key.Stream][followed.key.Rendition]
	return announced, ok && (followed.cachedRendition == nil || announced.Epoch.Compare(followed.cachedRendition.Head().Epoch) >= 0)
}

// updateOffer sets followed.offer from the healthy watches. It leaves out a range that a hole separates
// from the newest one, so that a stalled watch does not make the hole look fetchable.
func (u *Upstream) updateOffer(followed *rendition) {
	ranges := make([]peer.Range, 0, 4)
	for _, name := range u.decision.Healthy {
		if announced, ok := u.getRange(name, followed); ok {
			ranges = append(ranges, announced)
		}
	}
	if followed.isOffered = len(ranges) > 0; !followed.isOffered {
		return
	}
	slices.SortFunc(ranges, func(a, b peer.Range) int { return cmp.Compare(b.First, a.First) })
	offer, oldest := ranges[0], ranges[0].GetOldest()
	for _, announced := range ranges[1:] {
		oldest = min(oldest, announced.GetOldest())
		if announced.Newest+1 >= offer.First {
			offer.First, offer.Last = announced.First, max(offer.Last, announced.Last)
			offer.MergeNews(announced)
			offer.ExpiryFloor = max(offer.ExpiryFloor, announced.ExpiryFloor)
		}
	}
	offer.SetOldest(oldest)
	followed.offer = offer
}

// isCaughtUp reports whether the node holds everything that its healthy watches hold, apart from
// the isolated streams.
func (u *Upstream) isCaughtUp() bool {
	for followed := range u.iterateRenditions() {
		if !followed.isCaughtUp() && !u.decision.IsolatedStreams[followed.key.Stream] {
			return false
		}
	}
	return len(u.decision.Healthy) > 0
}
