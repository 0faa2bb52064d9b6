package players

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// TestPlayersSurviveStepDownAndHeldBackSwitch first lets a proxy answer as an edge does that has lost
// capacity, so that all players step down. The edge's max_bandwidth then holds back their return.
func TestPlayersSurviveStepDownAndHeldBackSwitch(t *testing.T) {
	testutil.RequireLongMode(t)
	runInParallel(t)
	var isSteppingDown atomic.Bool
	live := startBroadcast(t, broadcastOptions{sizes: config.TierSizes{Origins: 1, Edges: 1}, configure: func(settings *config.Cluster) {
		insertProxy(t, &settings.Nodes[1], func(writer http.ResponseWriter, request *http.Request, edge http.Handler) {
			if path := request.URL.Path; isSteppingDown.Load() && strings.HasSuffix(path, "/index.m3u8") && !strings.Contains(path, "/72p/") {
				writer.Header().Set("Access-Control-Allow-Origin", "*")
				writer.Header().Set("Cache-Control", "no-store")
				http.Error(writer, "no room", http.StatusGone)
				return
			}
			edge.ServeHTTP(writer, request)
		})
	}})
	viewers := startViewers(t, live.getJoinURL(), slices.Concat(documentedPlayers, defaultPlayers, []player{exoPlayer})...)
	waitUntilPlaying(t, viewers)

	start := markEvent(viewers, "step down")
	isSteppingDown.Store(true)
	time.Sleep(observationDuration)
	for _, observed := range viewers {
		requirePlayback(t, observed, start, computeMaxFreeze(promisedDelay))
	}

	start = markEvent(viewers, "lower max_bandwidth")
	testutil.Must(t, live.cluster.EditConfig(func(settings *config.Cluster) { settings.Viewer.MaxBandwidth = 1e6 }))
	testutil.Must(t, live.home.Reload())
	time.Sleep(time.Second)
	isSteppingDown.Store(false)
	time.Sleep(exoExclusionDuration) // video.js excludes a variant for as long.
	for _, observed := range viewers {
		t.Logf("%-20s got status 410 %d times", observed.player.name, strings.Count(observed.formatLog(math.MaxInt), " 410 http"))
		requirePlayback(t, observed, start, maxSteadyFreeze)
	}
	if cluster.ReadMetric(t, live.home, `segrelay_viewer_refusals_total`) == 0 {
		t.Error("expected the edge to hold back a switch")
	}
}

// TestPlayersThatEndOnAnErrorFollowARedirectToALowerVariant lets a proxy answer as an edge does that refuses a variant, and then admits it again.
func TestPlayersThatEndOnAnErrorFollowARedirectToALowerVariant(t *testing.T) {
	testutil.RequireLongMode(t)
	t.Parallel()
	for name, format := range map[string]streamFormat{"MPEG-TS": {}, "fMP4": {isFragmentedMP4: true}} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			var isSteppingDown atomic.Bool
			live := startBroadcast(t, broadcastOptions{format: format, sizes: config.TierSizes{Origins: 1, Edges: 1}, configure: func(settings *config.Cluster) {
				insertProxy(t, &settings.Nodes[1], func(writer http.ResponseWriter, request *http.Request, edge http.Handler) {
					if path := request.URL.Path; isSteppingDown.Load() && strings.HasSuffix(path, "/index.m3u8") && !strings.Contains(path, "/72p/") {
						writer.Header().Set("Cache-Control", "no-store")
						writer.Header().Set("Location", "../72p/index.m3u8?"+request.URL.RawQuery)
						writer.WriteHeader(http.StatusFound)
						return
					}
					edge.ServeHTTP(writer, request)
				})
			}})
			viewers := startViewers(t, live.getJoinURL(), chromiumNative, gstreamer)
			waitUntilPlaying(t, viewers)
			start := markEvent(viewers, "step down")
			for _, isRefused := range []bool{true, false} {
				isSteppingDown.Store(isRefused)
				time.Sleep(observationDuration)
			}
			for _, observed := range viewers {
				requirePlayback(t, observed, start, maxSteadyFreeze)
			}
		})
	}
}
