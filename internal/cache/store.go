// Package cache holds a node's verified segments and decides which of them its playlists list.
// It does no I/O and reads no clock. Readers take no lock.
package cache

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/segrelay/segrelay/internal/priorityqueue"
	"github.com/segrelay/segrelay/internal/segment"
)

// MinListedSegments is the length of a playlist that restarts near the live edge.
const MinListedSegments = 6

// Limits bound a Store.
type Limits struct {
	// ListedSegments is the length of a full playlist.
	ListedSegments int
	// RetainedSegments is the number of segments per rendition, up to the head, that stay fetchable.
	RetainedSegments int
	// OmitsExpired removes expired entries from the playlists. It is set on edges.
	OmitsExpired bool
	// MaxBytes is the size of all frames above which unreserved segments are evicted. Zero means no bound.
	MaxBytes int64
}

// CountReservedSegments returns the number of segments per rendition that MaxBytes never evicts: a playlist,
// and one that has just left it or an end record. Package budget admits only streams for which they fit.
func CountReservedSegments(listedSegments int) int { return listedSegments + 1 }

// Store holds every stream of one node.
type Store struct {
	limits   Limits
	streams  atomic.Pointer[map[string]*Stream]
	changed  Notifier
	advanced Notifier

	byteCount   atomic.Int64
	storedCount atomic.Uint64

	mu sync.Mutex // serializes all writers of the store and its renditions
	// fences is keyed by stream, and guarded by mu.
	fences map[string]expiringFence
	// evictable holds the renditions that have unreserved segments, the largest first. mu guards it and evictedStreams.
	evictable      *priorityqueue.Queue[*Rendition, int64]
	evictedStreams map[string]struct{}
}

// Stream is an immutable set of renditions. The store replaces it when a rendition is added or removed.
type Stream struct {
	Name string
	// Renditions must not be modified.
	Renditions map[string]*Rendition
}

// NewStore returns an empty store.
func NewStore(limits Limits) *Store {
	store := &Store{
		limits: limits, fences: map[string]expiringFence{}, evictedStreams: map[string]struct{}{},
		evictable: priorityqueue.New[*Rendition](func(a, b int64) int { return cmp.Compare(b, a) }),
	}
	store.streams.Store(&map[string]*Stream{})
	return store
}

// Limits returns the store's bounds.
func (s *Store) Limits() Limits { return s.limits }

// Streams returns a snapshot that must not be modified.
func (s *Store) Streams() map[string]*Stream { return *s.streams.Load() }

// Stream returns the named stream, or nil.
func (s *Store) Stream(name string) *Stream { return s.Streams()[name] }

// Rendition returns the named rendition, or nil.
func (s *Store) Rendition(stream, rendition string) *Rendition {
	if found := s.Stream(stream); found != nil {
		return found.Renditions[rendition]
	}
	return nil
}

// Changed returns a channel that closes when a rendition is added, first listed, ended, restarted or removed, and on Notify.
func (s *Store) Changed() <-chan struct{} { return s.changed.Changed() }

// Advanced returns a channel that closes on any change to any rendition.
func (s *Store) Advanced() <-chan struct{} { return s.advanced.Changed() }

// Notify wakes every waiter. A Source calls it when an answer of its methods has changed.
func (s *Store) Notify() {
	s.changed.Notify()
	for _, stream := range s.Streams() {
		for _, rendition := range stream.Renditions {
			rendition.notifyWaiters()
		}
	}
}

// ByteCount returns the size of all held frames.
func (s *Store) ByteCount() int64 { return s.byteCount.Load() }

// StoredCount returns the number of segments that Insert has accepted.
func (s *Store) StoredCount() uint64 { return s.storedCount.Load() }

// Insert stores a segment and reports whether it was new and inside the retained range.
//
// The first segment of a rendition becomes its head. After that the head advances only through
// contiguous records, or by SkipTo. Of two records with one MSN, the higher epoch wins unless the head
// has passed that MSN. The other stays fetchable by file name.
func (s *Store) Insert(inserted *segment.Segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	rendition := s.Rendition(inserted.Stream, inserted.Rendition)
	isNewRendition := rendition == nil
	if isNewRendition {
		rendition = newRendition(s, inserted)
	}
	if s.isFenced(&inserted.Record, 0) || !rendition.insert(inserted) {
		return false
	}
	s.storedCount.Add(1)
	if isNewRendition {
		s.replaceRendition(inserted.Stream, inserted.Rendition, rendition)
	}
	s.enforceByteLimit()
	return true
}

// RemoveRendition forgets a rendition, and its stream if that was the last one.
func (s *Store) RemoveRendition(stream, name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if rendition := s.Rendition(stream, name); rendition != nil {
		s.replaceRendition(stream, name, nil)
		rendition.isRemoved = true
		s.evictable.Remove(rendition)
		s.byteCount.Add(-rendition.byteCount)
		rendition.notifyWaiters()
	}
}

// RemoveStream forgets a stream.
func (s *Store) RemoveStream(name string) {
	if stream := s.Stream(name); stream != nil {
		for rendition := range stream.Renditions {
			s.RemoveRendition(name, rendition)
		}
	}
}

// replaceRendition publishes a new stream table in which name maps to rendition, or to nothing if
// rendition is nil. The caller holds s.mu.
func (s *Store) replaceRendition(streamName, name string, rendition *Rendition) {
	streams := maps.Clone(s.Streams())
	stream := &Stream{Name: streamName, Renditions: map[string]*Rendition{name: rendition}}
	if previous := streams[streamName]; previous != nil {
		maps.Copy(stream.Renditions, previous.Renditions)
		stream.Renditions[name] = rendition
	}
	if rendition == nil {
		delete(stream.Renditions, name)
	}
	streams[streamName] = stream
	if len(stream.Renditions) == 0 {
		delete(streams, streamName)
		delete(s.evictedStreams, streamName)
	}
	s.streams.Store(&streams)
	s.changed.Notify()
	s.advanced.Notify()
}

// enforceByteLimit evicts the oldest segment of the largest rendition that has unreserved ones, until the
// store fits. The caller holds s.mu.
func (s *Store) enforceByteLimit() {
	for s.limits.MaxBytes > 0 && s.ByteCount() > s.limits.MaxBytes {
		largest, _, exists := s.evictable.Peek()
		if !exists {
			return
		}
		largest.evictOldest()
		s.evictedStreams[largest.Head().Stream] = struct{}{}
	}
}

// rankForEviction follows every change of rendition's size or entries. The caller holds s.mu.
func (s *Store) rankForEviction(rendition *Rendition) {
	if rendition.countRetained() > CountReservedSegments(s.limits.ListedSegments) && !rendition.isRemoved {
		s.evictable.Set(rendition, rendition.byteCount)
	} else {
		s.evictable.Remove(rendition)
	}
}

// TakeEvictedStreams returns the streams that have lost a segment to Limits.MaxBytes since the last call.
func (s *Store) TakeEvictedStreams() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer clear(s.evictedStreams)
	return slices.Collect(maps.Keys(s.evictedStreams))
}
