package diskstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/segrelay/segrelay/internal/segment"
)

// Releases up to cf66230 wrote one file per frame. Such a file is a copy of its member like any other: it is deleted
// once the log holds the segment durably, so the migration may be interrupted anywhere.
const segmentSuffix = ".segment"

// loadSegmentFiles is LoadSegments for those files.
func (s *Store) loadSegmentFiles(ctx context.Context, restore func(*segment.Segment)) {
	entries, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.options.Logger.Error("cannot list the stored segments", "directory", s.directory, "error", err)
	}
	var names []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), segmentSuffix) {
			names = append(names, entry.Name())
		} else if strings.HasSuffix(entry.Name(), segmentSuffix+temporarySuffix) {
			s.markObsolete(entry.Name()) // It was never durable.
		}
	}
	s.readFiles(ctx, names, func(name string, content io.Reader) error {
		loaded, err := segment.Read(content)
		if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
			return err // It says nothing about the content.
		}
		if err == nil && formatFileName(loaded) != name {
			err = fmt.Errorf("it holds the segment of %s", formatFileName(loaded))
		}
		if err != nil {
			s.markObsolete(name)
			s.reportDamage(fmt.Errorf("read %s: %w", name, err))
			return nil
		}
		s.addLoaded(loaded, restore, func(owner *member) { owner.fileName = name })
		return nil
	})
}

func (s *Store) markObsolete(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.obsoleteFiles = append(s.obsoleteFiles, name)
}

func (s *Store) deleteObsoleteFiles() {
	s.mu.Lock()
	names := s.obsoleteFiles
	s.obsoleteFiles = nil
	s.mu.Unlock()
	for _, name := range names {
		if err := os.Remove(filepath.Join(s.directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.options.Logger.Warn("cannot delete a segment file", "error", err)
		}
	}
	if len(names) > 0 {
		_ = s.syncPath(s.directory) // A file that returns is loaded as a second copy, or removed again.
	}
}

// formatFileName returns the name of record's file.
func formatFileName(record *segment.Segment) string {
	return fmt.Sprintf("%.64s.%.64s.%d.%.32s%s", record.Stream, record.Rendition, record.MSN, record.Digest, segmentSuffix)
}
