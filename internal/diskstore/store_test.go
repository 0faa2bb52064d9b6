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
	"testing/synctest"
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

func TestFileThatCannotBeOpenedIsNotDeleted(t *testing.T) {
	directory := t.TempDir()
	// A link to itself fails to open for root too.
	path := filepath.Join(directory, formatDirectory, formatFileName(sealSegment(t, 1)))
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.Symlink(path, path)); err != nil {
		t.Fatal(err)
	}
	store, _ := openStore(t, directory, nil)
	store.Close()
	if _, err := os.Lstat(path); err != nil {
		t.Fatalf("expected the file to stay: %v", err)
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

// putBacklog returns a store that received count segments of one rendition before its first write.
func putBacklog(t *testing.T, directory string, count uint64, syncFile func(*os.File) error) (store *Store, backlog []*segment.Segment) {
	t.Helper()
	store, err := Open(Options{Directory: directory, Logger: slog.New(slog.DiscardHandler), SyncFile: syncFile})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	for msn := range count {
		backlog = append(backlog, sealSegment(t, msn))
		store.Put(backlog[msn])
	}
	store.LoadSegments(t.Context(), nil)
	return store, backlog
}

func TestBacklogIsWrittenInOrder(t *testing.T) {
	const count, failingMSN = 20, 3
	directory := t.TempDir()
	var names []string
	for msn := range uint64(count) {
		names = append(names, formatFileName(sealSegment(t, msn)))
	}
	var mu sync.Mutex
	isSynced, hasFailed := map[string]bool{}, false
	store, backlog := putBacklog(t, directory, count, func(file *os.File) error {
		mu.Lock()
		defer mu.Unlock()
		for index, name := range names[1:] {
			if _, err := os.Stat(filepath.Join(directory, formatDirectory, name)); err == nil && !isSynced[names[index]] {
				t.Errorf("MSN %d has its name before its predecessor is fsynced", index+1)
			}
		}
		name := strings.TrimSuffix(filepath.Base(file.Name()), temporarySuffix)
		if name == names[failingMSN] && !hasFailed {
			hasFailed = true
			return unix.EIO
		}
		isSynced[name] = true
		return nil
	})
	putDurably(t, store, backlog[count-1])
	store.Close()
	if _, actual := openStore(t, directory, nil); len(actual) != count {
		t.Errorf("loaded %v, expected %d segments", actual, count)
	}
}

// A round of fsyncs takes about as long for one file as for eight, so the rounds decide how fast a slow disk catches up.
func TestBacklogSharesItsRoundsOfFsyncs(t *testing.T) {
	var roundCount atomic.Int64
	store, backlog := putBacklog(t, t.TempDir(), 16, func(file *os.File) error {
		if filepath.Base(file.Name()) == formatDirectory {
			roundCount.Add(1)
		}
		return nil
	})
	store.Flush(t.Context(), testTimeout)
	if actual := roundCount.Load(); actual != 2 || !store.IsDurable(backlog[15]) {
		t.Errorf("expected 16 durable segments after 2 rounds, got %d rounds", actual)
	}
}

func TestFlushWaitsForASlowDeviceButNotForAHungOne(t *testing.T) {
	for syncDuration, expected := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			store, backlog := putBacklog(t, t.TempDir(), 60, func(*os.File) error { time.Sleep(syncDuration); return nil })
			store.Flush(t.Context(), 10*time.Second)
			if actual := store.IsDurable(backlog[59]); actual != expected {
				t.Errorf("fsync of %v: the last segment is durable: %t, expected %t", syncDuration, actual, expected)
			}
		})
	}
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
	if pendingCount := len(store.files) + len(store.pending) + len(store.removals); pendingCount > 1 {
		t.Errorf("%d operations are pending, expected at most 1", pendingCount)
	}
}

func TestSlowDeviceDelaysOnlyTheFirstSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 200 * time.Millisecond
		var syncDuration atomic.Int64
		store, _ := openStore(t, t.TempDir(), func(*os.File) error { time.Sleep(time.Duration(syncDuration.Load())); return nil })
		// A batch has two fsyncs, and the first one three more.
		for msn, step := range []struct{ syncDuration, expectedWait time.Duration }{
			{time.Millisecond, 5 * time.Millisecond}, {150 * time.Millisecond, timeout}, {150 * time.Millisecond, 0},
			{time.Millisecond, 0}, {time.Millisecond, 2 * time.Millisecond},
		} {
			syncDuration.Store(int64(step.syncDuration))
			added, startedAt := sealSegment(t, uint64(msn)), time.Now()
			store.Put(added)
			if store.WaitForSegment(added, timeout); time.Since(startedAt) != step.expectedWait {
				t.Errorf("segment %d: expected a wait of %v, got %v", msn, step.expectedWait, time.Since(startedAt))
			}
			time.Sleep(time.Second)
		}
	})
}

func TestSecondOpenOfDirectoryFails(t *testing.T) {
	directory := t.TempDir()
	openStore(t, directory, nil)
	if _, err := Open(Options{Directory: directory}); err == nil || !strings.Contains(err.Error(), "only one process") {
		t.Errorf("expected a lock error, got %v", err)
	}
}

func TestWaitForStateWaitsOnABusyHealthyDevice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		store, _ := openStore(t, directory, func(*os.File) error { time.Sleep(60 * time.Millisecond); return nil })
		for round := range 20 {
			for index := range 25 { // The queue never empties.
				store.Put(sealSegment(t, uint64(25*round+index)))
				time.Sleep(20 * time.Millisecond)
			}
			store.SaveState(round)
			store.WaitForState(200 * time.Millisecond)
			encoded, _ := os.ReadFile(filepath.Join(directory, formatDirectory, stateFileName))
			if actual := -1; DecodeChecksummed(encoded, &actual) != nil || actual != round {
				t.Errorf("expected state %d on the disk, got %d", round, actual)
			}
		}
	})
}
