package upstream

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
)

// view is the goroutine's state as requests see it. It is immutable.
type view struct {
	state                                        cache.State
	isCatchingUp, isDisconnected, hasReadyParent bool
	lacksOrigin, isOriginUnconfirmed             bool
	newSegmentAt                                 time.Time
	fault                                        cache.Fault
	areAllParentsSilent                          bool
	isolatedStreams                              map[string]bool
	laggingStreams                               map[string]failover.Lag
	parent                                       string
	watches                                      []string
	followed                                     []string
	isWarm, hasTimelyStream                      bool
	lastFailover                                 failoverEvent
	demands                                      map[string]*demand // one per stream in the catalog
	// offers holds rendition.offer for each followed rendition that is offered.
	offers map[failover.Key]peer.Range
	// answeredAt is contactCheck.answeredAt as of offers.
	answeredAt *time.Time
	// kept holds the stored renditions whose heads are from an earlier audience.
	kept map[failover.Key]struct{}
	// unlisted holds the followed renditions that had no playlist as of offers and kept.
	unlisted map[failover.Key]struct{}
	// absent holds the segments that a parent has just denied.
	absent map[fetchKey]struct{}
}

// demand is set by requests for a stream and cleared by the goroutine.
type demand struct{ isSet atomic.Bool }

// Follow implements cache.Source.
func (u *Upstream) Follow(stream string) bool {
	current := u.view.Load()
	found := current.demands[stream]
	if found != nil && !found.isSet.Load() {
		found.isSet.Store(true)
		if _, isFollowed := slices.BinarySearch(current.followed, stream); !isFollowed {
			u.schedulePass()
		}
	}
	return found != nil
}

// Fetch implements cache.Source. It answers from the parents' ranges, so a request outside them costs nothing upstream.
func (u *Upstream) Fetch(stream, renditionName string, msn uint64) bool {
	current := u.view.Load()
	rendition := u.options.Store.Rendition(stream, renditionName)
	if rendition == nil {
		return current.demands[stream] != nil
	}
	head := rendition.Head()
	if msn >= head.MSN {
		return true
	}
	key := fetchKey{failover.Key{Stream: head.Stream, Rendition: head.Rendition}, msn}
	offer, isOffered := current.offers[key.Key]
	// Until a parent is ready to say what exists, or the node gives up on all of them, the request waits.
	_, isKept := current.kept[key.Key]
	isWithdrawn := !isOffered && !isKept && (current.hasReadyParent || current.isDisconnected)
	if _, isAbsent := current.absent[key]; isAbsent || isWithdrawn || !u.isFetchable(rendition, offer, msn) {
		return false
	}
	u.post(func() { u.requested[key] = struct{}{} })
	return true
}

// State implements cache.Source. After a pause it is right even before the goroutine has run again.
func (u *Upstream) State() cache.State {
	if u.hasMissedPasses(time.Now()) {
		return cache.StateCatchingUp
	}
	return u.view.Load().state
}

// StreamState is like State, but for the playlists of one stream. Only the lack of any parent isolates all streams.
func (u *Upstream) StreamState(stream string) cache.State {
	hasMissedPasses := u.hasMissedPasses(time.Now())
	switch current := u.view.Load(); {
	case hasMissedPasses:
		return cache.StateCatchingUp
	case current.isDisconnected || current.isolatedStreams[stream]:
		return cache.StateIsolated
	case current.isCatchingUp:
		return cache.StateCatchingUp
	case current.laggingStreams[stream] == failover.LagForAll:
		return cache.StateLagging
	case current.laggingStreams[stream] == failover.LagForParts:
		return cache.StateLaggingForParts
	case current.areAllParentsSilent: // A polling viewer who got a stale playlist now would learn of the isolation half a segment late.
		return cache.StateCatchingUp
	}
	return cache.StateServing
}

// IsAnnounced reports whether a healthy watched node has heard of the record msn of a followed rendition.
func (u *Upstream) IsAnnounced(stream, rendition string, msn uint64) bool {
	offer, isOffered := u.view.Load().offers[failover.Key{Stream: stream, Rendition: rendition}]
	return isOffered && offer.Newest >= msn
}

