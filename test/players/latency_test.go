package players

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

const (
	warmUpDuration      = 10 * time.Second
	measurementDuration = 30 * time.Second
	recoveryTimeout     = 15 * time.Second
	// A player's latency varies by one part with the time of its join.
	latencyTolerance = config.DefaultPartDuration
)

// requireLatency checks that each viewer has had no freeze since from, and a median latency of at most maxLatency.
func requireLatency(t *testing.T, viewers []viewer, from time.Time, maxLatency time.Duration) (summaries []screenSummary) {
	t.Helper()
	for _, observed := range viewers {
		actual := measureScreen(t, observed, from)
		t.Logf("result: %-26s %v", observed.player.name, actual)
		if observed.player.name != untunedHLSJS.name && (actual.medianLatency > maxLatency || actual.freezeCount > 0) {
			t.Errorf("%s: expected a median of at most %v and no freeze", observed.player.name, maxLatency)
		}
		summaries = append(summaries, actual)
	}
	return summaries
}

func TestLatencyThroughFourTiersMatchesMediaMTX(t *testing.T) {
	testutil.RequireLongMode(t)
	cluster := startLowLatencyCluster(t, twoPerTier, 0)
	_, rtmpURL := startRTMPPublisher(t, cluster)
	peerRTMPURL, peerJoinURL := startMediaMTX(t, cluster)
	startCamera(t, smallLadder, rtmpURL, peerRTMPURL)
	viewers := startClockViewers(t, waitUntilListed(t, cluster), lowLatencyPlayers...)
	peerPlayers := slices.Clone(lowLatencyPlayers[:3])
	for index := range peerPlayers {
		peerPlayers[index].name += " on MediaMTX"
	}
	peerViewers := startClockViewers(t, peerJoinURL, peerPlayers...)
	time.Sleep(warmUpDuration)
	startTime := time.Now()
	time.Sleep(measurementDuration)

	summaries := requireLatency(t, viewers, startTime, time.Second)
	for index, observed := range peerViewers {
		peer := measureScreen(t, observed, startTime)
		t.Logf("result: %-26s %v", observed.player.name, peer)
		if name := viewers[index].player.name; name != untunedHLSJS.name && summaries[index].medianLatency-peer.medianLatency > latencyTolerance {
			t.Errorf("%s: expected at most %v more than with MediaMTX", name, latencyTolerance)
		}
	}
}

// TestLatencyByPartDuration supplies the figures of journal/part-duration.md.
func TestLatencyByPartDuration(t *testing.T) {
	testutil.RequireLongMode(t)
	for _, milliseconds := range []time.Duration{100, 200, 333, 500} {
		partDuration := milliseconds * time.Millisecond
		t.Run(partDuration.String(), func(t *testing.T) {
			cluster := startLowLatencyCluster(t, twoPerTier, partDuration)
			_, rtmpURL := startRTMPPublisher(t, cluster)
			startCamera(t, smallLadder, rtmpURL)
			viewers := startClockViewers(t, waitUntilListed(t, cluster), lowLatencyPlayers...)
			time.Sleep(warmUpDuration)
			startTime := time.Now()
			time.Sleep(measurementDuration)
			for _, observed := range viewers[:3] {
				t.Logf("result: %-26s %v", observed.player.name, measureScreen(t, observed, startTime))
			}
			requireLatency(t, viewers[3:], startTime, 3*partDuration+400*time.Millisecond)
		})
	}
}

func TestLatencyRecoversFromFaults(t *testing.T) {
	testutil.RequireLongMode(t)
	catchUpShaka := player{name: "Shaka documented", library: shakaLibrary, catchesUp: true, script: readSnippet(t, "Shaka Player") + readSnippet(t, "Shaka Player with parts")}
	for _, fault := range []string{"parents crash", "parents hang", "edge crashes", "edge hangs", "encoder crashes", "publisher crashes"} {
		t.Run(fault, func(t *testing.T) {
			cluster := startLowLatencyCluster(t, twoPerTier, 0)
			publisher, rtmpURL := startRTMPPublisher(t, cluster)
			stopCamera := startCamera(t, smallLadder, rtmpURL)
			viewers := startClockViewers(t, waitUntilListed(t, cluster), append(slices.Clone(lowLatencyPlayers), catchUpShaka)...)
			_, standbyURL := startRTMPPublisher(t, cluster)
			startCamera(t, smallLadder, standbyURL)
			time.Sleep(warmUpDuration + rand.N(time.Second))
			var baselines []time.Duration
			for _, observed := range viewers {
				baselines = append(baselines, measureScreen(t, observed, time.Now().Add(-2*time.Second)).medianLatency)
			}

			edge := cluster.GetNode("edge-1")
			ancestors := listAncestors(t, cluster, edge)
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
			case "edge hangs":
				testutil.Must(t, edge.Pause())
			case "encoder crashes":
				stopCamera(syscall.SIGKILL)
			case "publisher crashes":
				publisher.Kill()
			}
			time.Sleep(time.Until(faultTime.Add(recoveryTimeout + time.Second)))

			for index, observed := range viewers {
				name, whole := observed.player.name, measureScreen(t, observed, faultTime)
				final := measureScreen(t, observed, faultTime.Add(recoveryTimeout-time.Second))
				t.Logf("result: %-18s %.2f s before, %.2f s after, %d freezes, longest gap %.2f s",
					name, baselines[index].Seconds(), final.medianLatency.Seconds(), whole.freezeCount, whole.longestGap.Seconds())
				if fault == "parents crash" && whole.freezeCount > 0 && name != untunedHLSJS.name {
					t.Errorf("%s: expected no freeze", name)
				}
				if observed.player.catchesUp && (final.medianLatency > min(baselines[index], time.Second)+latencyTolerance || final.freezeCount > 0) {
					t.Errorf("%s: expected the earlier latency within %v", name, recoveryTimeout)
				}
			}
		})
	}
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

func TestWatchPagePlaysPartsAndKeepsItsEdgeWhenTheyPause(t *testing.T) {
	runInParallel(t)
	cluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 2}, 0)
	publisher, rtmpURL := startRTMPPublisher(t, cluster)
	startCamera(t, smallLadder, rtmpURL)
	page := startViewers(t, waitUntilListed(t, cluster), watchPage)[0]
	const maxDelaySeconds = 2 // Whole segments take at least 3.
	waitForLiveEdge(t, page, startTimeout, maxDelaySeconds)
	for _, pause := range []time.Duration{time.Second, 3 * time.Second} {
		testutil.Must(t, publisher.Pause())
		time.Sleep(pause)
		testutil.Must(t, publisher.Resume())
		time.Sleep(time.Second)
		waitForLiveEdge(t, page, recoveryTimeout, maxDelaySeconds)
	}
	if events := browsertest.Evaluate[int](t, page.tab, "events.children.length"); events != 1 {
		t.Errorf("expected the page to stay on edge-1, got the events %q", readPageText(t, page, "events"))
	}
}
