package diskstore

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const sectorSize = 512

// device knows what the fsyncs of one directory have covered, by inode.
type device struct {
	directory string
	names     map[string]uint64
	contents  map[uint64][]byte
}

// readDirectory returns what the page cache holds.
func readDirectory(directory string) device {
	cached := device{directory, map[string]uint64{}, map[uint64][]byte{}}
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		info, statError := entry.Info()
		if content, err := os.ReadFile(filepath.Join(directory, entry.Name())); err == nil && statError == nil {
			inode := info.Sys().(*syscall.Stat_t).Ino
			cached.names[entry.Name()], cached.contents[inode] = inode, content
		}
	}
	return cached
}

// sync makes either one file's content or the directory's entries durable.
func (d *device) sync(path string) {
	cached := readDirectory(d.directory)
	if inode, isFile := cached.names[filepath.Base(path)]; isFile {
		d.contents[inode] = cached.contents[inode]
	} else if path == d.directory {
		d.names = cached.names
	}
}

// cutPower writes to target what a power cut may leave. Each unsynced entry, size and sector persists with the
// probability share, and a sector that does not is old or garbage. A share of 1 is a killed process.
func (d *device) cutPower(target string, share float64, random *rand.Rand) error {
	cached, names := readDirectory(d.directory), maps.Clone(d.names)
	maps.Copy(names, cached.names)
	err := os.MkdirAll(target, 0o700)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		inode, exists := d.names[name]
		if random.Float64() < share {
			inode, exists = cached.names[name]
		}
		if !exists {
			continue
		}
		old := d.contents[inode]
		written, isCached := cached.contents[inode]
		if !isCached || cached.names[name] != inode {
			written = old
		}
		size := len(old)
		if random.Float64() < share {
			size = len(written)
		}
		content, newContent := make([]byte, size), make([]byte, size)
		copy(content, old)
		copy(newContent, written)
		for start := 0; start < size; start += sectorSize {
			sector, newSector := content[start:min(start+sectorSize, size)], newContent[start:min(start+sectorSize, size)]
			if random.Float64() < share {
				copy(sector, newSector)
			} else if !slices.Equal(sector, newSector) && random.IntN(2) == 0 {
				sector[random.IntN(len(sector))] = byte(random.Int())
			}
		}
		err = errors.Join(err, os.WriteFile(filepath.Join(target, name), content, 0o600))
	}
	return err
}

// powerCutRun cuts the power before every fsync of a random workload, and restarts a second store from the result.
type powerCutRun struct {
	t *testing.T
	// isLying is the planted fault of a device that ignores the fsyncs of files.
	isLying bool

	mu     sync.Mutex
	random *rand.Rand
	device device
	// members holds each rendition's segments that were not removed, oldest first.
	members    [3][]*segment.Segment
	saved      map[*segment.Segment]bool
	savedState int
	cutCount   int
	violations []string
}

func (r *powerCutRun) syncFile(file *os.File) error {
	time.Sleep(5 * time.Millisecond)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checkPowerCut([]float64{0, 0.5, 0.9, 0.98, 1}[r.random.IntN(5)])
	if r.random.IntN(30) == 0 {
		return syscall.EIO
	}
	if !r.isLying || file.Name() == r.device.directory {
		r.device.sync(file.Name())
	}
	return nil
}

