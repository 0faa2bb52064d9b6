package appendlog

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"
)

// testLog has been loaded. payloads holds the first word of each record.
type testLog struct {
	*Log
	t            *testing.T
	payloads     []string
	damagedCount int
}

func openLog(t *testing.T, options Options) *testLog {
	options.Logger = slog.New(slog.DiscardHandler)
	opened := &testLog{Log: New(options), t: t}
	opened.damagedCount = opened.Load(t.Context(), func(_ Location, payload []byte) {
		word, _, _ := strings.Cut(string(payload), " ")
		opened.payloads = append(opened.payloads, word)
	})
	requireNoError(t, opened.SyncLoaded())
	return opened
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// buildRecords returns one record of three blocks for each of words.
func buildRecords(words ...string) (records []Record) {
	for _, word := range words {
		records = append(records, Record{Payload: fmt.Appendf(nil, "%-10000s", word)})
	}
	return records
}

func (l *testLog) commit(records []Record) []Location {
	l.t.Helper()
	locations, err := l.Commit(records)
	requireNoError(l.t, err)
	return locations
}

func (l *testLog) expectLoaded(expected string, damagedCount int) {
	l.t.Helper()
	if actual := strings.Join(l.payloads, " "); actual != expected || l.damagedCount != damagedCount {
		l.t.Errorf("loaded %q and %d damaged records, expected %q and %d", actual, l.damagedCount, expected, damagedCount)
	}
}

func modifyFile(t *testing.T, path string, modify func(content []byte) []byte) {
	content, err := os.ReadFile(path)
	requireNoError(t, errors.Join(err, os.WriteFile(path, modify(content), 0o600)))
}

func TestDamageLosesOnlyTheRecordsThatItTouches(t *testing.T) {
	const second = 3 * BlockSize
	for name, test := range map[string]struct {
		damage       func(content []byte) []byte
		expected     string
		damagedCount int
	}{
		"none":           {func(content []byte) []byte { return content }, "a b c", 0},
		"size":           {func(content []byte) []byte { content[second+5] ^= 1; return content }, "a c", 1},
		"payload":        {func(content []byte) []byte { content[second+5000] ^= 1; return content }, "a c", 1},
		"zeroed header":  {func(content []byte) []byte { clear(content[second : second+512]); return content }, "a c", 1},
		"end in payload": {func(content []byte) []byte { return content[:second+5000] }, "a", 1},
		"end in header":  {func(content []byte) []byte { return content[:second+5] }, "a", 1},
		"misplaced copy": {func(content []byte) []byte { copy(content[second:], content[:second]); return content }, "a c", 1},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Directory: t.TempDir()}
			modifyFile(t, openLog(t, options).commit(buildRecords("a", "b", "c"))[0].file.path, test.damage)
			damaged := openLog(t, options)
			damaged.expectLoaded(test.expected, test.damagedCount)
			damaged.commit(buildRecords("d"))
			damaged.Reclaim()
			openLog(t, options).expectLoaded(test.expected+" d", 0)
		})
	}
}

func TestDependentRecordCountsOnlyAfterTheFirstFsync(t *testing.T) {
	options, records := Options{Directory: t.TempDir()}, buildRecords("a", "b")
	records[1].IsDependent = true
	var expected []string
	options.SyncFile = func(file *os.File) error {
		if strings.HasSuffix(file.Name(), FileSuffix) {
			openLog(t, Options{Directory: options.Directory}).expectLoaded(expected[0], 0)
			expected = expected[1:]
		}
		return nil
	}
	expected = []string{"a", "a b"}
	if openLog(t, options).commit(records); len(expected) > 0 {
		t.Errorf("%d fsyncs are missing", len(expected))
	}
}

func countAllocatedBytes(t *testing.T, directory string) (byteCount int64, fileCount int) {
	entries, err := os.ReadDir(directory)
	requireNoError(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		requireNoError(t, err)
		byteCount += info.Sys().(*syscall.Stat_t).Blocks * 512
	}
	return byteCount, len(entries)
}

func TestLongLivedRecordsKeepNoSpaceOfOthers(t *testing.T) {
	options := Options{Directory: t.TempDir(), FileSize: 100 * BlockSize, SyncFile: func(*os.File) error { return nil }}
	written := openLog(t, options)
	var kept []Location
	for range 20 {
		locations := written.commit(buildRecords(slices.Repeat([]string{"a"}, 40)...))
		for _, location := range slices.Concat(locations[:20], locations[21:]) {
			written.Release(location)
		}
		kept = append(kept, locations[20])
		written.Reclaim()
	}
	openLog(t, options).expectLoaded(strings.Repeat(" a", 20)[1:], 0)
	// A file system may need one more block for each file's extents.
	if actual, _ := countAllocatedBytes(t, options.Directory); runtime.GOOS == "linux" && actual > 20*4*BlockSize {
		t.Errorf("20 records of 3 blocks occupy %d blocks", actual/BlockSize)
	}
	for _, location := range kept {
		written.Release(location)
	}
	written.Reclaim()
	if _, fileCount := countAllocatedBytes(t, options.Directory); fileCount > 0 {
		t.Errorf("%d files remain without a record", fileCount)
	}
	written.commit(buildRecords("b"))
	openLog(t, options).expectLoaded("b", 0)
}

