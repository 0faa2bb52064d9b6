// Package diskstore keeps a set of segments and one small state value on disk. It is an origin's window
// and a publisher's spool. Callers declare what the set holds; a background writer makes the directory
// match and retries after errors, so a slow or full device never blocks them.
//
// The subdirectory "v1" holds "state.json" and an appendlog.Log with one frame per record. Both carry their digest,
// so torn or damaged content is detected when it is loaded. See segment_files.go for what earlier releases wrote.
package diskstore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/appendlog"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	formatDirectory = "v1"
	stateFileName   = "state.json"
	// temporarySuffix follows the name of a file that is renamed once it is fsynced.
	temporarySuffix = ".new"
)

// Options configure a Store.
type Options struct {
	// Directory is created if necessary. One process uses it at a time.
	Directory string
	Logger    *slog.Logger
	// OnChange, if set, is called after IsDurable has changed for some segments. No lock of the store is held.
	OnChange func([]*segment.Segment)
	// SyncFile replaces (*os.File).Sync, so that tests can simulate a slow or failing device.
	SyncFile func(*os.File) error
	// readAt is appendlog.Options.ReadAt, for every file that is loaded.
	readAt func(file *os.File, buffer []byte, offset int64) (int, error)
	// logFileSize is appendlog.Options.FileSize.
	logFileSize int64
}

// Store is safe for concurrent use.
type Store struct {
	options   Options
	directory string
	lock      *os.File
	log       *appendlog.Log
	// writeDue and reclaimDue have capacity 1.
	writeDue, reclaimDue chan struct{}
	stop                 context.CancelFunc
	workers              sync.WaitGroup
	changed              cache.Notifier
	// isPathDurable belongs to the writer goroutine.
	isPathDurable bool

	mu      sync.Mutex
	members map[segment.Digest]*member
	// queues holds the members that await a write, in MSN order.
	queues map[renditionKey][]*member
	// loaded holds the members that await only an fsync, while needsLoadedSync is true.
	loaded          []*member
	needsLoadedSync bool
	// obsoleteFiles holds the names of the segment files to delete.
	obsoleteFiles []string
	// state is the latest argument of SaveState or result of LoadState, durable or not.
	state any
	// stateVersion counts the changes of state, and durableStateVersion those that an fsync has covered.
	stateVersion, durableStateVersion uint64

	isLoaded bool
	// busySince is when the writer last finished a batch or became busy. It is zero while nothing is pending.
	busySince time.Time
	// writeLatency is the longest time from Put to the fsync among the members of the last batch that had any.
	writeLatency time.Duration
	writeError   error
	damagedCount int
}

type renditionKey struct{ stream, rendition string }

// member is a segment of the set. Store.mu guards its other fields.
type member struct {
	segment              *segment.Segment
	queuedAt             time.Time
	isDurable, isRemoved bool
	// locations and fileName are its copies on the disk. A durable member has exactly one, in the log.
	locations []appendlog.Location
	fileName  string
}

func (m *member) getRendition() renditionKey {
	return renditionKey{m.segment.Stream, m.segment.Rendition}
}

func (m *member) isPending() bool { return !m.isDurable && !m.isRemoved }

// LockDirectory creates directory if necessary, and keeps other processes from locking it until the result is closed.
func LockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := os.Open(directory)
	if err != nil {
		return nil, fmt.Errorf("open data directory: %w", err)
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("lock data directory %s, which only one process may use: %w", directory, err)
	}
	return lock, nil
}

// Open locks the directory and starts the background writer. It succeeds on a full device.
func Open(options Options) (*Store, error) {
	lock, err := LockDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	if options.SyncFile == nil {
		options.SyncFile = (*os.File).Sync
	}
	if options.readAt == nil {
		options.readAt = (*os.File).ReadAt
	}
	if options.OnChange == nil {
		options.OnChange = func([]*segment.Segment) {}
	}
	ctx, stop := context.WithCancel(context.Background())
	directory := filepath.Join(options.Directory, formatDirectory)
	store := &Store{
		options: options, directory: directory, lock: lock, stop: stop,
		writeDue: make(chan struct{}, 1), reclaimDue: make(chan struct{}, 1),
		members: map[segment.Digest]*member{}, queues: map[renditionKey][]*member{},
		log: appendlog.New(appendlog.Options{
			Directory: directory, Logger: options.Logger, FileSize: options.logFileSize, SyncFile: options.SyncFile, ReadAt: options.readAt,
		}),
	}
	store.workers.Go(func() { store.runWriter(ctx) })
	store.workers.Go(func() { store.runReclaimer(ctx) })
	return store, nil
}

// Close writes one last batch and releases the directory.
func (s *Store) Close() {
	s.stop()
	s.workers.Wait()
	s.reclaim()
	s.lock.Close()
}

