package players

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

// Firefox reports that it is offline on a network without a gateway.
func TestPlayerFailsOverInABrowserThatWronglyReportsOffline(t *testing.T) {
	runInParallel(t)
	var failsSegments atomic.Bool
	live := startBroadcast(t, broadcastOptions{configure: func(settings *config.Cluster) {
		insertProxy(t, &settings.Nodes[1], func(writer http.ResponseWriter, request *http.Request, edge http.Handler) {
			if _, isSegment := parseSegmentID(request.URL.Path); isSegment && failsSegments.Load() {
				panic(http.ErrAbortHandler)
			}
			edge.ServeHTTP(writer, request)
		})
	}})
	viewers := startViewers(t, live.getJoinURL(), embeddedPlayer)
	waitUntilPlaying(t, viewers)
	browsertest.Evaluate[chromedp.Void](t, viewers[0].tab, "void Object.defineProperty(navigator, 'onLine', { value: false })")
	faultTime := markEvent(viewers, "fail the home edge's segments")
	failsSegments.Store(true)
	time.Sleep(steadyDuration + 2*time.Second) // exceeds the buffer
	requirePlayback(t, viewers[0], faultTime, maxSteadyFreeze)
}
