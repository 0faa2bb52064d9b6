package diskstore

import (
	"errors"
	"fmt"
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

	"github.com/segrelay/segrelay/internal/appendlog"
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

// writeSegmentFile stores added as releases up to cf66230 did, and returns its path.
func writeSegmentFile(t *testing.T, directory string, added *segment.Segment) string {
	t.Helper()
	path := filepath.Join(directory, formatDirectory, formatFileName(added))
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, added.Frame(), 0o600)); err != nil {
		t.Fatal(err)
	}
	return path
}

func listFiles(directory, suffix string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, formatDirectory, "*"+suffix))
	return paths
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
	path := listFiles(directory, appendlog.FileSuffix)[0]
	content, err := os.ReadFile(path)
	content[appendlog.BlockSize+100] ^= 1
	if err := errors.Join(err, os.WriteFile(path, content[:len(content)-1], 0o600)); err != nil {
		t.Fatal(err)
	}

	for _, damagedCount := range []int{2, 0} { // The first start erases the damage.
		store, actual := openStore(t, directory, nil)
		if expected := []uint64{2, 3}; !slices.Equal(actual, expected) || store.CountDamaged() != damagedCount {
			t.Errorf("loaded %v and found %d damaged records, expected %v and %d", actual, store.CountDamaged(), expected, damagedCount)
		}
		if state := ""; !store.LoadState(&state) || state != "state" {
			t.Errorf("loaded state %q", state)
		}
		store.Close()
	}
}

func TestSegmentFilesMoveIntoTheLog(t *testing.T) {
	directory := t.TempDir()
	var paths []string
	for msn := range uint64(5) {
		paths = append(paths, writeSegmentFile(t, directory, sealSegment(t, msn)))
	}
	otherPath := filepath.Join(directory, formatDirectory, formatFileName(sealSegment(t, 9)))
	if err := errors.Join(os.Rename(paths[0], paths[0]+temporarySuffix), os.Truncate(paths[1], 50), os.Rename(paths[2], otherPath)); err != nil {
		t.Fatal(err)
	}
	for _, damagedCount := range []int{2, 0} {
		store, actual := openStore(t, directory, nil)
		if expected := []uint64{3, 4}; !slices.Equal(actual, expected) || store.CountDamaged() != damagedCount {
			t.Errorf("loaded %v and found %d damaged files, expected %v and %d", actual, store.CountDamaged(), expected, damagedCount)
		}
		store.Flush(t.Context(), testTimeout)
		store.Close()
		if actual := listFiles(directory, ""); len(actual) != 1 || !strings.HasSuffix(actual[0], appendlog.FileSuffix) {
			t.Errorf("expected only a log file, found %v", actual)
		}
	}
}

func TestSegmentFileStaysWhileTheLogCannotBeWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		writeSegmentFile(t, directory, sealSegment(t, 1))
		store, _ := openStore(t, directory, func(*os.File) error { return unix.ENOSPC })
		time.Sleep(5 * time.Second)
		store.Close()
		if _, actual := openStore(t, directory, nil); len(actual) != 1 {
			t.Errorf("loaded %v, expected one segment", actual)
		}
	})
}

func TestTruncatedLogFileIsWrittenAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		store, _ := openStore(t, directory, nil)
		putDurably(t, store, sealSegment(t, 1))
		putDurably(t, store, sealSegment(t, 2))
		if err := os.Truncate(listFiles(directory, appendlog.FileSuffix)[0], appendlog.BlockSize); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * auditInterval)
		store.Close()
		if _, actual := openStore(t, directory, nil); !slices.Equal(actual, []uint64{1, 2}) || len(listFiles(directory, "")) != 1 {
			t.Errorf("loaded %v from %v, expected both segments from one file", actual, listFiles(directory, ""))
		}
	})
}

func TestFileThatCannotBeOpenedIsNotDeleted(t *testing.T) {
	directory := t.TempDir()
	paths := []string{formatFileName(sealSegment(t, 1)), "0000000000000001" + appendlog.FileSuffix}
	for index, name := range paths {
		// A link to itself fails to open for root too.
		paths[index] = filepath.Join(directory, formatDirectory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(paths[index]), 0o700), os.Symlink(paths[index], paths[index])); err != nil {
			t.Fatal(err)
		}
	}
	store, _ := openStore(t, directory, nil)
	putDurably(t, store, sealSegment(t, 2))
	store.Close()
	for _, path := range paths {
		if _, err := os.Lstat(path); err != nil {
			t.Errorf("expected the file to stay: %v", err)
		}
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
		expected := []string{directory, filepath.Dir(directory), filepath.Dir(filepath.Dir(directory)), formatPath}
		expected = append(expected, listFiles(directory, appendlog.FileSuffix)...)
		if !slices.Equal(slices.Sorted(slices.Values(syncedPaths)), slices.Sorted(slices.Values(expected))) {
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

// The number of fsyncs decides how fast a slow disk catches up.
func TestBacklogSharesItsFsyncs(t *testing.T) {
	var syncCount atomic.Int64
	store, backlog := putBacklog(t, t.TempDir(), 61, func(file *os.File) error {
		if strings.HasSuffix(file.Name(), appendlog.FileSuffix) {
			syncCount.Add(1)
		}
		return nil
	})
	store.Flush(t.Context(), testTimeout)
	if actual := syncCount.Load(); actual != 2 || !store.IsDurable(backlog[60]) {
		t.Errorf("expected 61 durable segments after 2 fsyncs, got %d fsyncs", actual)
	}
}

func TestBacklogOfOtherStreamsDelaysASegmentByOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncDuration = 10 * time.Millisecond
		store, _ := openStore(t, t.TempDir(), func(*os.File) error { time.Sleep(syncDuration); return nil })
		putDurably(t, store, sealSegment(t, 1))
		body := make([]byte, maxBatchBytes/16)
		for index := range 128 {
			sealed, err := segment.Seal(segment.Record{Stream: fmt.Sprint(index % 32), Rendition: "a", MSN: uint64(index), Kind: segment.KindMedia}, body)
			if err != nil {
				t.Fatal(err)
			}
			store.Put(sealed)
		}
		synctest.Wait()
		startedAt := time.Now()
		// The batch in progress and its own take at most two fsyncs each.
		if putDurably(t, store, sealSegment(t, 2)); time.Since(startedAt) > 4*syncDuration+time.Millisecond {
			t.Errorf("the segment took %v, with fsyncs of %v", time.Since(startedAt), syncDuration)
		}
	})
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
	if pendingCount := len(store.members) + len(store.queues) + len(store.obsoleteFiles); pendingCount > 1 {
		t.Errorf("%d operations are pending, expected at most 1", pendingCount)
	}
}

func TestSlowDeviceDelaysOnlyTheFirstSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 200 * time.Millisecond
		var syncDuration atomic.Int64
		store, _ := openStore(t, t.TempDir(), func(*os.File) error { time.Sleep(time.Duration(syncDuration.Load())); return nil })
		// A batch has one fsync, and the first one three more.
		for msn, step := range []struct{ syncDuration, expectedWait time.Duration }{
			{time.Millisecond, 4 * time.Millisecond}, {300 * time.Millisecond, timeout}, {300 * time.Millisecond, 0},
			{time.Millisecond, 0}, {time.Millisecond, time.Millisecond},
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
