package parts

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	loadencoder "github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	loadviewer "github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

type takeoverFault func(*testing.T, *localcluster.Publisher, *loadencoder.Encoder)

func TestNoViewerStallsAtATakeover(t *testing.T) {
	for name, injectFault := range map[string]takeoverFault{
		"encoder stops":     func(_ *testing.T, _ *localcluster.Publisher, active *loadencoder.Encoder) { active.Stop() },
		"publisher crashes": func(_ *testing.T, active *localcluster.Publisher, _ *loadencoder.Encoder) { active.Kill() },
		"publisher hangs": func(t *testing.T, active *localcluster.Publisher, _ *loadencoder.Encoder) {
			testutil.Must(t, active.Pause())
		},
		"publisher drains": func(t *testing.T, active *localcluster.Publisher, _ *loadencoder.Encoder) {
			testutil.Must(t, active.Terminate(t.Context()))
		},
	} {
		t.Run(name+" beside a paused shield", func(t *testing.T) { checkTakeover(t, "shield-2", 4, injectFault) })
		// A single rendition has the shortest PART-HOLD-BACK.
		t.Run(name+" beside a paused origin", func(t *testing.T) {
			testutil.RequireLongMode(t)
			checkTakeover(t, "origin-2", 1, injectFault)
		})
	}
}

func TestNoViewerStallsWhenTheWriterHangsWithAnOrigin(t *testing.T) {
	for _, origin := range []string{"origin-1", "origin-2"} {
		t.Run(origin, func(t *testing.T) {
			checkTakeover(t, "", 4, func(t *testing.T, active *localcluster.Publisher, _ *loadencoder.Encoder) {
				testutil.Must(t, active.Pause())
			}, origin)
		})
	}
}

// checkTakeover pauses the node pausedNodeName, unless that is empty, before the standby starts, and hungNodeNames with injectFault.
func checkTakeover(t *testing.T, pausedNodeName string, renditionCount int, injectFault takeoverFault, hungNodeNames ...string) {
	t.Parallel()
	testCluster := cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 2, Shields: 2, Edges: 2}, Configure: func(settings *config.Cluster) {
		settings.Streams = []config.Stream{{Name: streamName, Prewarm: true}}
	}})
	startPair := func() (*localcluster.Publisher, *loadencoder.Encoder) {
		publisher := cluster.StartPublisher(t, testCluster)
		return publisher, loadtest.StartEncoder(t, loadencoder.Options{
			URL: publisher.URL + "/ingest", Streams: []string{streamName}, BitrateScale: 0.02, PartDuration: 200 * time.Millisecond, InitialSegments: 4,
			Renditions: loadencoder.ReferenceRenditions()[:renditionCount],
		})
	}
	publisher, active := startPair()
	// The second pair must not win the first claim.
	cluster.WaitForMetric(t, timeout, testCluster.GetNode("origin-1"), "segrelay_origin_uploads_total", func(count float64) bool { return count > 0 })
	if pausedNodeName != "" {
		testutil.Must(t, testCluster.GetNode(pausedNodeName).Pause()) // A claim must not wait for it.
	}
	time.Sleep(rand.N(time.Second)) // The keyframes of the two encoders are not aligned.
	startPair()
	time.Sleep(3 * time.Second) // The standby's parts have shown their interval, and the viewers start among parts.
	load := loadtest.StartPlaying(t, timeout, loadviewer.Options{
		URLs: []string{testCluster.GetNode("edge-1").GetJoinURL(streamName)}, Viewers: 40, JoinRate: 40, LowLatencyFraction: 0.75, KeepSessions: true,
	})
	time.Sleep(time.Second + rand.N(time.Second))
	injectFault(t, publisher, active)
	for _, name := range hungNodeNames {
		testutil.Must(t, testCluster.GetNode(name).Pause())
	}
	time.Sleep(4 * time.Second) // longer than any viewer's buffer
	report := load.Stop()
	var stalledDuration time.Duration
	for _, session := range load.ListSessions() {
		for _, stall := range session.Stalls {
			stalledDuration += stall.Duration()
		}
	}
	t.Logf("result: %d stalls of %d viewers of parts and %d of %d others, for %.1f s in all", report.PartStalls, report.PartJoins,
		report.Stalls-report.PartStalls, report.Joins-report.PartJoins, stalledDuration.Seconds())
	loadtest.RequireNoStall(t, report)
	if report.Failovers > 0 || report.Discontinuities != report.Joins || report.PartJoins == 0 {
		t.Errorf("expected one discontinuity for each viewer, and no failover, got:\n%v", report)
	}
}
