package durability

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/diskstore/diskstoretest"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func TestSavedSegmentsSurviveDestructionOfEitherOrigin(t *testing.T) {
	t.Parallel()
	for destroyed, survivor := range map[string]string{"origin-1": "origin-2", "origin-2": "origin-1"} {
		t.Run(destroyed, func(t *testing.T) {
			b := startBroadcast(t, 1)
			testutil.Must(t, b.cluster.GetNode(destroyed).EraseData())
			b.stopPublisher()
			b.verifyWindow(b.cluster.GetNode(survivor))

			// A shield that starts empty has one path left, through the survivor.
			shield := b.cluster.GetNode("shield-1")
			cluster.Restart(t, shield.Process)
			b.verifyWindow(shield)
			b.verifyDiskAlone(b.cluster.GetNode(survivor))
		})
	}
}

// SIGKILL keeps the page cache, so this does not test fsync. The savedcheck command does.
func TestSavedSegmentsSurviveCrashOfBothOrigins(t *testing.T) {
	b := startBroadcast(t, 0)
	b.origin1.Kill()
	b.origin2.Kill()
	b.stopPublisher()
	b.verifyDiskAlone(b.origin1)
	b.verifyDiskAlone(b.origin2)
}

// The publisher is gone before the recovery, so everything that origin-1 lacks must come from its peer.
func TestRecoveredOriginHoldsEverythingWhenItsPeerIsDestroyed(t *testing.T) {
	t.Parallel()
	for name, damageDisk := range map[string]func(*broadcast){
		"empty disk": func(b *broadcast) { testutil.Must(b.t, b.origin1.EraseData()) },
		"old disk": func(b *broadcast) {
			b.origin1.Kill()
			snapshot := b.t.TempDir()
			testutil.Must(b.t, os.CopyFS(snapshot, os.DirFS(b.origin1.DataDirectory)))
			cluster.Restart(b.t, b.origin1.Process)
			b.waitForPublished(2)
			b.recordSaved(b.origin1)
			testutil.Must(b.t, b.origin1.EraseData())
			testutil.Must(b.t, os.CopyFS(b.origin1.DataDirectory, os.DirFS(snapshot)))
		},
		"damaged disk": func(b *broadcast) {
			b.origin1.Kill()
			paths, err := filepath.Glob(filepath.Join(getStoreDirectory(b.origin1), "v1", "*"))
			testutil.Must(b.t, err)
			for _, path := range paths {
				content, err := os.ReadFile(path)
				testutil.Must(b.t, err)
				// One quarter is zeroed, one has flipped bits, one is intact, and one is cut off.
				quarter := len(content) / 4
				clear(content[:quarter])
				for offset := quarter; offset < 2*quarter; offset += 1000 {
					content[offset] ^= 1
				}
				testutil.Must(b.t, os.WriteFile(path, content[:3*quarter], 0o600))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := startBroadcast(t, 0)
			damageDisk(b)
			b.stopPublisher()
			cluster.Restart(t, b.origin1.Process)
			// Readiness alone must make it safe to destroy the peer, so nothing else is awaited.
			b.origin1.Kill()
			testutil.Must(t, b.origin2.EraseData())
			b.verifyDiskAlone(b.origin1)
		})
	}
}

func TestViewersPlayWhileBothOriginsAreReplacedInTurn(t *testing.T) {
	b := startBroadcast(t, 1)
	b.watchWithoutStall(b.cluster.GetNode("shield-1"), func() {
		testutil.Must(t, b.origin1.EraseData())
		b.waitForPublished(1)
		cluster.Restart(t, b.origin1.Process)
		b.recordSaved(b.origin1)
		testutil.Must(t, b.origin2.EraseData())
		b.waitForPublished(2)
	})
	b.stopPublisher()
	b.verifyDiskAlone(b.origin1)
}

func TestOriginRecoversFromTierBelowWhenBothDisksAreLost(t *testing.T) {
	b := startBroadcast(t, 1)
	b.stopPublisher()
	testutil.WaitUntil(t, waitTimeout, func() error {
		_, err := b.recording.Verify(t.Context(), b.cluster.GetNode("shield-1").URL)
		return err
	})
	testutil.Must(t, b.origin1.EraseData())
	testutil.Must(t, b.origin2.EraseData())
	cluster.Restart(t, b.origin1.Process)
	b.verifyWindow(b.origin1)
}

