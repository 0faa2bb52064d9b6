package players

import (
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
	kind.script = "window.lateSeekCount = 0; video.onseeking = () => { lateSeekCount += video.currentTime > 2.5; };" + kind.script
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
