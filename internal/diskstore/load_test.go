package diskstore

import (
	"io/fs"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/appendlog"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestReadErrorIsRetriedAndDeletesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		store, _ := openStore(t, directory, nil)
		store.SaveState("state")
		putDurably(t, store, sealSegment(t, 1))
		store.Close()
		writeSegmentFile(t, directory, sealSegment(t, 2))
		for _, failureCount := range []int{appendlog.MaxReadAttempts, 1} {
			readCounts := map[string]int{}
			readAt := func(file *os.File, buffer []byte, offset int64) (int, error) {
				if readCounts[file.Name()]++; readCounts[file.Name()] <= failureCount {
					return 0, &fs.PathError{Op: "read", Path: file.Name(), Err: unix.EIO}
				}
				return file.ReadAt(buffer, offset)
			}
			store, err := Open(Options{Directory: directory, Logger: slog.New(slog.DiscardHandler), readAt: readAt})
			if err != nil {
				t.Fatal(err)
			}
			hasState, segmentCount := store.LoadState(new(string)), 0
			store.LoadSegments(t.Context(), func(*segment.Segment) { segmentCount++ })
			expectedCount := map[bool]int{true: 2}[failureCount < appendlog.MaxReadAttempts]
			if hasState != (expectedCount > 0) || segmentCount != expectedCount || store.CountDamaged() != 0 {
				t.Errorf("%d read errors: loaded state %v and %d segments, expected %d; %d files count as damaged",
					failureCount, hasState, segmentCount, expectedCount, store.CountDamaged())
			}
			store.Close()
		}
	})
}