// GetLiveStatus summarizes the followed streams.
func (u *Upstream) GetLiveStatus() cache.LiveStatus {
	current := u.view.Load()
	return cache.LiveStatus{
		HasTimelyStream: current.hasTimelyStream, HasLaggingStream: len(current.laggingStreams) > 0, LacksOrigin: current.lacksOrigin, Fault: current.fault,
		IsOriginUnconfirmed: current.isOriginUnconfirmed, NewSegmentAt: current.newSegmentAt,
	}
}

// IsOffered reports whether the node or a healthy watched node holds any of a followed rendition.
func (u *Upstream) IsOffered(stream, rendition string) bool {
	_, isOffered := u.view.Load().offers[failover.Key{Stream: stream, Rendition: rendition}]
	return isOffered || u.options.Store.Rendition(stream, rendition) != nil
}

// BuildCatalog implements peer.Source. It extends the held ranges by what the parents offer.
func (u *Upstream) BuildCatalog() peer.Catalog {
	current, catalog := u.view.Load(), peer.BuildCatalog(u.options.Store)
	for name := range current.demands {
		if catalog[name] == nil {
			catalog[name] = map[string]peer.Range{}
		}
	}
	for key := range current.kept {
		delete(catalog[key.Stream], key.Rendition)
	}
	u.removePrematureEnds(catalog, current)
	for key, offer := range current.offers {
		announced, isHeld := catalog[key.Stream][key.Rendition]
		if rendition := u.options.Store.Rendition(key.Stream, key.Rendition); isHeld && rendition != nil {
			oldest := min(announced.GetOldest(), max(offer.GetOldest(), rendition.Floor()))
			announced.First = min(announced.First, u.getFirstFetchable(rendition, offer.First))
			announced.SetOldest(oldest)
			announced.MergeNews(offer)
			catalog[key.Stream][key.Rendition] = announced
		}
	}
	return catalog
}

// removePrematureEnds removes an ended rendition that the node does not list yet from catalog, unless catalog has every offered
// rendition of its stream. A child would otherwise take the end of an earlier broadcast for the whole stream.
func (u *Upstream) removePrematureEnds(catalog peer.Catalog, current *view) {
	incompleteStreams := map[string]bool{}
	for key := range current.offers {
		if _, isHeld := catalog[key.Stream][key.Rendition]; !isHeld {
			incompleteStreams[key.Stream] = true
		}
	}
	for stream, ranges := range catalog {
		maps.DeleteFunc(ranges, func(name string, _ peer.Range) bool {
			key := failover.Key{Stream: stream, Rendition: name}
			// A fetch can finish before the view has its offer.
			if _, isOffered := current.offers[key]; isOffered && !incompleteStreams[stream] {
				return false
			}
			rendition := u.options.Store.Rendition(stream, name)
			// An end is listed as soon as the last missing head arrives, but current.kept hides that head until the next pass.
			_, wasUnlisted := current.unlisted[key]
			return rendition != nil && (wasUnlisted || rendition.Window() == nil) && rendition.Head().Kind == segment.KindEnd
		})
	}
}

// Parent returns the name of the parent in use, or "".
func (u *Upstream) Parent() string { return u.view.Load().parent }

// Watches returns the names of the healthy watched nodes, the parent first.
func (u *Upstream) Watches() []string { return u.view.Load().watches }

// IsWarm reports whether the node lists every rendition of the prewarmed streams that exist.
func (u *Upstream) IsWarm() bool { return u.view.Load().isWarm }

// getFirstFetchable returns the lowest MSN, from firstOffered on, that rendition would retain if there is no hole in between.
func (u *Upstream) getFirstFetchable(rendition *cache.Rendition, firstOffered uint64) uint64 {
	retained := uint64(u.options.Store.Limits().RetainedSegments)
	return max(firstOffered, rendition.Floor(), subtractSaturating(rendition.Head().MSN+1, retained))
}

// isFetchable reports whether offer may include msn, and rendition would retain it. Skipped MSNs take no space, so the distance to the
// head decides nothing. But the MSNs deep in a large hole are left out, or requests for guessed ones would reach every tier.
func (u *Upstream) isFetchable(rendition *cache.Rendition, offer peer.Range, msn uint64) bool {
	const maxHoleCount = 4
	oldest, retained := offer.GetOldest(), uint64(u.options.Store.Limits().RetainedSegments)
	return msn >= max(oldest, rendition.Floor()) && (msn < oldest+retained || msn+(maxHoleCount+1)*retained > rendition.Head().MSN)
}

