package players

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster/browsertest"
	"github.com/segrelay/segrelay/internal/localcluster/clustertest"
)

func readPageText(t *testing.T, page viewer, elementID string) string {
	t.Helper()
	return browsertest.Evaluate[string](t, page.tab, fmt.Sprintf("document.getElementById(%q).textContent", elementID))
}

func waitForPageText(t *testing.T, page viewer, elementID, expected string) {
	t.Helper()
	clustertest.WaitUntil(t, startTimeout, func() error {
		if actual := readPageText(t, page, elementID); !strings.Contains(actual, expected) {
			return fmt.Errorf("#%s: expected %q, got %q; the page's log ends:\n%s", elementID, expected, actual, page.formatLog(failureLogLineCount))
		}
		return nil
	})
}

func TestDocumentedPlayersRetryRefusedJoin(t *testing.T) {
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{configure: func(settings *config.Cluster) { settings.Viewer.MaxViewers = 1 }})
	waitUntilPlaying(t, startViewers(t, live.getJoinURL(), ffmpeg))

	viewers := startViewers(t, live.getJoinURL(), documentedPlayers...)
	page := viewers[len(viewers)-1]
	waitForPageText(t, page, "message", "Join refused with status 503")
	saveScreenshot(t, page.tab, "refused")
	time.Sleep(3 * time.Second) // every player gives up within this time by default
	for _, observed := range viewers {
		if len(observed.getReceipts()) > 0 {
			t.Fatalf("%s was admitted to a full edge", observed.player.name)
		}
	}

	clustertest.Must(t, live.cluster.EditConfig(func(settings *config.Cluster) { settings.Viewer.MaxViewers = 100 }))
	clustertest.Must(t, live.home.Reload())
	waitUntilPlaying(t, viewers)
}

func TestWatchPageRecoversFromLossOfAllEdgesAndEndOfStream(t *testing.T) {
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{configure: func(settings *config.Cluster) { settings.Ingest.EndGracePeriod = time.Second }})
	viewers := startViewers(t, live.getJoinURL(), watchPage)
	page := viewers[0]
	waitUntilPlaying(t, viewers)

	markEvent(viewers, "kill both edges")
	live.home.Kill()
	live.backup.Kill()
	waitForPageText(t, page, "message", "Cannot reach edge-1")
	clustertest.Restart(t, live.home.Process)
	waitUntilPlaying(t, viewers)

	markEvent(viewers, "end the stream")
	live.stopEncoder(syscall.SIGTERM)
	waitForPageText(t, page, "state", "ended")
	saveScreenshot(t, page.tab, "ended")
	live.startEncoder(t)
	waitUntilPlaying(t, viewers)
	waitForPageText(t, page, "state", "live")
}
