package cache

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// Rendition holds the segments of one media playlist.
type Rendition struct {
	// CreatedAt is when the store received the first segment.
	CreatedAt time.Time
	Name      string
	// RedirectedMSN is the highest last MSN of a playlist to which this rendition's viewers were redirected while it had gaps.
	RedirectedMSN atomic.Uint64
	// ResumptionSequence is 0, or exceeds the discontinuity sequence number of the playlist with another name to which they were redirected.
	ResumptionSequence atomic.Uint64

	store    *Store
	snapshot atomic.Pointer[snapshot]
	changed  Notifier
	// partsChanged is separate, so that a part wakes no viewer of whole segments.
	partsChanged Notifier

	// store.mu guards the remaining fields.
	// listing derives Window, and fullListing FullWindow.
	listing, fullListing listing
	isRemoved            bool
	byteCount            int64
	// intervalStart is the start of the present expiry interval, in which the rendition awaits timedMSN.
	intervalStart time.Time
	timedMSN      uint64
}

// snapshot is a rendition's immutable state.
type snapshot struct {
	entries            []*Entry // one per MSN, ascending; may have holes and entries above the head
	superseded         []*Entry // other records for MSNs in entries
	head               *Entry
	runStart           uint64 // the first MSN of the contiguous run that ends at head
	floor              uint64 // every lower MSN has been evicted and is no longer accepted
	expiryFloor        uint64 // every lower MSN has expired
	window, fullWindow *Window
	partState
}

func newRendition(store *Store, first *segment.Segment) *Rendition {
	rendition := &Rendition{Name: first.Rendition, CreatedAt: time.Now(), store: store}
	rendition.snapshot.Store(&snapshot{})
	return rendition
}

// Changed returns a channel that closes on the rendition's next change.
func (r *Rendition) Changed() <-chan struct{} { return r.changed.Changed() }

// Window returns the listed segments, or nil before StartListing.
func (r *Rendition) Window() *Window { return r.snapshot.Load().window }

// Head returns the newest record that the node may announce. It is never nil.
func (r *Rendition) Head() *segment.Segment { return r.snapshot.Load().head.Segment }

// Range returns the first MSN of the contiguous run that ends at the head, and the head.
func (r *Rendition) Range() (first uint64, head *segment.Segment) {
	current := r.snapshot.Load()
	return current.runStart, current.head.Segment
}

// Floor returns the lowest MSN that the rendition still accepts.
func (r *Rendition) Floor() uint64 { return r.snapshot.Load().floor }

// Entries returns one entry per held MSN in ascending order, including those above the head.
// The slice must not be modified.
func (r *Rendition) Entries() []*Entry { return r.snapshot.Load().entries }

// Get returns the entry with the given MSN, or nil.
func (r *Rendition) Get(msn uint64) *Entry {
	current := r.snapshot.Load()
	if index, found := current.search(msn); found {
		return current.entries[index]
	}
	return nil
}

// GetHighestEpoch is like Get, but prefers a record of a higher epoch that arrived after the head had passed msn.
func (r *Rendition) GetHighestEpoch(msn uint64) *Entry {
	best := r.Get(msn)
	for _, entry := range r.snapshot.Load().superseded {
		if best != nil && entry.MSN == msn && entry.Epoch.Compare(best.Epoch) > 0 {
			best = entry
		}
	}
	return best
}

// Find returns the entry with the given MSN and public file name, superseded or not, or nil.
func (r *Rendition) Find(msn uint64, fileName string) *Entry {
	if entry := r.Get(msn); entry != nil && entry.FileName() == fileName {
		return entry
	}
	for _, entry := range r.snapshot.Load().superseded {
		if entry.FileName() == fileName {
			return entry
		}
	}
	return nil
}

// FindResource returns the initialization section or key with the given public file name, or nil.
func (r *Rendition) FindResource(fileName string) *segment.Resource {
	current := r.snapshot.Load()
	for _, entries := range [][]*Entry{current.entries, current.superseded} {
		for _, entry := range slices.Backward(entries) {
			if resource := entry.resources[fileName]; resource != nil {
				return resource
			}
		}
	}
	for _, files := range [][]*PartFile{current.openFiles, current.skippedFiles} {
		if len(files) == 0 {
			continue
		}
		for _, resource := range files[0].Record.Resources() { // The parts of one segment share their resources.
			if resource.FileName() == fileName {
				return resource
			}
		}
	}
	return nil
}

// SkipTo moves the head forward over a hole to the held record msn, and reports whether it did.
// It refuses a record whose epoch or discontinuity sequence is lower than the head's.
func (r *Rendition) SkipTo(msn uint64) bool {
	return r.update(func(next *snapshot) bool {
		index, found := next.search(msn)
		if !found || !supersedes(next.entries[index], next.head, 0) {
			return false
		}
		next.head = next.entries[index]
		return true
	})
}

// update applies modify to a copy of the snapshot, and publishes the copy if modify returns true.
func (r *Rendition) update(modify func(next *snapshot) bool) bool {
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	next := r.snapshot.Load().clone()
	if r.isRemoved || !modify(next) {
		return false
	}
	r.publish(next)
	r.store.enforceByteLimit()
	return true
}

