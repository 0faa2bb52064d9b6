package players

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

// With fMP4, the initialization section triggers Shaka Player's first seek before anything is buffered.
func TestDefaultShakaLearnsItsPositionInAShortFirstPlaylist(t *testing.T) {
	runInParallel(t)
	kind := defaultShaka
	kind.script = `window.hasStarted = false;
		shaka.Player = class extends shaka.Player {
			constructor() {
				super();
				this.addEventListener('started', () => { hasStarted = true; });
			}
		};` + kind.script
	testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 2}, 0)
	_, rtmpURL := startRTMPPublisher(t, testCluster)
	startCamera(t, smallLadder, rtmpURL)
	for range 3 {
		observed := startPlayingViewer(t, waitUntilListed(t, testCluster)+"?latency=normal", kind)
		time.Sleep(500 * time.Millisecond)
		if !browsertest.Evaluate[bool](t, observed.tab, "hasStarted") {
			t.Fatalf("expected the event started; the log ends:\n%s", observed.formatLog(failureLogLineCount))
		}
	}
}
