package players

import (
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

// Firefox reports that it is offline on a network without a gateway.
func TestPlayerFailsOverInABrowserThatWronglyReportsOffline(t *testing.T) {
	runInParallel(t)
	live, failsSegments := startBroadcastWithFailingSegments(t)
	viewers := startViewers(t, live.getJoinURL(), embeddedPlayer)
	waitUntilPlaying(t, viewers)
	browsertest.Evaluate[chromedp.Void](t, viewers[0].tab, "void Object.defineProperty(navigator, 'onLine', { value: false })")
	faultTime := markEvent(viewers, "fail the home edge's segments")
	failsSegments.Store(true)
	time.Sleep(steadyDuration + 2*time.Second) // exceeds the buffer
	requirePlayback(t, viewers[0], faultTime, maxSteadyFreeze)
}

// startBroadcastWithFailingSegments returns a broadcast whose home edge aborts every segment request while the flag is set.
func startBroadcastWithFailingSegments(t *testing.T) (*broadcast, *atomic.Bool) {
	var failsSegments atomic.Bool
	live := startBroadcast(t, broadcastOptions{configure: func(settings *config.Cluster) {
		insertProxy(t, &settings.Nodes[1], func(writer http.ResponseWriter, request *http.Request, edge http.Handler) {
			if _, isSegment := parseSegmentID(request.URL.Path); isSegment && failsSegments.Load() {
				panic(http.ErrAbortHandler)
			}
			edge.ServeHTTP(writer, request)
		})
	}})
	return live, &failsSegments
}

func TestSteeringResponseFromBeforeAFailoverDoesNotUndoIt(t *testing.T) {
	runInParallel(t)
	live, failsSegments := startBroadcastWithFailingSegments(t)
	viewers := startViewers(t, live.getJoinURL(), embeddedPlayer)
	waitUntilPlaying(t, viewers)
	waitForRequest := func(text string) {
		previousCount := viewers[0].countRequests(text)
		testutil.WaitUntil(t, startTimeout, func() error {
			if viewers[0].countRequests(text) == previousCount {
				return fmt.Errorf("no further request for %q", text)
			}
			return nil
		})
	}
	// The backup holds this request for longer than a segment, so the failover precedes its response.
	waitForRequest("steering.json")
	failsSegments.Store(true)
	waitForRequest("_HLS_pathway=backup")
	_, sinceFailover, _ := strings.Cut(viewers[0].formatLog(math.MaxInt), "ERR_EMPTY_RESPONSE")
	_, sinceFailover, _ = strings.Cut(sinceFailover, "index.m3u8?_HLS_msn")
	_, sinceFailover, _ = strings.Cut(sinceFailover, "200 "+live.backup.URL)
	if regexp.MustCompile("GET " + regexp.QuoteMeta(live.home.URL) + `\S*\.m3u8`).MatchString(sinceFailover) {
		t.Errorf("the player returned to the home edge:%s", sinceFailover)
	}
}
