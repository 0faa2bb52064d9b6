// Package diskstore keeps a set of segments and one small state value on disk. It is an origin's window
// and a publisher's spool. Callers declare what the set holds; a background writer makes the directory
// match and retries after errors, so a slow or full device never blocks them.
//
// Format 1 is the subdirectory "v1" with one frame per file and "state.json". Both carry their digest,
// so a torn or damaged file is detected when it is loaded.
package diskstore

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	formatDirectory = "v1"
	stateFileName   = "state.json"
	segmentSuffix   = ".segment"
	// temporarySuffix follows the name of a file that is renamed once it is fsynced.
	temporarySuffix = ".new"
)

// Options configure a Store.
type Options struct {
	// Directory is created if necessary. One process uses it at a time.
	Directory string
	Logger    *slog.Logger
	// OnChange, if set, is called after IsDurable has changed for a segment. No lock of the store is held.
	OnChange func(*segment.Segment)
	// SyncFile replaces (*os.File).Sync, so that tests can simulate a slow or failing device.
	SyncFile func(*os.File) error
	// openFile replaces os.Open for loading, so that tests can simulate read errors.
	openFile func(path string) (io.ReadCloser, error)
}

// Store is safe for concurrent use.
type Store struct {
	options   Options
	directory string
	lock      *os.File
	wake      chan struct{}
	stop      context.CancelFunc
	stopped   chan struct{}
	changed   cache.Notifier
	// isPathDurable and auditQueue belong to the writer goroutine.
	isPathDurable bool
	auditQueue    []segment.Digest

	mu    sync.Mutex
	files map[segment.Digest]*file
	// pending holds the members of files that are not durable.
	pending  map[segment.Digest]*file
	removals map[string]struct{} // file names
	// pendingState is the encoded state until it is durable. state is the latest, durable or not.
	state, pendingState *[]byte
	// stateVersion counts the calls of SaveState, and durableStateVersion those that an fsync has covered.
	stateVersion, durableStateVersion uint64

	isLoaded bool
	// busySince is when the writer last finished a batch or became busy. It is zero while nothing is pending.
	busySince time.Time
	// writeLatency is the longest time from Put to the fsync among the files of the last batch that had any.
	writeLatency time.Duration
	writeError   error
	damagedCount int
}

// file is a member of the set. Store.mu guards its flags.
type file struct {
	segment   *segment.Segment
	name      string
	queuedAt  time.Time
	mayExist  bool // a write has begun
	isWritten bool // the content is in the file, but perhaps only in the page cache
}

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
	if options.openFile == nil {
		options.openFile = func(path string) (io.ReadCloser, error) { return os.Open(path) }
	}
	if options.OnChange == nil {
		options.OnChange = func(*segment.Segment) {}
	}
	ctx, stop := context.WithCancel(context.Background())
	store := &Store{
		options:   options,
		directory: filepath.Join(options.Directory, formatDirectory),
		lock:      lock,
		wake:      make(chan struct{}, 1),
		stop:      stop,
		stopped:   make(chan struct{}),
		files:     map[segment.Digest]*file{},
		pending:   map[segment.Digest]*file{},
		removals:  map[string]struct{}{},
	}
	go store.runWriter(ctx)
	return store, nil
}

// Close writes one last batch and releases the directory.
func (s *Store) Close() {
	s.stop()
	<-s.stopped
	s.lock.Close()
}

// Put adds a segment to the set. Segments are written once LoadSegments has returned.
func (s *Store) Put(added *segment.Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files[added.Digest] == nil {
		name := formatFileName(added)
		_, mayExist := s.removals[name]
		s.addFile(&file{segment: added, name: name, mayExist: mayExist})
		delete(s.removals, name)
		s.wakeWriter()
	}
}

// addFile adds a member that is not durable. The caller holds s.mu.
func (s *Store) addFile(added *file) {
	added.queuedAt = time.Now()
	s.files[added.segment.Digest], s.pending[added.segment.Digest] = added, added
}

// Remove takes a segment out of the set. Its file is deleted with the next write, or within auditInterval.
func (s *Store) Remove(removed *segment.Segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if member := s.files[removed.Digest]; member != nil {
		delete(s.files, removed.Digest)
		delete(s.pending, removed.Digest)
		if member.mayExist { // This bounds the removals while the device hangs.
			s.removals[member.name] = struct{}{}
		}
	}
}

// IsDurable reports whether the segment's file and directory entry have been fsynced.
func (s *Store) IsDurable(target *segment.Segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files[target.Digest] != nil && s.pending[target.Digest] == nil
}

// SaveState replaces the state with the JSON encoding of value, which must be encodable.
func (s *Store) SaveState(value any) {
	encoded, err := EncodeChecksummed(value)
	if err != nil {
		panic(fmt.Sprintf("diskstore: encode state of type %T: %v", value, err))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state, s.pendingState = &encoded, &encoded
	s.stateVersion++
	s.wakeWriter()
}

// WaitForSegment waits until target is durable, for at most timeout. It does not wait for a device that
// is failing, that has completed no batch for timeout already, or whose last batch had a file that took longer than timeout.
func (s *Store) WaitForSegment(target *segment.Segment, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	s.waitUntil(ctx, timeout, func() bool { return s.pending[target.Digest] == nil || s.writeLatency > timeout })
}

// Flush waits until the present segments are durable, however long a working device needs. It does not wait
// for a device that is failing, or that completes no batch within stallTimeout.
func (s *Store) Flush(ctx context.Context, stallTimeout time.Duration) {
	s.mu.Lock()
	pending := slices.Collect(maps.Values(s.pending))
	s.mu.Unlock()
	for {
		changed := s.changed.Changed()
		s.mu.Lock()
		pending = slices.DeleteFunc(pending, func(member *file) bool { return s.pending[member.segment.Digest] != member })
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

// CountDamaged returns the number of files that LoadSegments could not verify.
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
	wakeup.Send(s.wake)
}

// formatFileName shortens the names so that the result fits the 255 bytes of common file systems. The
// digest makes it unique.
func formatFileName(record *segment.Segment) string {
	return fmt.Sprintf("%.64s.%.64s.%d.%.32s%s", record.Stream, record.Rendition, record.MSN, record.Digest, segmentSuffix)
}
