package diskstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/appendlog"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	// maxBatchBytes bounds the time for which a backlog delays a new segment.
	maxBatchBytes = 8 << 20
	retryDelay    = 250 * time.Millisecond
	// auditInterval is the period at which files that were deleted or truncated by someone else are noticed.
	auditInterval = time.Second
	// reclaimDelay lets adjacent removals share a system call, after the commit of the segments that caused them.
	reclaimDelay = 200 * time.Millisecond
)

// batch is one pass of the writer.
type batch struct {
	members []*member
	// records holds the frames of members, unless isLoadedSync is true.
	records []appendlog.Record
	// isLoadedSync is true if members are in the log already.
	isLoadedSync bool
	// state is nil if it is durable.
	state        any
	stateVersion uint64
}

// batchResult is what the disk has done with a batch.
type batchResult struct {
	// locations belongs to a prefix of batch.records.
	locations            []appendlog.Location
	logError, stateError error
}

func (s *Store) runWriter(ctx context.Context) {
	audit := time.NewTicker(auditInterval)
	defer audit.Stop()
	for {
		select {
		case <-ctx.Done():
			_ = s.writeNextBatch() // It logs its error.
			return
		case <-s.writeDue:
		case <-audit.C:
			s.auditFiles()
		}
		if s.writeNextBatch() != nil {
			select {
			case <-ctx.Done():
			case <-time.After(retryDelay):
			}
		}
	}
}

// runReclaimer frees the space of removed segments. No write waits for it.
func (s *Store) runReclaimer(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.reclaimDue:
		}
		select {
		case <-ctx.Done():
		case <-time.After(reclaimDelay):
			s.reclaim()
		}
	}
}

func (s *Store) reclaim() {
	s.deleteObsoleteFiles()
	s.log.Reclaim()
}

func (s *Store) writeNextBatch() error {
	next := s.takeBatch()
	return s.finishBatch(next, s.writeBatch(next))
}

// takeBatch returns the state if it is pending, and the oldest members that are not durable. It takes one from each
// rendition in turn, those with the shortest queues first, so that no backlog delays a rendition that keeps up.
func (s *Store) takeBatch() batch {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := batch{stateVersion: s.stateVersion}
	if s.durableStateVersion < s.stateVersion {
		next.state = s.state
	}
	if !s.isLoaded {
		return next
	}
	if s.needsLoadedSync {
		next.members, next.isLoadedSync = s.loaded, true
		return next
	}
	queues := slices.SortedFunc(maps.Values(s.queues), func(a, b []*member) int { return cmp.Compare(len(a), len(b)) })
	var byteCount int64
	for index := 0; len(queues) > 0; index++ {
		for _, queue := range queues {
			if byteCount >= maxBatchBytes {
				return next
			}
			taken := queue[index]
			// A power cut must not keep a segment and lose its predecessor.
			next.records = append(next.records, appendlog.Record{Payload: taken.segment.Frame(), IsDependent: index > 0})
			next.members, byteCount = append(next.members, taken), byteCount+max(taken.segment.FrameSize(), appendlog.BlockSize)
		}
		queues = slices.DeleteFunc(queues, func(queue []*member) bool { return len(queue) == index+1 })
	}
	return next
}

func (s *Store) writeBatch(next batch) (result batchResult) {
	var directoryError error
	if len(next.members) > 0 || next.state != nil {
		directoryError = s.createDirectory()
	}
	var group sync.WaitGroup
	if next.state != nil {
		group.Go(func() { result.stateError = cmp.Or(directoryError, s.writeState(next.state)) })
	}
	switch {
	case next.isLoadedSync:
		result.logError = cmp.Or(directoryError, s.log.SyncLoaded())
	case directoryError != nil:
		result.logError = directoryError
	case len(next.records) > 0:
		result.locations, result.logError = s.log.Commit(next.records)
	}
	group.Wait()
	return result
}

