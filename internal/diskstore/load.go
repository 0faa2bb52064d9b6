package diskstore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/appendlog"
	"github.com/segrelay/segrelay/internal/segment"
)

// LoadState decodes the saved state into value and reports whether there was an intact one.
func (s *Store) LoadState(value any) (isLoaded bool) {
	s.readFiles(context.Background(), []string{stateFileName}, func(_ string, content io.Reader) error {
		encoded, err := io.ReadAll(content)
		if err != nil {
			return err
		}
		var state json.RawMessage
		if err := errors.Join(DecodeChecksummed(encoded, &state), DecodeChecksummed(encoded, value)); err != nil {
			s.options.Logger.Warn("ignoring a damaged state file", "directory", s.directory, "error", err)
			return nil
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.state, isLoaded = state, true
		return nil
	})
	return isLoaded
}

// LoadSegments passes every intact segment to restore and erases what is damaged. A loaded segment counts as
// durable only after a new fsync, because the previous process may have died before its own. It is called once.
func (s *Store) LoadSegments(ctx context.Context, restore func(*segment.Segment)) {
	damagedCount := s.log.Load(ctx, func(location appendlog.Location, frame []byte) {
		loaded, err := segment.Read(bytes.NewReader(frame))
		if err != nil {
			s.log.Release(location)
			s.reportDamage(err)
			return
		}
		s.addLoaded(loaded, restore, func(owner *member) { owner.locations = append(owner.locations, location) })
	})
	s.loadSegmentFiles(ctx, restore)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.damagedCount += damagedCount; ctx.Err() == nil {
		s.isLoaded, s.needsLoadedSync = true, true
		s.wakeWriter()
	}
}

// addLoaded calls addCopy with the member of loaded, and restore if that is new. An interrupted process may have left several copies.
func (s *Store) addLoaded(loaded *segment.Segment, restore func(*segment.Segment), addCopy func(*member)) {
	s.mu.Lock()
	owner, isKnown := s.members[loaded.Digest]
	if !isKnown {
		owner = &member{segment: loaded}
		s.members[loaded.Digest], s.loaded = owner, append(s.loaded, owner)
	}
	addCopy(owner)
	s.mu.Unlock()
	if !isKnown {
		restore(loaded)
	}
}

func (s *Store) reportDamage(err error) {
	s.mu.Lock()
	s.damagedCount++
	s.mu.Unlock()
	s.options.Logger.Warn("deleting a damaged segment", "directory", s.directory, "error", err)
}

// readFiles passes each existing file of names to read, and retries those that cannot be opened or read.
func (s *Store) readFiles(ctx context.Context, names []string, read func(name string, content io.Reader) error) {
	for attempt := 1; attempt <= appendlog.MaxReadAttempts && len(names) > 0; attempt++ {
		if attempt > 1 {
			time.Sleep(appendlog.ReadRetryDelay)
		}
		names = slices.DeleteFunc(names, func(name string) bool {
			if ctx.Err() != nil {
				return true
			}
			opened, err := os.Open(filepath.Join(s.directory, name))
			if err == nil {
				err = read(name, io.NewSectionReader(fileReader{opened, s.options.readAt}, 0, math.MaxInt64))
				opened.Close()
			}
			isFinished := err == nil || errors.Is(err, fs.ErrNotExist)
			if !isFinished && attempt == appendlog.MaxReadAttempts {
				s.options.Logger.Error("cannot read a stored file; it stays on the disk", "error", err)
			}
			return isFinished
		})
	}
}

// fileReader reads file through Options.readAt.
type fileReader struct {
	file   *os.File
	readAt func(file *os.File, buffer []byte, offset int64) (int, error)
}

func (r fileReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return r.readAt(r.file, buffer, offset)
}
