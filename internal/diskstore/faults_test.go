package diskstore

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/appendlog"
	"github.com/segrelay/segrelay/internal/testutil"
)

// Linux marks the pages of a failed fsync as clean, so a later fsync of that file proves nothing.
func TestSegmentMovesToANewFileAfterAFailedFsync(t *testing.T) {
	for name, isRestarted := range map[string]bool{"fsync of a loaded file": true, "fsync of a commit": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				directory, target := t.TempDir(), sealSegment(t, 1)
				var failsOnce atomic.Bool
				syncFile := func(file *os.File) error {
					if strings.HasSuffix(file.Name(), appendlog.FileSuffix) && failsOnce.Swap(false) {
						return unix.EIO
					}
					return nil
				}
				store, _ := openStore(t, directory, syncFile)
				putDurably(t, store, target)
				failedPath := listFiles(directory, appendlog.FileSuffix)[0]
				if isRestarted {
					store.Close()
					failsOnce.Store(true)
					store, _ = openStore(t, directory, syncFile)
				} else {
					failsOnce.Store(true)
					target = sealSegment(t, 2)
				}
				putDurably(t, store, target)
				store.Close()
				testutil.Must(t, os.RemoveAll(failedPath))
				if _, actual := openStore(t, directory, nil); !slices.Equal(actual, []uint64{target.MSN}) {
					t.Errorf("loaded %v without the file whose fsync failed, expected MSN %d", actual, target.MSN)
				}
			})
		})
	}
}

func TestSegmentThatIsRemovedDuringItsCommitDoesNotReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncDuration = 10 * time.Millisecond
		directory, removed := t.TempDir(), sealSegment(t, 2)
		var syncCount atomic.Int64
		store, _ := openStore(t, directory, func(*os.File) error {
			time.Sleep(syncDuration)
			syncCount.Add(1)
			return nil
		})
		putDurably(t, store, sealSegment(t, 1))
		syncCount.Store(0)
		store.Put(removed)
		time.Sleep(syncDuration / 2)
		store.Remove(removed)
		time.Sleep(2 * reclaimDelay)
		if actual := syncCount.Load(); actual != 2 {
			t.Errorf("expected one fsync for the commit and one for the erasure, got %d", actual)
		}
		store.Close()
		if _, actual := openStore(t, directory, nil); !slices.Equal(actual, []uint64{1}) {
			t.Errorf("loaded %v, expected only MSN 1", actual)
		}
	})
}

func TestStateIsWrittenAgainAfterTheDirectoryWasDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		store, _ := openStore(t, directory, nil)
		store.SaveState("epoch")
		putDurably(t, store, sealSegment(t, 1))
		synctest.Wait()
		testutil.Must(t, os.RemoveAll(filepath.Join(directory, formatDirectory)))
		time.Sleep(2 * auditInterval)
		store.Close()
		store, _ = openStore(t, directory, nil)
		if state := ""; !store.LoadState(&state) || state != "epoch" {
			t.Errorf("loaded the state %q, expected %q", state, "epoch")
		}
	})
}