// finishBatch records the result of a batch, reports it, and returns its first error.
func (s *Store) finishBatch(written batch, result batchResult) error {
	err := cmp.Or(result.logError, result.stateError)
	s.mu.Lock()
	var durable []*segment.Segment
	if written.isLoadedSync {
		durable = s.finishLoadedSync(result.logError)
	} else {
		durable = s.finishCommit(written.members, result.locations)
	}
	if result.stateError == nil {
		s.durableStateVersion = written.stateVersion
	}
	previousError := s.writeError
	s.writeError, s.busySince = err, time.Time{}
	if s.durableStateVersion < s.stateVersion || s.needsLoadedSync || s.isLoaded && len(s.queues) > 0 {
		s.wakeWriter()
	}
	s.mu.Unlock()

	if s.changed.Notify(); len(durable) > 0 {
		s.options.OnChange(durable)
	}
	if err != nil && previousError == nil {
		s.options.Logger.Error("disk writes are failing; segments stay in memory and are not saved", "error", err)
	} else if err == nil && previousError != nil {
		s.options.Logger.Info("disk writes succeed again", "directory", s.directory)
	}
	return err
}

// finishLoadedSync returns the segments that have become durable. The caller holds s.mu.
func (s *Store) finishLoadedSync(syncError error) (durable []*segment.Segment) {
	for _, loaded := range s.loaded {
		switch {
		case loaded.isRemoved:
		case syncError != nil || len(loaded.locations) > 1 || loaded.fileName != "" || loaded.locations[0].IsLost():
			s.enqueue(loaded) // Its copies stay until the new one is durable.
		default:
			loaded.isDurable, durable = true, append(durable, loaded.segment)
		}
	}
	s.loaded, s.needsLoadedSync = nil, false
	wakeup.Send(s.reclaimDue) // The log has released what was damaged.
	return durable
}

// finishCommit returns the segments that have become durable. locations belongs to a prefix of members. The caller holds s.mu.
func (s *Store) finishCommit(members []*member, locations []appendlog.Location) (durable []*segment.Segment) {
	if len(members) > 0 {
		s.writeLatency = time.Since(slices.MinFunc(members, func(a, b *member) int { return a.queuedAt.Compare(b.queuedAt) }).queuedAt)
	}
	for index, location := range locations {
		written := members[index]
		s.releaseCopies(written)
		if written.locations = []appendlog.Location{location}; written.isRemoved {
			s.releaseCopies(written)
			continue
		}
		s.dequeue(written)
		written.isDurable, durable = true, append(durable, written.segment)
	}
	return durable
}

// createDirectory creates the format's directory if it is absent, and makes its path durable.
func (s *Store) createDirectory() error {
	if _, err := os.Stat(s.directory); err == nil && s.isPathDurable {
		return nil
	}
	s.isPathDurable = false
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	// Open may have created both the store's directory and its parent, the node's data directory.
	parent := filepath.Dir(s.options.Directory)
	for _, path := range []string{s.options.Directory, parent, filepath.Dir(parent)} {
		if err := s.syncPath(path); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	s.isPathDurable = true
	return nil
}

// writeState replaces the state file atomically.
func (s *Store) writeState(value any) error {
	encoded, err := EncodeChecksummed(value)
	if err != nil {
		panic(fmt.Sprintf("diskstore: encode state of type %T: %v", value, err))
	}
	path := filepath.Join(s.directory, stateFileName)
	created, err := os.OpenFile(path+temporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = created.Write(encoded); err == nil {
		err = s.options.SyncFile(created)
	}
	if err = cmp.Or(err, created.Close()); err == nil {
		err = os.Rename(path+temporarySuffix, path)
	}
	if err != nil {
		os.Remove(path + temporarySuffix)
		return err
	}
	return s.syncPath(s.directory)
}

func (s *Store) syncPath(path string) error {
	opened, err := os.Open(path)
	if err != nil {
		return err
	}
	defer opened.Close()
	return s.options.SyncFile(opened)
}

// auditFiles schedules a new write of the segments in each log file that is missing or has the wrong size, so that
// IsDurable stays true to the disk when a volume is emptied or replaced under a running process.
func (s *Store) auditFiles() {
	s.mu.Lock()
	isLoaded := s.isLoaded
	s.mu.Unlock()
	if !isLoaded || !s.log.Audit() {
		return
	}
	var lost []*segment.Segment
	s.mu.Lock()
	for _, audited := range s.members {
		if audited.isDurable && audited.locations[0].IsLost() {
			s.enqueue(audited)
			lost = append(lost, audited.segment)
		}
	}
	if len(lost) > 0 && s.state != nil {
		s.stateVersion++
	}
	s.mu.Unlock()
	if len(lost) > 0 {
		s.options.Logger.Error("stored segments are missing or truncated; writing them again", "directory", s.directory, "segment_count", len(lost))
		s.options.OnChange(lost)
	}
}