// Put adds a segment to the set. Segments are written once LoadSegments has returned.
func (s *Store) Put(added *segment.Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.members[added.Digest] == nil {
		s.members[added.Digest] = &member{segment: added}
		s.enqueue(s.members[added.Digest])
	}
}

// enqueue schedules a write of queued, unless it has one. The caller holds s.mu.
func (s *Store) enqueue(queued *member) {
	queue := s.queues[queued.getRendition()]
	if slices.Contains(queue, queued) {
		return
	}
	index, _ := slices.BinarySearchFunc(queue, queued.segment.MSN, func(other *member, msn uint64) int { return cmp.Compare(other.segment.MSN, msn) })
	queued.queuedAt, queued.isDurable = time.Now(), false
	s.queues[queued.getRendition()] = slices.Insert(queue, index, queued)
	s.wakeWriter()
}

// dequeue reverts enqueue. The caller holds s.mu.
func (s *Store) dequeue(queued *member) {
	key := queued.getRendition()
	if s.queues[key] = slices.DeleteFunc(s.queues[key], func(other *member) bool { return other == queued }); len(s.queues[key]) == 0 {
		delete(s.queues, key)
	}
}

// Remove takes a segment out of the set. It is erased from the disk after reclaimDelay.
func (s *Store) Remove(removed *segment.Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found := s.members[removed.Digest]; found != nil {
		delete(s.members, removed.Digest)
		found.isRemoved = true
		s.dequeue(found)
		s.releaseCopies(found)
	}
}

// releaseCopies schedules the erasure of owner's copies. The caller holds s.mu.
func (s *Store) releaseCopies(owner *member) {
	for _, location := range owner.locations {
		s.log.Release(location)
		wakeup.Send(s.reclaimDue)
	}
	if owner.fileName != "" {
		s.obsoleteFiles = append(s.obsoleteFiles, owner.fileName)
		wakeup.Send(s.reclaimDue)
	}
	owner.locations, owner.fileName = nil, ""
}

// IsDurable reports whether the segment and the directory entry of its file have been fsynced.
func (s *Store) IsDurable(target *segment.Segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.members[target.Digest]
	return found != nil && found.isDurable
}

// SaveState replaces the state with the JSON encoding of value, which must be encodable and is not modified afterwards.
func (s *Store) SaveState(value any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state = value
	s.stateVersion++
	s.wakeWriter()
}

// WaitForSegment waits until target is durable, for at most timeout. It does not wait for a device that
// is failing, that has completed no batch for timeout already, or whose last batch had a segment that took longer than timeout.
func (s *Store) WaitForSegment(target *segment.Segment, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	s.waitUntil(ctx, timeout, func() bool {
		found := s.members[target.Digest]
		return found == nil || found.isDurable || s.writeLatency > timeout
	})
}

// Flush waits until the present segments are durable, however long a working device needs. It does not wait
// for a device that is failing, or that completes no batch within stallTimeout.
func (s *Store) Flush(ctx context.Context, stallTimeout time.Duration) {
	s.mu.Lock()
	pending := slices.Clone(s.loaded)
	for _, queue := range s.queues {
		pending = append(pending, queue...)
	}
	s.mu.Unlock()
	for {
		changed := s.changed.Changed()
		s.mu.Lock()
		pending = slices.DeleteFunc(pending, func(awaited *member) bool { return !awaited.isPending() })
		isFinished := len(pending) == 0 || s.writeError != nil
		s.mu.Unlock()
		if isFinished {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		case <-time.After(stallTimeout):
			return
		}
	}
}

// WaitForState waits until the present state or a later one is durable, which takes at most two batches.
// It does not wait for a device that is failing, or that completes no batch within stallTimeout.
func (s *Store) WaitForState(stallTimeout time.Duration) {
	s.mu.Lock()
	version := s.stateVersion
	s.mu.Unlock()
	s.waitUntil(context.Background(), stallTimeout, func() bool { return s.durableStateVersion >= version })
}

// waitUntil returns when isDone, which it calls with s.mu held, is true, or when the device fails or stalls.
func (s *Store) waitUntil(ctx context.Context, stallTimeout time.Duration, isDone func() bool) {
	for {
		changed := s.changed.Changed()
		s.mu.Lock()
		isFinished, remaining := isDone() || s.writeError != nil, stallTimeout-time.Since(s.busySince)
		s.mu.Unlock()
		if isFinished || remaining <= 0 {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		case <-time.After(remaining):
			return
		}
	}
}

// Err returns the error of the latest write, or nil if it succeeded.
func (s *Store) Err() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.writeError
}

// CountDamaged returns the number of records and files that LoadSegments could not verify.
func (s *Store) CountDamaged() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.damagedCount
}

// wakeWriter signals new work. The caller holds s.mu.
func (s *Store) wakeWriter() {
	if s.busySince.IsZero() {
		s.busySince = time.Now()
	}
	wakeup.Send(s.writeDue)
}
