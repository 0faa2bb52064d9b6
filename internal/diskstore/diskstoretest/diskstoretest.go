// Package diskstoretest reads and changes the directory of a diskstore.Store from outside its process.
package diskstoretest

import (
	"log/slog"
	"os"
	"testing"

	"github.com/segrelay/segrelay/internal/diskstore"
	"github.com/segrelay/segrelay/internal/segment"
)

// ListSegments returns what a restart would load from directory, whose process may be running. It returns an error
// if a file vanishes meanwhile.
func ListSegments(t testing.TB, directory string) ([]*segment.Segment, error) {
	copied := t.TempDir()
	defer os.RemoveAll(copied)
	if err := os.CopyFS(copied, os.DirFS(directory)); err != nil {
		return nil, err
	}
	return RemoveSegments(t, copied, func(*segment.Segment) bool { return true }), nil
}

// RemoveSegments erases and returns the segments for which isRemoved is true. The process of directory has stopped.
func RemoveSegments(t testing.TB, directory string, isRemoved func(*segment.Segment) bool) (removed []*segment.Segment) {
	t.Helper()
	store, err := diskstore.Open(diskstore.Options{Directory: directory, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	store.LoadSegments(t.Context(), func(loaded *segment.Segment) {
		if isRemoved(loaded) {
			store.Remove(loaded)
			removed = append(removed, loaded)
		}
	})
	return removed
}