// checkPowerCut requires every saved segment, the saved state, and the predecessors of every segment that survives.
func (r *powerCutRun) checkPowerCut(share float64) {
	directory := r.t.TempDir()
	defer os.RemoveAll(directory)
	if err := r.device.cutPower(filepath.Join(directory, formatDirectory), share, r.random); err != nil {
		r.t.Error(err)
	}
	restarted, err := Open(Options{Directory: directory, Logger: slog.New(slog.DiscardHandler), SyncFile: func(*os.File) error { return nil }})
	if err != nil {
		r.t.Error(err)
		return
	}
	defer restarted.Close()
	r.cutCount++
	state, isLoaded := 0, map[segment.Digest]bool{}
	if restarted.LoadState(&state); state < r.savedState {
		r.violations = append(r.violations, fmt.Sprintf("state %d is lost, and %d remains", r.savedState, state))
	}
	restarted.LoadSegments(r.t.Context(), func(loaded *segment.Segment) { isLoaded[loaded.Digest] = true })
	for _, segments := range r.members {
		hasSuccessor := false
		for _, member := range slices.Backward(segments) {
			if !isLoaded[member.Digest] && (r.saved[member] || hasSuccessor) {
				r.violations = append(r.violations, fmt.Sprintf("%s MSN %d is lost at a share of %v; saved: %t, a later one remains: %t",
					member.Rendition, member.MSN, share, r.saved[member], hasSuccessor))
			}
			hasSuccessor = hasSuccessor || isLoaded[member.Digest]
		}
	}
}

// addSegment appends a segment of 1 to 3 blocks to r.members. The caller holds r.mu.
func (r *powerCutRun) addSegment(renditionIndex int, msn uint64) *segment.Segment {
	body := make([]byte, 1+r.random.IntN(9000))
	for index := range body {
		body[index] = byte(r.random.Int())
	}
	sealed, err := segment.Seal(segment.Record{Stream: "final", Rendition: fmt.Sprint(renditionIndex), MSN: msn, Kind: segment.KindMedia}, body)
	if err != nil {
		r.t.Fatal(err)
	}
	r.members[renditionIndex] = append(r.members[renditionIndex], sealed)
	return sealed
}

// runPowerCuts starts with the saved segment files of an earlier release, so that the first cuts interrupt their migration.
func runPowerCuts(t *testing.T, seed uint64, isLying bool) *powerCutRun {
	directory := t.TempDir()
	r := &powerCutRun{t: t, isLying: isLying, random: rand.New(rand.NewPCG(seed, 0)), saved: map[*segment.Segment]bool{}}
	msn := uint64(100)
	for ; msn < 109; msn++ {
		added := r.addSegment(int(msn%3), msn)
		writeSegmentFile(t, directory, added)
		r.saved[added] = true
	}
	r.device = readDirectory(filepath.Join(directory, formatDirectory))
	store, err := Open(Options{Directory: directory, Logger: slog.New(slog.DiscardHandler), SyncFile: r.syncFile, logFileSize: 64 << 10})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	store.LoadSegments(t.Context(), func(*segment.Segment) {})
	for step := range 30 {
		r.mu.Lock()
		for range 1 + r.random.IntN(4) {
			// The renditions have windows of different lengths, so their records leave the log out of order.
			index := r.random.IntN(len(r.members))
			msn++
			if store.Put(r.addSegment(index, msn)); len(r.members[index]) > 3*(index+1) {
				store.Remove(r.members[index][0])
				r.members[index] = r.members[index][1:]
			}
		}
		delay, savesState := time.Duration(r.random.IntN(60))*time.Millisecond, r.random.IntN(8) == 0
		r.mu.Unlock()
		if savesState {
			store.SaveState(step)
			store.WaitForState(time.Hour)
		}
		isStateSaved := savesState && store.Err() == nil
		time.Sleep(delay)
		r.mu.Lock()
		if isStateSaved {
			r.savedState = step
		}
		for _, member := range slices.Concat(r.members[:]...) {
			r.saved[member] = r.saved[member] || store.IsDurable(member)
		}
		r.mu.Unlock()
	}
	return r
}

func TestPowerCutKeepsWhatWasSavedAndLeavesNoHole(t *testing.T) {
	cutCount := 0
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			result := runPowerCuts(t, seed, false)
			if cutCount += result.cutCount; len(result.violations) > 0 {
				t.Errorf("seed %d: %d violations, the first: %s", seed, len(result.violations), result.violations[0])
			}
		})
	}
	t.Logf("%d power cuts", cutCount)
}

func TestPowerCutDetectsADeviceThatIgnoresFsyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if len(runPowerCuts(t, 0, true).violations) == 0 {
			t.Error("expected a lost segment")
		}
	})
}
