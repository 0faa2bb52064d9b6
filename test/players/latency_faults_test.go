package players

import (
	"math"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// longFaults interrupt the parts for longer than the hold-back. A player without settings may keep that freeze as latency.
var (
	shortFaults = []string{"parents crash", "parents hang", "edge crashes", "encoder crashes", "publisher crashes"}
	longFaults  = []string{"edge hangs", "watchdog kills the edge", "publisher hangs", "encoder restarts"}
)

func TestLatencyRecoversFromFaults(t *testing.T) {
	testutil.RequireLongMode(t)
	for _, fault := range slices.Concat(shortFaults, longFaults) {
		t.Run(fault+" with one rendition", func(t *testing.T) { checkLatencyRecovery(t, fault, smallLadder) })
		t.Run(fault+" with a ladder", func(t *testing.T) { checkLatencyRecovery(t, fault, []cameraRendition{{180, 1000, 0}, {72, 200, 0}}) })
	}
}

func checkLatencyRecovery(t *testing.T, fault string, ladder []cameraRendition) {
	catchUpShaka := player{
		name: "Shaka documented", library: shakaLibrary, catchesUp: true,
		script: shakaControl + readSnippet(t, "Shaka Player") + readSnippet(t, "Shaka Player with parts"),
	}
	testCluster := startLowLatencyCluster(t, twoPerTier, 0)
	if fault == "edge hangs" {
		cluster.RestartUnsupervised(t, testCluster.GetNode("edge-1").Process)
	}
	publisher, rtmpURL := startRTMPPublisher(t, testCluster)
	stopCamera := startCamera(t, ladder, rtmpURL)
	viewers := startClockViewers(t, waitUntilListed(t, testCluster), append(slices.Clone(lowLatencyPlayers), catchUpShaka)...)
	if fault != "encoder restarts" {
		_, standbyURL := startRTMPPublisher(t, testCluster)
		startCamera(t, ladder, standbyURL)
	}
	time.Sleep(warmUpDuration + rand.N(time.Second))
	var baselines []time.Duration
	for _, observed := range viewers {
		baselines = append(baselines, measureScreen(t, observed, time.Now().Add(-2*time.Second)).medianLatency)
	}

	edge := testCluster.GetNode("edge-1")
	ancestors := listAncestors(t, testCluster, edge)
	faultTime := markEvent(viewers, fault)
	switch fault {
	case "parents crash":
		for _, node := range ancestors {
			node.Kill()
		}
	case "parents hang":
		for _, node := range ancestors {
			testutil.Must(t, node.Pause())
		}
	case "edge crashes":
		edge.Kill()
	case "edge hangs", "watchdog kills the edge":
		testutil.Must(t, edge.Pause())
	case "publisher hangs":
		testutil.Must(t, publisher.Pause())
	case "encoder crashes":
		stopCamera(syscall.SIGKILL)
	case "publisher crashes":
		publisher.Kill()
	case "encoder restarts":
		stopCamera(syscall.SIGKILL)
		time.Sleep(6 * time.Second) // longer than a browser's window
		startCamera(t, ladder, rtmpURL)
	}
	recoveryTime := time.Now().Add(recoveryTimeout)
	time.Sleep(time.Until(recoveryTime.Add(time.Second)))

	for index, observed := range viewers {
		name, whole := observed.player.name, measureScreen(t, observed, faultTime)
		final := measureScreen(t, observed, recoveryTime.Add(-time.Second))
		t.Logf("result: %-18s %.2f s before, %.2f s after, %d freezes, longest gap %.2f s",
			name, baselines[index].Seconds(), final.medianLatency.Seconds(), whole.freezeCount, whole.longestGap.Seconds())
		if fault == "parents crash" && whole.freezeCount > 0 && name != untunedHLSJS.name {
			t.Errorf("%s: expected no freeze", name)
		}
		if maxLatency := computeRecoveredLatency(observed.player, fault, baselines[index], len(ladder)); final.medianLatency > maxLatency || final.freezeCount > 0 && name != untunedHLSJS.name {
			t.Errorf("%s: expected at most %v and no further freeze after %v", name, maxLatency, recoveryTimeout)
		}
	}
	if len(ladder) == 1 {
		return
	}
	// By now a discontinuity has left the window, so a player must align another rendition without it.
	for _, rendition := range slices.Backward(ladder) {
		switchTime := selectRendition(t, viewers, rendition)
		for _, observed := range viewers {
			waitForFrame(t, observed, func(height int) bool { return height == rendition.height })
			if actual := measureScreen(t, observed, switchTime); actual.longestGap > time.Second {
				t.Errorf("%s: expected a later switch to complete by the next keyframe, got %v", observed.player.name, actual)
			}
		}
	}
}

// computeRecoveredLatency returns the greatest latency that kind may keep after a freeze. See journal/design/players/latency-recovery.md.
func computeRecoveredLatency(kind player, fault string, baseline time.Duration, renditionCount int) time.Duration {
	target := time.Second
	if renditionCount > 1 {
		target = 1500 * time.Millisecond
	}
	earlier := min(baseline, target) + latencyTolerance
	switch {
	case kind.catchesUp, kind.name != untunedHLSJS.name && slices.Contains(shortFaults, fault):
		return earlier
	case kind.name == tunedHLSJS.name:
		return max(earlier, time.Second+2*latencyTolerance) // It accelerates only while more than 1 s is buffered.
	}
	return 5 * time.Second // It seeks only when its position has left the window.
}

// listAncestors returns the present parent of node, that node's parent, and so on.
func listAncestors(t *testing.T, cluster *localcluster.Cluster, node *localcluster.Node) (ancestors []*localcluster.Node) {
	for node.Tier != config.TierOrigin {
		parent, err := node.ReadParent(t.Context())
		testutil.Must(t, err)
		node = cluster.GetNode(parent)
		ancestors = append(ancestors, node)
	}
	return ancestors
}

func TestPlayersOfPartsLeaveEdgeThatHangsDuringAPart(t *testing.T) {
	testutil.RequireLongMode(t)
	var armed atomic.Pointer[localcluster.Node]
	testCluster := cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1, Edges: 2}, Configure: func(settings *config.Cluster) {
		configureLowLatency(settings, 0)
		assignHostNames(settings)
		insertProxy(t, &settings.Nodes[1], func(writer http.ResponseWriter, request *http.Request, edge http.Handler) {
			if _, index, isPart := segment.ParsePartName(path.Base(request.URL.Path)); isPart && index == 1 && armed.Load() != nil {
				if err := armed.Load().Pause(); err != nil {
					t.Error(err)
				}
			}
			edge.ServeHTTP(writer, request)
		})
	}})
	cluster.RestartUnsupervised(t, testCluster.GetNode("edge-1").Process)
	_, rtmpURL := startRTMPPublisher(t, testCluster)
	startCamera(t, smallLadder, rtmpURL)
	viewers := startClockViewers(t, waitUntilListed(t, testCluster), lowLatencyEmbedded, catchUpHLSJS)
	time.Sleep(warmUpDuration)
	faultTime := markEvent(viewers, "hang at the next segment's second part")
	armed.Store(testCluster.GetNode("edge-1"))
	time.Sleep(5 * time.Second)
	for _, observed := range viewers {
		actual := measureScreen(t, observed, faultTime)
		t.Logf("result: %-18s %v", observed.player.name, actual)
		if actual.longestGap > time.Second || strings.Contains(observed.formatLog(math.MaxInt), " fatal ") {
			t.Errorf("%s: expected a freeze of at most 1 s and no fatal error", observed.player.name)
		}
	}
}
