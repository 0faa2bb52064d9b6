package players

import (
	"fmt"
	"math"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func readPageText(t *testing.T, page viewer, elementID string) string {
	t.Helper()
	return browsertest.Evaluate[string](t, page.tab, fmt.Sprintf("document.getElementById(%q).textContent", elementID))
}

func waitForPageText(t *testing.T, page viewer, elementID, expected string) {
	t.Helper()
	testutil.WaitUntil(t, startTimeout, func() error {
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
	waitForPageText(t, page, "message", "The broadcast is full")
	saveScreenshot(t, page.tab, "refused")
	time.Sleep(3 * time.Second) // every player gives up within this time by default
	for _, observed := range viewers {
		if len(observed.getReceipts()) > 0 {
			t.Fatalf("%s was admitted to a full edge", observed.player.name)
		}
	}

	testutil.Must(t, live.cluster.EditConfig(func(settings *config.Cluster) { settings.Viewer.MaxViewers = 100 }))
	testutil.Must(t, live.home.Reload())
	waitUntilPlaying(t, viewers)
}

// waitForLiveEdge waits until page is live with a delay of at most maxDelaySeconds, and returns that delay.
func waitForLiveEdge(t *testing.T, page viewer, timeout time.Duration, maxDelaySeconds float64) (delaySeconds float64) {
	t.Helper()
	testutil.WaitUntil(t, timeout, func() error {
		state, delay := readPageText(t, page, "state"), readPageText(t, page, "delay")
		if _, err := fmt.Sscan(delay, &delaySeconds); err != nil || state != "live" || delaySeconds > maxDelaySeconds {
			return fmt.Errorf("expected the state live with a delay of at most %.1f s, got %s with %s", maxDelaySeconds, state, delay)
		}
		return nil
	})
	return delaySeconds
}

// waitWithoutLiveState waits until page has shown the state expected for duration, and fails if it shows live before.
func waitWithoutLiveState(t *testing.T, page viewer, expected string, duration time.Duration) {
	t.Helper()
	startTime := time.Now()
	testutil.WaitUntil(t, startTimeout, func() error {
		actual := readPageText(t, page, "state")
		if actual == "live" {
			t.Fatalf("the page shows old video as live; expected the state %s", expected)
		} else if actual != expected {
			startTime = time.Now()
		}
		if time.Since(startTime) < duration {
			return fmt.Errorf("expected the state %s for %v, got %s", expected, duration, actual)
		}
		return nil
	})
}

func TestWatchPageSurvivesTheLossOfEachEdgeInTurn(t *testing.T) {
	runInParallel(t)
	const edgeCount = 4
	live := startBroadcast(t, broadcastOptions{sizes: config.TierSizes{Origins: 1, Edges: edgeCount}, configure: assignHostNames})
	kind := watchPage
	for _, edge := range live.cluster.Config().ListEnabledNodes(config.TierEdge)[1:] {
		kind.otherEdgeURLs = append(kind.otherEdgeURLs, edge.URL)
	}
	viewers := startViewers(t, live.getJoinURL(), kind)
	page := viewers[0]
	waitUntilPlaying(t, viewers)
	startTime := time.Now()
	for range edgeCount - 1 {
		edge := live.cluster.GetNode(readPageText(t, page, "edge"))
		markEvent(viewers, "kill "+edge.Name)
		edge.Kill()
		waitForPageText(t, page, "events", "Moved from "+edge.Name)
		time.Sleep(2 * time.Second)
	}
	requirePlayback(t, page, startTime, computeMaxFreeze(promisedDelay))

	live.cluster.GetNode(readPageText(t, page, "edge")).Kill()
	waitForPageText(t, page, "message", "servers are not responding")
	cluster.Restart(t, live.home.Process)
	waitUntilPlaying(t, viewers)
}

func TestWatchPageNeverShowsAStoppedBroadcastAsLive(t *testing.T) {
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{})
	page := startViewers(t, live.getJoinURL(), watchPage)[0]
	waitForPageText(t, page, "state", "live")

	live.stopEncoder(syscall.SIGKILL)
	latePage := startViewers(t, live.getJoinURL(), watchPage)[0]
	waitWithoutLiveState(t, latePage, "interrupted", time.Second)
	waitForPageText(t, page, "message", "The broadcast is interrupted")
	for _, width := range []int64{390, 1366} {
		testutil.Must(t, chromedp.Do(page.tab, chromedp.EmulateViewport(width, 768)))
		saveScreenshot(t, page.tab, fmt.Sprint("interrupted-", width))
		if clipped := browsertest.ListOverflows(t, page.tab, "html, dt, dd"); len(clipped) > 0 {
			t.Errorf("at a width of %d px, these elements overflow: %q", width, clipped)
		}
	}

	testutil.Must(t, exec.Command(live.home.Binary, "stream", "end", streamName, "--publisher", getOrigin(t, live.ingestURL)).Run())
	waitWithoutLiveState(t, page, "ended", time.Second)
	joinCount := page.countRequests("/master.m3u8")
	latePage = startViewers(t, live.getJoinURL(), watchPage)[0]
	waitWithoutLiveState(t, latePage, "ended", 8*time.Second) // exceeds the interval of the poll for a restart
	if played := latePage.measurePlayback(time.Time{}, time.Now()).played; played > 0 || page.countRequests("/master.m3u8") > joinCount {
		t.Errorf("expected no playback and no further join after the end, got %v and %d", played, page.countRequests("/master.m3u8")-joinCount)
	}

	live.startEncoder(t)
	waitForPageText(t, page, "state", "live")
	waitForPageText(t, latePage, "state", "live")
	// A viewer who is watching plays the last segments first.
	testutil.Must(t, exec.Command(live.home.Binary, "stream", "end", streamName, "--publisher", getOrigin(t, live.ingestURL)).Run())
	live.stopEncoder(syscall.SIGKILL)
	waitForPageText(t, page, "state", "ended")
	live.startEncoder(t)
	waitForPageText(t, page, "state", "live")
}

func TestWatchPageNamesConnectionFaultsAndReturnsToTheLiveEdge(t *testing.T) {
	runInParallel(t)
	const video = "document.querySelector('video')"
	live := startBroadcast(t, broadcastOptions{})
	viewers := startViewers(t, live.getJoinURL(), watchPage)
	page := viewers[0]
	maxDelaySeconds := waitForLiveEdge(t, page, startTimeout, math.Inf(1)) + 2

	setConnection(t, page.tab, 8000) // a third of the lowest rendition's rate
	waitForPageText(t, page, "message", "Your connection is too slow")
	limitRequests(t, page.tab, 0) // The edges and the page's own server fail together, as under segrelay up.
	waitForPageText(t, page, "message", "servers are not responding")
	setConnection(t, page.tab, 0)
	waitForPageText(t, page, "message", "Your connection is down")
	setConnection(t, page.tab, -1)
	waitForLiveEdge(t, page, 15*time.Second, maxDelaySeconds)

	browsertest.Evaluate[chromedp.Void](t, page.tab, video+".pause()")
	setConnection(t, page.tab, 0)
	time.Sleep(6 * time.Second) // The session is lost after 5 s.
	setConnection(t, page.tab, -1)
	time.Sleep(5 * time.Second)
	if !browsertest.Evaluate[bool](t, page.tab, video+".paused") || readPageText(t, page, "state") != "paused" {
		t.Fatalf("expected the video to stay paused after a network cut, got the state %s", readPageText(t, page, "state"))
	}
	browsertest.Evaluate[chromedp.Void](t, page.tab, "void "+video+".play()")
	waitForLiveEdge(t, page, 8*time.Second, maxDelaySeconds)
}