// publishView replaces the view, and wakes whoever depends on a part that changed.
func (u *Upstream) publishView(now time.Time) {
	next := &view{
		state: u.state, parent: u.decision.Parent, watches: u.decision.Healthy, isWarm: true, lastFailover: u.lastFailover,
		isCatchingUp: u.isCatchingUp(), isDisconnected: u.decision.Disconnected, isolatedStreams: u.decision.IsolatedStreams,
		demands: make(map[string]*demand, len(u.streams)), offers: map[failover.Key]peer.Range{}, absent: map[fetchKey]struct{}{},
		kept: maps.Clone(u.kept), laggingStreams: u.decision.LaggingStreams, hasTimelyStream: u.decision.HasTimelyStream,
		areAllParentsSilent: u.decision.AllParentsSilent, lacksOrigin: u.decision.LacksOrigin, fault: u.decision.Fault, answeredAt: u.answeredAt,
		isOriginUnconfirmed: u.decision.IsOriginUnconfirmed, newSegmentAt: now.Add(-u.decision.NewSegmentAge), unlisted: map[failover.Key]struct{}{},
	}
	for name, followedStream := range u.streams {
		next.demands[name] = followedStream.demand
		if followedStream.isFollowed {
			next.followed = append(next.followed, name)
		}
		if slices.Contains(u.settings.Prewarm, name) && !followedStream.isListed() {
			next.isWarm = false
		}
	}
	slices.Sort(next.followed)
	for followed := range u.iterateRenditions() {
		if followed.isOffered {
			next.offers[followed.key] = followed.offer
		}
		if followed.cachedRendition == nil || followed.cachedRendition.Window() == nil {
			next.unlisted[followed.key] = struct{}{}
		}
	}
	for key, failed := range u.failures {
		if failed.isDenied(now) {
			next.absent[key] = struct{}{}
		}
	}
	for _, name := range u.decision.Healthy {
		next.hasReadyParent = next.hasReadyParent || u.links[name].state.Announcement.Ready
	}

	previous := u.view.Swap(next)
	if !slices.Equal(previous.watches, next.watches) {
		u.options.OnWatchesChange(next.watches)
	}
	hadMissedPasses := u.hasMissedPasses(time.Now())
	u.passedAt.Store(int64(now.Sub(u.startedAt)))
	isCatalogChanged := previous.state != next.state || hadMissedPasses || !maps.Equal(previous.demands, next.demands)
	u.logIsolation(previous, next)
	if previous.answeredAt != next.answeredAt {
		u.contact.changed.Notify()
	}
	isStreamStateChanged := previous.isCatchingUp != next.isCatchingUp || previous.isDisconnected != next.isDisconnected ||
		previous.areAllParentsSilent && !next.areAllParentsSilent ||
		!maps.Equal(previous.isolatedStreams, next.isolatedStreams) || !maps.Equal(previous.laggingStreams, next.laggingStreams)
	if isCatalogChanged || isStreamStateChanged || !maps.Equal(previous.absent, next.absent) {
		u.options.Store.Notify()
	}
	if isCatalogChanged || !maps.Equal(previous.offers, next.offers) || !maps.Equal(previous.kept, next.kept) || !maps.Equal(previous.unlisted, next.unlisted) {
		u.options.OnCatalogChange()
	}
	if previous.parent != next.parent || previous.state != next.state || !slices.Equal(previous.followed, next.followed) {
		u.sendReports()
	}
}

// logIsolation logs the streams whose isolation began or ended while the node had a parent.
func (u *Upstream) logIsolation(previous, next *view) {
	for name := range next.demands {
		if isIsolated := next.isolatedStreams[name]; isIsolated != previous.isolatedStreams[name] && !next.isDisconnected && !previous.isDisconnected {
			u.options.Logger.Warn("stream state changed", "stream", name, "is_isolated", isIsolated)
		}
	}
}

func subtractSaturating(value, amount uint64) uint64 { return value - min(value, amount) }

// LastFailover returns the reason for the newest failover and its time, which is zero if there was none.
func (u *Upstream) LastFailover() (failover.Reason, time.Time) {
	current := u.view.Load()
	return current.lastFailover.reason, current.lastFailover.at
}

type failoverEvent struct {
	reason failover.Reason
	at     time.Time
}
