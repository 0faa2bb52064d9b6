package players

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

// With fMP4, Shaka Player's first seek precedes all media. If the browser ignores it and plays before the next attempt,
// the player seeks again seconds later, or stops loading at its buffering goal of 10 s.
func TestDefaultShakaMakesNoSeekThatTheBrowserIgnores(t *testing.T) {
	runInParallel(t)
	kind := defaultShaka
	kind.script = strings.Replace(kind.script, "await", `
		window.ignoredSeekCount = 0;
		const {get, set} = Object.getOwnPropertyDescriptor(HTMLMediaElement.prototype, 'currentTime');
		Object.defineProperty(video, 'currentTime', {get, set(time) {
			ignoredSeekCount += video.seekable.length === 0;
			set.call(video, time);
		}});
		// As on a household line, a segment arrives later than its initialization section.
		player.getNetworkingEngine().registerResponseFilter((_, {uri}) => uri.endsWith('.m4s') && new Promise((resolve) => setTimeout(resolve, 100)));
		await`, 1)
	testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 2}, 0)
	_, rtmpURL := startRTMPPublisher(t, testCluster)
	startCamera(t, smallLadder, rtmpURL)
	observed := startPlayingViewer(t, waitUntilListed(t, testCluster)+"?latency=normal", kind)
	if count := browsertest.Evaluate[int](t, observed.tab, "ignoredSeekCount"); count > 0 {
		t.Errorf("expected no seek without a seekable range, got %d", count)
	}
}
