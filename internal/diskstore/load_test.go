package diskstore

import (
	"io"
	"io/fs"
	"log/slog"
	"os"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestReadErrorIsRetriedAndDeletesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		store, _ := openStore(t, directory, nil)
		store.SaveState("state")
		putDurably(t, store, sealSegment(t, 1))
		store.Close()
		for _, failureCount := range []int{maxReadAttempts, 1} {
			openCounts := map[string]int{}
			store, err := Open(Options{Directory: directory, Logger: slog.New(slog.DiscardHandler), openFile: func(path string) (io.ReadCloser, error) {
				if openCounts[path]++; openCounts[path] <= failureCount {
					return io.NopCloser(iotest.ErrReader(&fs.PathError{Op: "read", Path: path, Err: unix.EIO})), nil
				}
				return os.Open(path)
			}})
			if err != nil {
				t.Fatal(err)
			}
			hasState, hasSegment := store.LoadState(new(string)), false
			store.LoadSegments(t.Context(), func(*segment.Segment) { hasSegment = true })
			if expected := failureCount < maxReadAttempts; hasState != expected || hasSegment != expected || store.CountDamaged() != 0 {
				t.Errorf("%d read errors: loaded state %v and segment %v, expected %v; %d files count as damaged",
					failureCount, hasState, hasSegment, expected, store.CountDamaged())
			}
			store.Close()
		}
	})
}