// insert implements Store.Insert. The caller holds store.mu.
func (r *Rendition) insert(inserted *segment.Segment) bool {
	if inserted.MSN < r.Floor() || r.Find(inserted.MSN, inserted.FileName()) != nil || !r.preserveOpenSegment(inserted) {
		return false
	}
	next, entry := r.snapshot.Load().clone(), newEntry(inserted)
	index, isOccupied := next.search(inserted.MSN)
	if !isOccupied {
		next.entries = slices.Insert(next.entries, index, entry)
	} else {
		if inserted.MSN > next.head.MSN && inserted.Epoch.Compare(next.entries[index].Epoch) > 0 {
			entry, next.entries[index] = next.entries[index], entry
		}
		next.superseded = append(next.superseded, entry)
	}
	if next.head == nil {
		next.head = entry
	}
	r.publish(next)
	return true
}

// countRetained returns the number of entries up to the head.
func (r *Rendition) countRetained() int {
	current := r.snapshot.Load()
	index, _ := current.search(current.head.MSN)
	return index + 1
}

// evictOldest drops the oldest entry, which is not the head. The caller holds store.mu.
func (r *Rendition) evictOldest() {
	next := r.snapshot.Load().clone()
	next.floor = next.entries[0].MSN + 1
	r.publish(next)
}

// publish derives the head, the evictions and the window from next's entries, and wakes the waiters.
// The caller holds store.mu.
func (r *Rendition) publish(next *snapshot) {
	next.advanceHead()
	next.dropPassedParts()
	r.evict(next)
	headIndex, _ := next.search(next.head.MSN)
	startIndex := headIndex
	for startIndex > 0 && next.entries[startIndex].Continues(&next.entries[startIndex-1].Record) {
		startIndex--
	}
	next.runStart = next.entries[startIndex].MSN
	previous := next.window
	r.slideWindows(next, next.entries[startIndex:headIndex+1])
	next.updatePartWindow()
	r.snapshot.Store(next)
	r.store.rankForEviction(r)
	r.notifyWaiters()
	r.store.advanced.Notify()
	if next.window != nil && (previous == nil || previous.Ended != next.window.Ended) {
		r.store.changed.Notify()
	}
	if next.window != nil && (previous == nil || previous.Last().IsWithdrawn() && !next.window.Last().IsWithdrawn()) {
		r.notifyOtherRenditions(next.head.Stream)
	}
}

// notifyOtherRenditions wakes the waiters of the other renditions of streamName, which r may replace.
func (r *Rendition) notifyOtherRenditions(streamName string) {
	if stream := r.store.Stream(streamName); stream != nil {
		for _, other := range stream.Renditions {
			if other != r {
				other.notifyWaiters()
			}
		}
	}
}

// evict keeps at most RetainedSegments entries up to the head, as many above it, and as many superseded ones.
func (r *Rendition) evict(next *snapshot) {
	retained := r.store.limits.RetainedSegments
	headIndex, _ := next.search(next.head.MSN)
	if excess := headIndex + 1 - retained; excess >= 0 {
		next.floor = max(next.floor, next.entries[excess].MSN)
	}
	if excess := len(next.entries) - (headIndex + 1) - retained; excess > 0 {
		next.entries = slices.Delete(next.entries, headIndex+1, headIndex+1+excess)
	}
	isEvicted := func(entry *Entry) bool { return entry.MSN < next.floor }
	next.entries = slices.DeleteFunc(next.entries, isEvicted)
	next.superseded = slices.DeleteFunc(next.superseded, isEvicted)
	next.superseded = slices.Delete(next.superseded, 0, max(0, len(next.superseded)-retained))

	byteCount := next.countPartBytes()
	for _, entry := range slices.Concat(next.entries, next.superseded) {
		byteCount += entry.FrameSize()
	}
	r.store.byteCount.Add(byteCount - r.byteCount)
	r.byteCount = byteCount
}

func (s *snapshot) clone() *snapshot {
	cloned := *s
	cloned.entries, cloned.superseded = slices.Clone(s.entries), slices.Clone(s.superseded)
	return &cloned
}

func (s *snapshot) search(msn uint64) (index int, found bool) {
	return slices.BinarySearchFunc(s.entries, msn, func(entry *Entry, target uint64) int { return cmp.Compare(entry.MSN, target) })
}

// advanceHead moves the head through contiguous entries. After a fork it resumes at the first record
// that has a discontinuity relative to the head.
func (s *snapshot) advanceHead() {
	index, _ := s.search(s.head.MSN)
	for index++; index < len(s.entries) && s.entries[index].MSN == s.entries[index-1].MSN+1; index++ {
		if entry := s.entries[index]; entry.Continues(&s.head.Record) || supersedes(entry, s.head, 1) {
			s.head = entry
		}
	}
}

// supersedes reports whether the head may move from head to candidate, whose discontinuity sequence
// must be greater by at least minDiscontinuities.
func supersedes(candidate, head *Entry, minDiscontinuities uint64) bool {
	return candidate.MSN > head.MSN && candidate.Epoch.Compare(head.Epoch) >= 0 &&
		candidate.DiscontinuitySequence >= head.DiscontinuitySequence+minDiscontinuities
}
