package ingest

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// startEncoder pushes four small synthetic renditions to target.
func startEncoder(t *testing.T, target *localcluster.Publisher, streams ...string) *encoder.Encoder {
	return loadtest.StartEncoder(t, encoder.Options{URL: target.URL + "/ingest", Streams: streams, BitrateScale: 0.02})
}

func waitForRole(t *testing.T, target *localcluster.Publisher, role string) {
	t.Helper()
	testutil.WaitUntil(t, waitTimeout, func() error {
		if stream := readStatus(t, target).Streams[streamName]; stream.Role != role || !stream.EncoderLive {
			return fmt.Errorf("%s: expected the role %s with a live encoder, got %+v", target.Name, role, stream)
		}
		return nil
	})
}

// startPair starts an active publisher and a standby, each with an encoder, and a viewer.
func startPair(t *testing.T) (f *fixture, encoder *encoder.Encoder, standby *localcluster.Publisher, watcher *viewer) {
	f = startFixture(t, nil)
	encoder = startEncoder(t, f.publisher, streamName)
	watcher = startViewer(t, f.joinURL, 4)
	standby = cluster.StartPublisher(t, f.cluster)
	startEncoder(t, standby, streamName)
	waitForRole(t, standby, "standby")
	watcher.waitForSegments(0, 5)
	return f, encoder, standby, watcher
}

// readUploadTime verifies a synthetic segment and returns when its upload started.
func readUploadTime(t *testing.T, current received) time.Time {
	t.Helper()
	info, err := encoder.VerifySegment(current.body)
	testutil.Must(t, err)
	return info.UploadStart
}

func TestStandbyTakesOverWithinFourSeconds(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture, *encoder.Encoder){
		"encoder killed":   func(_ *fixture, encoder *encoder.Encoder) { encoder.Stop() },
		"encoder ended":    func(_ *fixture, encoder *encoder.Encoder) { encoder.End() },
		"publisher killed": func(f *fixture, _ *encoder.Encoder) { f.publisher.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			f, encoder, standby, watcher := startPair(t)
			failedAt := time.Now()
			injectFault(f, encoder)
			histories := watcher.waitForSegments(1, 3)
			testutil.Must(t, checkDiscontinuities(histories, 1))
			for rendition, watched := range histories {
				first := watched.split()[1][0]
				delay, backlog := first.listedAt.Sub(failedAt), failedAt.Sub(readUploadTime(t, first))
				if t.Logf("%s: takeover after %s", rendition, delay); delay > 4*time.Second || backlog > 1500*time.Millisecond {
					t.Errorf("%s: the standby's first segment was listed %s after the fault and uploaded %s before it", rendition, delay, backlog)
				}
			}
			waitForRole(t, standby, "active")

			// The repaired pair stays the standby.
			cluster.Restart(t, f.publisher.Process)
			encoder.Restart()
			waitForRole(t, f.publisher, "standby")
			testutil.Must(t, checkDiscontinuities(watcher.waitForSegments(1, len(histories["720p"].split()[1])+3), 1))
		})
	}
}

func TestEncoderRestartLeavesOtherStreamsAlone(t *testing.T) {
	f := startFixture(t, nil)
	encoder := startEncoder(t, f.publisher, streamName)
	startEncoder(t, f.publisher, "studio")
	watcher, studioWatcher := startViewer(t, f.joinURL, 4), startViewer(t, f.cluster.GetNode("edge-1").GetJoinURL("studio"), 4)
	watcher.waitForSegments(0, 3)
	restartedAt := time.Now()
	encoder.Restart()
	histories := watcher.waitForSegments(1, 4)

	testutil.Must(t, checkDiscontinuities(histories, 1))
	testutil.Must(t, checkDiscontinuities(studioWatcher.waitForSegments(0, 6), 0))
	for rendition, watched := range histories {
		for _, current := range watched.split()[1] {
			if readUploadTime(t, current).Before(restartedAt) {
				t.Errorf("%s: MSN %d has a body from before the restart", rendition, current.MSN)
			}
		}
	}
}