func TestPublisherUploadsItsSpoolWhenBothDisksAreLost(t *testing.T) {
	b := startBroadcast(t, 0)
	testutil.Must(t, b.origin1.EraseData())
	testutil.Must(t, b.origin2.EraseData())
	testutil.Must(t, b.cluster.StartNodes(t.Context()))
	b.recordSaved(b.origin2)
	b.stopPublisher()
	b.verifyDiskAlone(b.origin1)
	b.verifyDiskAlone(b.origin2)
}

func TestNothingIsReportedSavedWhileOneOriginIsDown(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		inject, repair func(*localcluster.Process) error
	}{
		"killed": {(*localcluster.Process).EraseData, (*localcluster.Process).Start},
		"paused": {(*localcluster.Process).Pause, (*localcluster.Process).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			b := startBroadcast(t, 0)
			testutil.Must(t, fault.inject(b.origin2.Process))
			b.requireUnsavedProgress()
			testutil.Must(t, fault.repair(b.origin2.Process))
			b.recordSaved(b.origin1)
			b.stopPublisher()
			b.verifyDiskAlone(b.origin2)
		})
	}
}

func TestDiskEmptiedUnderRunningOriginIsWrittenAgain(t *testing.T) {
	b := startBroadcast(t, 0)
	b.stopPublisher()
	cluster.WaitForMetric(t, waitTimeout, b.origin1, "segrelay_origin_unsaved_segments", isZero)
	expected, err := diskstoretest.ListSegments(t, getStoreDirectory(b.origin1))
	testutil.Must(t, err)
	testutil.Must(t, os.Rename(getStoreDirectory(b.origin1), filepath.Join(t.TempDir(), "removed")))
	testutil.WaitUntil(t, waitTimeout, func() error {
		if actual, err := diskstoretest.ListSegments(t, getStoreDirectory(b.origin1)); err != nil || len(actual) < len(expected) {
			return fmt.Errorf("%d stored segments, expected %d; error: %v", len(actual), len(expected), err)
		}
		return nil
	})
	cluster.WaitForMetric(t, waitTimeout, b.origin1, "segrelay_origin_unsaved_segments", isZero)
	b.verifyDiskAlone(b.origin1)
}

func TestVerifyDetectsLostSegment(t *testing.T) {
	b := startBroadcast(t, 0)
	const name = "1080p"
	lostMSN := b.recording.Renditions[name].SavedMSN - 5 // stopPublisher can raise SavedMSN above the recorded segments.
	b.stopPublisher()
	b.origin1.Kill()
	b.origin2.Kill()
	expected := fmt.Sprintf("%s MSN %d: GET", name, lostMSN)
	diskstoretest.RemoveSegments(t, getStoreDirectory(b.origin1), func(stored *segment.Segment) bool {
		return stored.Rendition == name && stored.MSN == lostMSN
	})
	cluster.Restart(t, b.origin1.Process)
	// The status is not 404, because the stopped peer may hold the segment.
	if _, err := b.recording.Verify(t.Context(), b.origin1.URL); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "status 503") {
		t.Fatalf("expected a failed fetch of the deleted segment, got %v", err)
	}
}

// requireUnsavedProgress requires that the stream advances on origin-1 after a fault of origin-2, and
// that the publisher and origin-1 report the new segments as not saved.
func (b *broadcast) requireUnsavedProgress() {
	b.t.Helper()
	// A segment that was in flight at the fault may still become saved. The one after it may not.
	firstUnsavedMSN := b.waitForPublished(0) + 2
	b.waitForPublished(4)
	if _, savedMSN := b.readProgress(); savedMSN >= firstUnsavedMSN {
		b.t.Fatalf("saved MSN is %d, expected less than %d", savedMSN, firstUnsavedMSN)
	}
	cluster.WaitForMetric(b.t, waitTimeout, b.origin1, "segrelay_origin_unsaved_segments", isPositive)
}

func getStoreDirectory(origin *localcluster.Node) string {
	return filepath.Join(origin.DataDirectory, "origin")
}
