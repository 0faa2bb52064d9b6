package cache

import (
	"slices"

	"github.com/segrelay/segrelay/internal/segment"
)

// listing keeps one playlist append-only.
type listing struct {
	isStarted bool
	floor     uint64 // no lower MSN may be listed
	// lastMSN and lastDiscontinuitySequence belong to the newest record that was ever listed.
	lastMSN, lastDiscontinuitySequence uint64
}

// StartListing makes Window and FullWindow return the contiguous run that ends at the head. From then on, the
// playlist only slides forward: older segments that arrive later are fetchable but not listed.
func (r *Rendition) StartListing() {
	if r.FullWindow() != nil {
		return // A repeated call takes no lock and copies nothing.
	}
	r.update(func(*snapshot) bool {
		wasStarted := r.fullListing.isStarted
		r.listing.isStarted, r.fullListing.isStarted = true, true
		return !wasStarted
	})
}

// StartPartialListing is StartListing for Window alone, while older segments are still arriving.
func (r *Rendition) StartPartialListing() {
	r.update(func(*snapshot) bool {
		wasStarted := r.listing.isStarted
		r.listing.isStarted = true
		return !wasStarted
	})
}

// StopListing makes Window and FullWindow return nil until the next StartListing. The segments stay fetchable.
func (r *Rendition) StopListing() {
	r.update(func(next *snapshot) bool {
		r.listing.isStarted, r.fullListing.isStarted, next.window, next.fullWindow = false, false, nil, nil
		return true
	})
}

// FullWindow is like PartWindow, but also lists the segments that arrived between StartPartialListing and StartListing. It returns
// nil before StartListing, and the same value as PartWindow once those segments have left the playlist.
func (r *Rendition) FullWindow() *PartWindow { return r.snapshot.Load().fullPartWindow }

// slideWindows lists the newest part of run, the contiguous entries that end at the head.
func (r *Rendition) slideWindows(next *snapshot, run []*Entry) {
	previous := next.window
	next.window = reuseWindow(r.listing.slideWindow(next, run, r.store.limits), previous)
	next.fullWindow = reuseWindow(r.fullListing.slideWindow(next, run, r.store.limits), next.window, next.fullWindow)
}

// slideWindow returns a new window of run, or nil if l lists nothing.
func (l *listing) slideWindow(next *snapshot, run []*Entry, limits Limits) *Window {
	if !l.isStarted {
		return nil
	}
	if limits.OmitsExpired {
		l.floor = max(l.floor, next.expiryFloor)
	}
	window := &Window{LiveEdgeMemo: &Memo{}}
	if end := next.findPassedEnd(); end != nil {
		if index := slices.IndexFunc(run, func(entry *Entry) bool { return entry.Epoch.Compare(end.Epoch) >= 0 }); index >= 0 {
			run = run[index:] // The next broadcast has begun.
		} else {
			window.Ended = true
		}
	}
	for len(run) > 0 && run[len(run)-1].Kind == segment.KindEnd {
		run, window.Ended = run[:len(run)-1], true
	}
	for _, entry := range slices.Backward(run) {
		// The head may have jumped over the other side of a fork, whose discontinuity sequence can be lower.
		isRegression := entry.MSN > l.lastMSN && entry.DiscontinuitySequence < l.lastDiscontinuitySequence
		if entry.Kind == segment.KindEnd || entry.MSN < l.floor || isRegression || len(window.Segments) == limits.ListedSegments {
			break
		}
		window.Segments = append(window.Segments, entry.Segment)
	}
	slices.Reverse(window.Segments)
	if len(window.Segments) == 0 {
		return nil // Only an end marker is held. Backfill brings the segments before it.
	}
	l.floor, l.lastMSN, l.lastDiscontinuitySequence = window.First().MSN, window.Last().MSN, window.Last().DiscontinuitySequence
	return window
}

// findPassedEnd returns an operator's end whose MSN the node has listed as a record of an earlier epoch, or nil. An automatic end does not
// count, because the other encoder may be live.
func (s *snapshot) findPassedEnd() *Entry {
	for _, entry := range slices.Backward(s.superseded) {
		if entry.Kind == segment.KindEnd && !entry.IsAutomaticEnd {
			if index, isHeld := s.search(entry.MSN); isHeld && entry.Epoch.Compare(s.entries[index].Epoch) > 0 {
				return entry
			}
		}
	}
	return nil
}

// reuseWindow returns the first of existing that lists the same as window, or else window. Any of them may be nil.
func reuseWindow(window *Window, existing ...*Window) *Window {
	for _, other := range existing {
		if window == nil || other == nil || other.Last() != window.Last() {
			continue
		}
		if other.Ended == window.Ended && slices.Equal(other.Segments, window.Segments) {
			return other
		}
		window.LiveEdgeMemo = other.LiveEdgeMemo
	}
	return window
}
