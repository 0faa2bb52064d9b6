package cache

import (
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// While a live rendition receives nothing, its oldest playlist entry expires once per expiry interval,
// so that the playlist still changes. An expired segment stays fetchable. Every tier counts, and adopts
// its parents' count, so an edge that starts during or after an outage lists what the others list.
// See journal/design/players/encoder-outage.md.
const (
	// expiryTargetDurations is the expiry interval. ExoPlayer ends playback when a playlist is unchanged
	// for 3.5 target durations, and reloads it when a blocking reload has timed out after 3.
	expiryTargetDurations = 2.7
	// minListedTargetDurations is the least duration of a playlist after a removal (HLS section 6.2.2).
	minListedTargetDurations = 3
)

// AdvanceExpiry expires the entries that are due at now. Call it at least eight times a second while anyone reads the playlists.
func (s *Store) AdvanceExpiry(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, stream := range s.Streams() {
		for _, rendition := range stream.Renditions {
			rendition.advanceExpiry(now)
		}
	}
}

// ExpiryFloor returns the MSN below which entries have expired, or 0.
func (r *Rendition) ExpiryFloor() uint64 { return r.snapshot.Load().expiryFloor }

// AdoptExpiryFloor expires the entries below floor, a parent's ExpiryFloor.
func (r *Rendition) AdoptExpiryFloor(floor uint64) {
	if floor <= r.ExpiryFloor() {
		return
	}
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	if r.isRemoved {
		return
	}
	first := r.getFirstUnexpired()
	if r.raiseExpiryFloor(floor); r.getFirstUnexpired() > first {
		r.timedMSN = 0 // The interval restarts in phase with the parent's.
	}
}

// advanceExpiry implements Store.AdvanceExpiry. The caller holds store.mu.
func (r *Rendition) advanceExpiry(now time.Time) {
	head := r.snapshot.Load().head
	if r.timedMSN != head.MSN+1 {
		r.timedMSN, r.intervalStart = head.MSN+1, now
	}
	interval := time.Duration(expiryTargetDurations * float64(getTargetDuration(head)))
	dueCount := now.Sub(r.intervalStart) / interval
	if dueCount <= 0 {
		return
	}
	r.intervalStart = r.intervalStart.Add(dueCount * interval)
	r.raiseExpiryFloor(r.getFirstUnexpired() + uint64(dueCount))
}

// getFirstUnexpired returns the MSN of the entry that expires next.
func (r *Rendition) getFirstUnexpired() uint64 {
	current := r.snapshot.Load()
	if r.store.limits.OmitsExpired && current.window != nil {
		return current.window.First().MSN // A cold edge may list less than it holds.
	}
	listedCount := min(uint64(r.store.limits.ListedSegments), current.head.MSN+1-current.runStart)
	return max(current.expiryFloor, current.head.MSN+1-listedCount)
}

// raiseExpiryFloor expires entries below floor as far as minListedTargetDurations permits.
// The caller holds store.mu.
func (r *Rendition) raiseExpiryFloor(floor uint64) {
	current := r.snapshot.Load()
	maxFloor, missing := current.head.MSN, minListedTargetDurations*getTargetDuration(current.head)
	for ; maxFloor > current.runStart; maxFloor-- {
		if missing -= playlist.CapDuration(r.Get(maxFloor).Segment); missing <= 0 {
			break
		}
	}
	if floor = min(floor, maxFloor); floor <= current.expiryFloor || maxFloor == current.runStart || current.head.Kind == segment.KindEnd {
		return
	}
	next := current.clone()
	next.expiryFloor = floor
	r.publish(next)
}

func getTargetDuration(entry *Entry) time.Duration {
	return time.Duration(max(entry.TargetDuration, 1)) * time.Second
}
