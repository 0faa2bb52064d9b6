package diskstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// maxReadAttempts bounds the delay that an unreadable file adds to a start.
const maxReadAttempts = 4

// LoadState decodes the saved state into value and reports whether there was an intact one.
func (s *Store) LoadState(value any) (isLoaded bool) {
	s.readFiles(context.Background(), []string{stateFileName}, func(_ string, content io.Reader) error {
		encoded, err := io.ReadAll(content)
		if err != nil {
			return err
		}
		if err := DecodeChecksummed(encoded, value); err != nil {
			s.options.Logger.Warn("ignoring a damaged state file", "directory", s.directory, "error", err)
			return nil
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.state, isLoaded = &encoded, true
		return nil
	})
	return isLoaded
}

// LoadSegments passes every intact segment to restore and deletes every damaged file. A loaded segment
// counts as durable only after a new fsync, because the previous process may have died before its own.
func (s *Store) LoadSegments(ctx context.Context, restore func(*segment.Segment)) {
	entries, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.options.Logger.Error("cannot list the stored segments", "directory", s.directory, "error", err)
	}
	var names []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), segmentSuffix) {
			names = append(names, entry.Name())
		} else if strings.HasSuffix(entry.Name(), segmentSuffix+temporarySuffix) {
			_ = os.Remove(filepath.Join(s.directory, entry.Name())) // It was never durable, and a later write truncates it.
		}
	}
	s.readFiles(ctx, names, func(name string, content io.Reader) error { return s.loadSegment(name, content, restore) })
	if ctx.Err() != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isLoaded = true
	s.wakeWriter()
}

// loadSegment adds the file called name to the set, or schedules its removal if content is damaged.
// It returns only the errors of reading content, which say nothing about it.
func (s *Store) loadSegment(name string, content io.Reader, restore func(*segment.Segment)) error {
	loaded, err := segment.Read(content)
	if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
		return err
	}
	if err == nil && formatFileName(loaded) != name {
		err = fmt.Errorf("the file holds the segment of %s", formatFileName(loaded))
	}
	s.mu.Lock()
	if err != nil {
		s.damagedCount++
		s.removals[name] = struct{}{}
	} else if s.files[loaded.Digest] == nil {
		s.addFile(&file{segment: loaded, name: name, mayExist: true, isWritten: true})
	}
	s.mu.Unlock()
	if err != nil {
		s.options.Logger.Warn("deleting a damaged segment file", "file", filepath.Join(s.directory, name), "error", err)
	} else {
		restore(loaded)
	}
	return nil
}

// readFiles passes each existing file of names to read, and retries those that cannot be opened or read.
func (s *Store) readFiles(ctx context.Context, names []string, read func(name string, content io.Reader) error) {
	for attempt := 1; attempt <= maxReadAttempts && len(names) > 0; attempt++ {
		if attempt > 1 {
			time.Sleep(retryDelay)
		}
		names = slices.DeleteFunc(names, func(name string) bool {
			if ctx.Err() != nil {
				return true
			}
			opened, err := s.options.openFile(filepath.Join(s.directory, name))
			if err == nil {
				err = read(name, opened)
				opened.Close()
			}
			isFinished := err == nil || errors.Is(err, fs.ErrNotExist)
			if !isFinished && attempt == maxReadAttempts {
				s.options.Logger.Error("cannot read a stored file; it stays on the disk", "error", err)
			}
			return isFinished
		})
	}
}
