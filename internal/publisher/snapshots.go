package publisher

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/atomicfile"
	"github.com/segrelay/segrelay/internal/diskstore"
	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

const (
	snapshotSuffix = ".v1.json"
	// maxSnapshotCount bounds the snapshot files. The least recently written are deleted at start.
	maxSnapshotCount = 4 * maxStreamCount
	// maxSnapshotWriteCount bounds the threads and the share of the disk that snapshots take from the spool. A stream
	// that waits for its turn then writes only its newest one.
	maxSnapshotWriteCount = 8
)

// snapshot is the content of a stream's file. The JSON object has the fields of both parts.
type snapshot struct {
	uploadSnapshot
	timelineSnapshot
}

type (
	uploadSnapshot   = hlspush.Snapshot
	timelineSnapshot = sequencer.Snapshot
)

// snapshotStore keeps one file per stream with what its encoder sends only once.
// The files hold keys, so only their owner may read them.
type snapshotStore struct {
	directory string
	// startedAt is the start of this process.
	startedAt time.Time
	// crashedStreams holds the streams that the previous process did not stop. It is constant once streams are loaded.
	crashedStreams map[string]bool
}

func (s snapshotStore) getPath(stream string) string {
	return filepath.Join(s.directory, stream+snapshotSuffix)
}

// prepare creates the directory, applies maxSnapshotCount, and returns the
// streams whose EXT-X-ENDLIST is still withheld. Others resume at their next upload.
func (s snapshotStore) prepare(now time.Time) ([]string, error) {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	entries, err := os.ReadDir(s.directory)
	if err != nil {
		return nil, fmt.Errorf("read the data directory: %w", err)
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	var endingStreams []string
	for index, info := range files {
		name, isSnapshot := strings.CutSuffix(info.Name(), snapshotSuffix)
		switch {
		case !isSnapshot || segment.ValidateName(name) != nil:
		case index >= maxSnapshotCount:
			if err := os.Remove(s.getPath(name)); err != nil {
				return nil, fmt.Errorf("delete an old snapshot: %w", err)
			}
		default:
			if timeline, _, err := s.load(name, now); err == nil && !timeline.GetEndTime().IsZero() {
				endingStreams = append(endingStreams, name)
			}
		}
	}
	return endingStreams, nil
}

// load returns the sequencer and the HLS push adapter of stream. Both are new if it has no snapshot, and after an error.
func (s snapshotStore) load(stream string, now time.Time) (*sequencer.Sequencer, *hlspush.Adapter, error) {
	var saved snapshot
	content, err := os.ReadFile(s.getPath(stream))
	if err == nil {
		err = diskstore.DecodeChecksummed(content, &saved)
	}
	timeline := sequencer.New(stream, saved.timelineSnapshot, now)
	var uploads *hlspush.Adapter
	if err == nil {
		uploads, err = hlspush.Restore(stream, timeline, saved.uploadSnapshot, s.startedAt, now)
	}
	switch {
	case err == nil:
		if s.crashedStreams[stream] {
			uploads.ObserveCrash()
		}
		return timeline, uploads, nil
	case errors.Is(err, fs.ErrNotExist):
		return timeline, hlspush.New(timeline), nil
	}
	return timeline, hlspush.New(timeline),
		fmt.Errorf("load %s: %w; the encoder must resend its multivariant playlist, initialization sections and keys", s.getPath(stream), err)
}

func (s snapshotStore) save(stream string, saved snapshot) error {
	content, err := diskstore.EncodeChecksummed(saved)
	if err == nil {
		err = atomicfile.WriteFile(s.getPath(stream), content, 0o600)
	}
	if err != nil {
		return fmt.Errorf("save %s: %w", s.getPath(stream), err)
	}
	return nil
}
