package durability

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/diskstore/diskstoretest"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// startPreviousBroadcast is startBroadcast with the executable that SEGRELAY_PREVIOUS_BINARY names.
func startPreviousBroadcast(t *testing.T) *broadcast {
	previousBinary := os.Getenv("SEGRELAY_PREVIOUS_BINARY")
	if previousBinary == "" {
		t.Skip("SEGRELAY_PREVIOUS_BINARY is not set")
	}
	t.Parallel()
	created := cluster.CreateWithRelease(t, previousBinary, config.TierSizes{Origins: 2}, []string{"a"})
	b := &broadcast{t: t, cluster: created, origin1: created.GetNode("origin-1"), origin2: created.GetNode("origin-2"), recording: NewRecording(streamName)}
	b.start()
	b.recordSaved(b.origin1)
	return b
}

// listStoredNames returns the segments that a restart would load from directory, and the number of files with one segment.
func listStoredNames(t *testing.T, directory string) (names []string, segmentFileCount int) {
	segments, err := diskstoretest.ListSegments(t, directory)
	testutil.Must(t, err)
	for _, stored := range segments {
		names = append(names, stored.Rendition+"/"+stored.FileName())
	}
	paths, err := filepath.Glob(filepath.Join(directory, "v1", "*.segment"))
	testutil.Must(t, err)
	return names, len(paths)
}

// migrateWithKills kills process later and later after its start, until its directory has no segment files.
func migrateWithKills(t *testing.T, process *localcluster.Process, directory string) {
	expected, segmentFileCount := listStoredNames(t, directory)
	process.Binary = cluster.BuildBinary(t)
	interruptionCount := 0
	for delay := 5 * time.Millisecond; segmentFileCount > 0; delay += delay / 4 {
		if delay > waitTimeout {
			t.Fatalf("%s: %d segment files remain", directory, segmentFileCount)
		}
		testutil.Must(t, process.Start())
		time.Sleep(delay)
		process.Kill()
		var actual []string
		actual, segmentFileCount = listStoredNames(t, directory)
		if index := slices.IndexFunc(expected, func(name string) bool { return !slices.Contains(actual, name) }); index >= 0 {
			t.Fatalf("%s lacks %s after a kill at %v", directory, expected[index], delay)
		}
		if logPaths, _ := filepath.Glob(filepath.Join(directory, "v1", "*.log")); len(logPaths) > 0 && segmentFileCount > 0 {
			interruptionCount++
		}
	}
	t.Logf("%s: %d segments survived %d kills during their migration", directory, len(expected), interruptionCount)
}

func TestDirectoriesOfThePreviousReleaseSurviveKillsDuringTheirMigration(t *testing.T) {
	b := startPreviousBroadcast(t)
	for _, process := range b.cluster.ListProcesses() {
		process.Kill()
	}
	b.encoder.Stop()
	migrateWithKills(t, b.origin1.Process, getStoreDirectory(b.origin1))
	migrateWithKills(t, b.publisher.Process, b.publisher.DataDirectory)
	b.verifyDiskAlone(b.origin1)
}

func TestDowngradedOriginCopiesTheWindowFromItsPeer(t *testing.T) {
	b := startPreviousBroadcast(t)
	b.stopPublisher()
	previousBinary := b.origin1.Binary
	b.origin1.Kill()
	migrateWithKills(t, b.origin1.Process, getStoreDirectory(b.origin1))
	b.origin1.Binary = previousBinary
	cluster.Restart(t, b.origin1.Process)
	b.verifyDiskAlone(b.origin1)
	b.origin1.Binary = cluster.BuildBinary(t)
	b.verifyDiskAlone(b.origin1)
}
