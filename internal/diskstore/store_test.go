package diskstore

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/segment"
)

const testTimeout = 20 * time.Second

func openStore(t *testing.T, directory string, syncFile func(*os.File) error) (store *Store, loadedMSNs []uint64) {
	t.Helper()
	store, err := Open(Options{Directory: directory, Logger: slog.New(slog.DiscardHandler), SyncFile: syncFile})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	store.LoadSegments(t.Context(), func(loaded *segment.Segment) { loadedMSNs = append(loadedMSNs, loaded.MSN) })
	return store, loadedMSNs
}

func sealSegment(t *testing.T, msn uint64) *segment.Segment {
	t.Helper()
	longestName := strings.Repeat("n", 128)
	sealed, err := segment.Seal(segment.Record{Stream: longestName, Rendition: longestName, MSN: msn, Kind: segment.KindMedia}, []byte("body"))
	if err != nil {
		t.Fatal(err)
	}
	return sealed
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isDone(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func putDurably(t *testing.T, store *Store, added *segment.Segment) {
	t.Helper()
	store.Put(added)
	waitUntil(t, "the segment is durable", func() bool { return store.IsDurable(added) })
}

func TestReopenLoadsIntactSegmentsAndState(t *testing.T) {
	directory := t.TempDir()
	store, _ := openStore(t, directory, nil)
	for msn := range uint64(5) {
		putDurably(t, store, sealSegment(t, msn))
	}
	store.Remove(sealSegment(t, 0))
	store.SaveState("state")
	store.Close()
	getPath := func(msn uint64) string {
		return filepath.Join(directory, formatDirectory, formatFileName(sealSegment(t, msn)))
	}
	if err := errors.Join(os.Truncate(getPath(1), 50), os.Rename(getPath(2), getPath(9))); err != nil {
		t.Fatal(err)
	}

	store, actual := openStore(t, directory, nil)
	if expected := []uint64{3, 4}; !slices.Equal(actual, expected) || store.CountDamaged() != 2 {
		t.Errorf("loaded %v and found %d damaged files, expected %v and 2", actual, store.CountDamaged(), expected)
	}
	if state := ""; !store.LoadState(&state) || state != "state" {
		t.Errorf("loaded state %q", state)
	}
	store.Close()
	if paths, _ := filepath.Glob(filepath.Join(directory, formatDirectory, "*"+segmentSuffix)); len(paths) != 2 {
		t.Errorf("expected the damaged files to be deleted, found %v", paths)
	}
}

func TestStateWithAChangedDigitIsIgnored(t *testing.T) {
	directory := t.TempDir()
	store, _ := openStore(t, directory, nil)
	store.SaveState(map[string]int{"floor": 1000})
	store.Close()
	path := filepath.Join(directory, formatDirectory, stateFileName)
	intact, err := os.ReadFile(path)
	if err = errors.Join(err, os.WriteFile(path, []byte(strings.Replace(string(intact), ":1000", ":9000", 1)), 0o600)); err != nil {
		t.Fatal(err)
	}
	var actual map[string]int
	if store, _ = openStore(t, directory, nil); store.LoadState(&actual) {
		t.Fatalf("loaded the damaged state %v", actual)
	}
}

func TestSegmentIsDurableOnlyAfterFileAndDirectoryAreSynced(t *testing.T) {
	directory, added := t.TempDir(), sealSegment(t, 1)
	formatPath := filepath.Join(directory, formatDirectory)
	// The second pass loads the file, which the first process might have left in the page cache.
	for range 2 {
		var mu sync.Mutex
		var syncedPaths []string
		var opened atomic.Pointer[Store]
		store, _ := openStore(t, directory, func(file *os.File) error {
			if store := opened.Load(); store != nil && store.IsDurable(added) {
				t.Errorf("the segment was durable before the fsync of %s", file.Name())
			}
			mu.Lock()
			defer mu.Unlock()
			syncedPaths = append(syncedPaths, file.Name())
			return nil
		})
		opened.Store(store)
		putDurably(t, store, added)
		store.Close()
		expected := []string{directory, filepath.Dir(directory), filepath.Dir(filepath.Dir(directory)), filepath.Join(formatPath, formatFileName(added)), formatPath}
		if !slices.Equal(syncedPaths, expected) {
			t.Errorf("synced %q, expected %q", syncedPaths, expected)
		}
	}
}

func TestBacklogIsWrittenInOrder(t *testing.T) {
	release := make(chan struct{})
	var backlog []*segment.Segment
	var store *Store
	store, _ = openStore(t, t.TempDir(), func(file *os.File) error {
		<-release
		for index, queued := range backlog[1:] {
			if filepath.Base(file.Name()) == formatFileName(queued) && !store.IsDurable(backlog[index]) {
				t.Errorf("MSN %d was written before its predecessor was durable", queued.MSN)
			}
		}
		return nil
	})
	for msn := range uint64(10) {
		backlog = append(backlog, sealSegment(t, msn))
		store.Put(backlog[msn])
	}
	close(release)
	putDurably(t, store, backlog[len(backlog)-1])
}

func TestFailedSyncIsReportedAndRetried(t *testing.T) {
	var isFull atomic.Bool
	isFull.Store(true)
	directory, added := t.TempDir(), sealSegment(t, 1)
	store, _ := openStore(t, directory, func(*os.File) error {
		if isFull.Load() {
			return unix.ENOSPC
		}
		return nil
	})
	store.Put(added)
	store.WaitForSegment(added, time.Hour)
	if !errors.Is(store.Err(), unix.ENOSPC) || store.IsDurable(added) {
		t.Fatalf("expected ENOSPC and no durable segment, got %v and %v", store.Err(), store.IsDurable(added))
	}
	isFull.Store(false)
	waitUntil(t, "the retry succeeds", func() bool { return store.IsDurable(added) && store.Err() == nil })
	store.Close()
	if _, actual := openStore(t, directory, nil); len(actual) != 1 {
		t.Errorf("loaded %v, expected one segment", actual)
	}
}

func TestHungDeviceBlocksNobodyAndQueuesNothing(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	store, _ := openStore(t, t.TempDir(), func(*os.File) error { <-release; return nil })
	// If every call waited for its timeout, the loop would take 1,000 s.
	for msn := range uint64(10_000) {
		added := sealSegment(t, msn)
		store.Put(added)
		store.WaitForSegment(added, 100*time.Millisecond)
		store.Remove(added)
	}
	store.mu.Lock()
	defer store.mu.Unlock()
	if pendingCount := len(store.files) + len(store.removals); pendingCount > 1 {
		t.Errorf("%d operations are pending, expected at most 1", pendingCount)
	}
}

func TestSecondOpenOfDirectoryFails(t *testing.T) {
	directory := t.TempDir()
	openStore(t, directory, nil)
	if _, err := Open(Options{Directory: directory}); err == nil || !strings.Contains(err.Error(), "only one process") {
		t.Errorf("expected a lock error, got %v", err)
	}
}
