package diskstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	// maxBatchSize bounds the files that are written in parallel and share one fsync of the directory.
	maxBatchSize = 64
	// maxNewFilesPerRendition keeps one rendition's backlog from filling a batch.
	maxNewFilesPerRendition = 8
	retryDelay              = 250 * time.Millisecond
	// auditInterval is the period at which files that were deleted or truncated by someone else are noticed.
	auditInterval = time.Second
	// maxAuditedFiles bounds the time by which one audit delays writes. A larger set takes several intervals.
	maxAuditedFiles = 1024
)

// batch is one pass of the writer.
type batch struct {
	removals     []string
	files        []batchFile // in MSN order
	state        *[]byte
	stateVersion uint64
}

// batchFile is a copy of a member, so that the writer needs no lock.
type batchFile struct {
	file
	// isDeferred is true if the batch writes an earlier segment of the rendition. The file then gets its name
	// only after that one is fsynced, so that a power cut cannot keep a segment and lose its predecessor.
	isDeferred bool
}

func (f batchFile) getRendition() [2]string { return [2]string{f.segment.Stream, f.segment.Rendition} }

func (s *Store) runWriter(ctx context.Context) {
	defer close(s.stopped)
	audit := time.NewTicker(auditInterval)
	defer audit.Stop()
	for {
		select {
		case <-ctx.Done():
			_ = s.writeBatch(s.takeBatch()) // writeBatch logs its error.
			return
		case <-s.wake:
		case <-audit.C:
			for s.auditFiles() { // One loss suggests more.
			}
		}
		if s.writeBatch(s.takeBatch()) != nil {
			select {
			case <-ctx.Done():
			case <-time.After(retryDelay):
			}
		}
	}
}

// takeBatch returns the pending removals and state, and the oldest files that are not durable.
func (s *Store) takeBatch() batch {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := batch{state: s.pendingState, stateVersion: s.stateVersion}
	if !s.isLoaded {
		return next
	}
	for name := range s.removals {
		next.removals = append(next.removals, name)
	}
	clear(s.removals)
	pending := slices.SortedFunc(maps.Values(s.pending), func(a, b *file) int { return cmp.Compare(a.segment.MSN, b.segment.MSN) })
	newFileCounts := map[[2]string]int{}
	for _, member := range pending {
		taken := batchFile{file: *member}
		newFileCount := newFileCounts[taken.getRendition()]
		if len(next.files) == maxBatchSize || newFileCount == maxNewFilesPerRendition {
			continue
		}
		if !member.isWritten {
			taken.isDeferred = newFileCount > 0
			newFileCounts[taken.getRendition()]++
		}
		member.mayExist, next.files = true, append(next.files, taken)
	}
	return next
}

