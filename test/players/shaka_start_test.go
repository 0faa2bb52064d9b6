package players

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

// With fMP4, Shaka Player's first seek precedes all media. If the browser ignores it, the player seeks again
// seconds later, or stops loading at its buffering goal of 10 s.
func TestDefaultShakaPlaysOnFromAShortFirstPlaylist(t *testing.T) {
	runInParallel(t)
	kind := defaultShaka
	kind.script = strings.Replace(kind.script, "await", `
		window.lateSeekCount = 0;
		video.onseeking = () => { lateSeekCount += video.currentTime > 2.5; };
		// As on a household line, a segment arrives later than its initialization section.
		player.getNetworkingEngine().registerResponseFilter((_, {uri}) => uri.endsWith('.m4s') && new Promise((resolve) => setTimeout(resolve, 25)));
		await`, 1)
	testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 2}, 0)
	_, rtmpURL := startRTMPPublisher(t, testCluster)
	startCamera(t, smallLadder, rtmpURL)
	observed := startPlayingViewer(t, waitUntilListed(t, testCluster)+"?latency=normal", kind)
	startTime := time.Now()
	time.Sleep(14 * time.Second)
	requirePlayback(t, observed, startTime, maxSteadyFreeze)
	if count := browsertest.Evaluate[int](t, observed.tab, "lateSeekCount"); count > 0 {
		t.Errorf("expected no seek after the start, got %d", count)
	}
}