func TestZerosEraseARecordAndKeepTheFileSize(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	written := openLog(t, options)
	last := written.commit(buildRecords("a", "b"))[1]
	opened, err := os.OpenFile(last.file.path, os.O_WRONLY, 0)
	requireNoError(t, errors.Join(err, writeZeros(opened, last.extent), opened.Close()))
	if openLog(t, options).expectLoaded("a", 0); written.Audit() {
		t.Error("the file's size has changed")
	}
}

func TestRecordsOfAFailedFsyncAreErased(t *testing.T) {
	var syncError error
	options := Options{Directory: t.TempDir(), SyncFile: func(*os.File) error { return syncError }}
	written := openLog(t, options)
	written.commit(buildRecords("a"))
	syncError = unix.EIO
	if locations, err := written.Commit(buildRecords("b", "c")); len(locations) > 0 || !errors.Is(err, unix.EIO) {
		t.Fatalf("expected EIO and no location, got %v and %d", err, len(locations))
	}
	syncError = nil
	written.commit(buildRecords("d"))
	openLog(t, options).expectLoaded("a d", 0)
}

func TestFullDeviceCommitsTheRecordsThatFit(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	written := openLog(t, options)
	var limit unix.Rlimit
	requireNoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	requireNoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 7 * BlockSize, Max: limit.Max}))
	locations, err := written.Commit(buildRecords("a", "b", "c"))
	requireNoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &limit))
	if len(locations) != 2 || !errors.Is(err, unix.EFBIG) || written.Audit() {
		t.Fatalf("expected EFBIG, 2 locations and no loss, got %v and %d", err, len(locations))
	}
	openLog(t, options).expectLoaded("a b", 0)
}

func TestUnreadableRecordIsRetriedAndNeverErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, records := t.TempDir(), buildRecords("a", "b", "c")
		clear(records[1].Payload[BlockSize-headerSize:][:BlockSize]) // This block looks erased, and the next one damaged.
		openLog(t, Options{Directory: directory}).commit(records)
		for _, failingOffset := range []int64{3 * BlockSize, 3*BlockSize + headerSize} {
			for failureCount, expected := range map[int]string{MaxReadAttempts: "a c", MaxReadAttempts - 1: "a c b"} {
				failing := openLog(t, Options{Directory: directory, ReadAt: func(file *os.File, buffer []byte, offset int64) (int, error) {
					if offset == failingOffset && failureCount > 0 {
						failureCount--
						return 0, &fs.PathError{Op: "read", Path: file.Name(), Err: unix.EIO}
					}
					return file.ReadAt(buffer, offset)
				}})
				failing.expectLoaded(expected, 0)
				failing.Reclaim()
				openLog(t, Options{Directory: directory}).expectLoaded("a b c", 0)
			}
		}
	})
}

func TestNothingIsAppendedToAFileThatWasTruncatedOrMoved(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"moved":     func(path string) error { return os.Rename(path, path+".moved") },
	} {
		options := Options{Directory: t.TempDir()}
		written := openLog(t, options)
		lost := written.commit(buildRecords("a"))[0]
		requireNoError(t, damage(lost.file.path))
		kept := written.commit(buildRecords("b"))[0]
		if !written.Audit() || !lost.IsLost() || kept.IsLost() {
			t.Errorf("%s: IsLost is %t and %t, expected true and false", name, lost.IsLost(), kept.IsLost())
		}
		openLog(t, options).expectLoaded("b", 0)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(uint16(0), []byte(recordMagic))
	f.Add(uint16(BlockSize+4), []byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, offset uint16, garbage []byte) {
		options := Options{Directory: t.TempDir(), SyncFile: func(*os.File) error { return nil }}
		openLog(t, options).commit([]Record{{Payload: []byte("a")}, {Payload: []byte("b")}})
		paths, _ := filepath.Glob(filepath.Join(options.Directory, "*"))
		modifyFile(t, paths[0], func(content []byte) []byte {
			content = append(content, make([]byte, max(int(offset)+len(garbage)-len(content), 0))...)
			copy(content[offset:], bytes.Clone(garbage))
			return content
		})
		if actual := strings.Join(openLog(t, options).payloads, ""); !strings.Contains("ab", actual) {
			t.Errorf("loaded %q, which was not written", actual)
		}
	})
}