// writeBatch deletes first, because that frees space on a full device.
func (s *Store) writeBatch(next batch) error {
	for _, name := range next.removals {
		if err := os.Remove(filepath.Join(s.directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.options.Logger.Warn("cannot delete a segment file", "error", err)
		}
	}
	fileErrors := make([]error, len(next.files))
	var stateError, directoryError error
	if len(next.files) > 0 || next.state != nil {
		directoryError = s.createDirectory()
		var group sync.WaitGroup
		for index, member := range next.files {
			group.Go(func() { fileErrors[index] = s.writeSegment(member) })
		}
		if next.state != nil {
			stateError = s.writeState(*next.state)
		}
		group.Wait()
		s.renameDeferred(next.files, fileErrors)
		directoryError = cmp.Or(directoryError, s.syncPath(s.directory))
	}
	for index := range fileErrors {
		fileErrors[index] = cmp.Or(fileErrors[index], directoryError)
	}
	return s.finishBatch(next, fileErrors, cmp.Or(stateError, directoryError))
}

// renameDeferred gives the deferred files their names in MSN order, which a journaling file system preserves.
// A file whose predecessor has an element in fileErrors is deleted and gets that error.
func (s *Store) renameDeferred(files []batchFile, fileErrors []error) {
	renditionErrors := map[[2]string]error{}
	for index, member := range files {
		if path := filepath.Join(s.directory, member.name); member.isDeferred {
			if fileErrors[index] = cmp.Or(renditionErrors[member.getRendition()], fileErrors[index]); fileErrors[index] == nil {
				fileErrors[index] = os.Rename(path+temporarySuffix, path)
			}
			if fileErrors[index] != nil {
				os.Remove(path + temporarySuffix)
			}
		}
		renditionErrors[member.getRendition()] = cmp.Or(renditionErrors[member.getRendition()], fileErrors[index])
	}
}

// finishBatch records the results of a batch, reports them, and returns the first error.
func (s *Store) finishBatch(written batch, fileErrors []error, stateError error) error {
	err := cmp.Or(cmp.Or(fileErrors...), stateError)
	s.mu.Lock()
	if len(written.files) > 0 {
		s.writeLatency = time.Since(slices.MinFunc(written.files, func(a, b batchFile) int { return a.queuedAt.Compare(b.queuedAt) }).queuedAt)
	}
	for index, result := range written.files {
		if member := s.files[result.segment.Digest]; member != nil {
			if member.isWritten = fileErrors[index] == nil; member.isWritten {
				delete(s.pending, result.segment.Digest)
			}
		}
	}
	if stateError == nil {
		s.durableStateVersion = written.stateVersion
		if s.pendingState == written.state {
			s.pendingState = nil
		}
	}
	previousError := s.writeError
	s.writeError, s.busySince = err, time.Time{}
	if s.pendingState != nil || s.isLoaded && len(s.pending) > 0 {
		s.wakeWriter()
	}
	s.mu.Unlock()

	s.changed.Notify()
	for index, result := range written.files {
		if fileErrors[index] == nil {
			s.options.OnChange(result.segment)
		}
	}
	if err != nil && previousError == nil {
		s.options.Logger.Error("disk writes are failing; segments stay in memory and are not saved", "error", err)
	} else if err == nil && previousError != nil {
		s.options.Logger.Info("disk writes succeed again", "directory", s.directory)
	}
	return err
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

func (s *Store) writeSegment(member batchFile) error {
	path := filepath.Join(s.directory, member.name)
	if member.isWritten {
		return s.syncPath(path)
	}
	if member.isDeferred {
		path += temporarySuffix
	}
	return s.writeFile(path, member.segment)
}

func (s *Store) writeState(encoded []byte) error {
	path := filepath.Join(s.directory, stateFileName)
	if err := s.writeFile(path+temporarySuffix, bytes.NewReader(encoded)); err != nil {
		return err
	}
	return os.Rename(path+temporarySuffix, path)
}

// writeFile deletes the file after an error. A failed fsync may have discarded the dirty pages, so a
// retry must write them again.
func (s *Store) writeFile(path string, content io.WriterTo) error {
	created, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = content.WriteTo(created); err == nil {
		err = s.options.SyncFile(created)
	}
	if err = cmp.Or(err, created.Close()); err != nil {
		os.Remove(path)
	}
	return err
}

func (s *Store) syncPath(path string) error {
	opened, err := os.Open(path)
	if err != nil {
		return err
	}
	defer opened.Close()
	return s.options.SyncFile(opened)
}

// auditFiles schedules a new write of each durable file that is missing or has the wrong size, so that
// IsDurable stays true to the disk when a volume is emptied or replaced under a running process.
// It reports whether it found one.
func (s *Store) auditFiles() bool {
	s.mu.Lock()
	if len(s.auditQueue) == 0 {
		s.auditQueue = slices.Collect(maps.Keys(s.files))
	}
	var durable []*file
	for ; len(s.auditQueue) > 0 && len(durable) < maxAuditedFiles; s.auditQueue = s.auditQueue[1:] {
		if member := s.files[s.auditQueue[0]]; member != nil && s.pending[s.auditQueue[0]] == nil {
			durable = append(durable, member)
		}
	}
	s.mu.Unlock()
	lost := slices.DeleteFunc(durable, func(member *file) bool {
		info, err := os.Stat(filepath.Join(s.directory, member.name))
		return err == nil && info.Size() == member.segment.FrameSize()
	})
	if len(lost) == 0 {
		return false
	}
	s.options.Logger.Error("stored segments are missing or truncated; writing them again", "directory", s.directory, "file_count", len(lost))
	s.mu.Lock()
	for _, member := range lost {
		if s.files[member.segment.Digest] == member {
			member.isWritten = false
			s.addFile(member)
		}
	}
	s.pendingState = s.state
	s.wakeWriter()
	s.mu.Unlock()
	for _, member := range lost {
		s.options.OnChange(member.segment)
	}
	return true
}
