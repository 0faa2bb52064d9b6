package delivery

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestEachPlayerGetsItsJoinAndDrainAnswers(t *testing.T) {
	const sharedURL = "http://shared.invalid"
	for name, testCase := range map[string]struct {
		request                 transport.Request
		hasBackup, hasSharedURL bool
		finalStatus             int
	}{
		"script":    {uncompressedScriptRequest, true, false, 302},
		"Chromium":  {chromiumRequest, false, true, 302},
		"mpv":       {transport.Request{UserAgent: "libmpv"}, false, true, 302},
		"Kodi":      {transport.Request{UserAgent: "Kodi/20", Range: "bytes=0-"}, true, true, 503},
		"GStreamer": {transport.Request{UserAgent: "GStreamer souphttpsrc"}, false, true, 301},
		"ExoPlayer": {transport.Request{UserAgent: "Dalvik/2.1.0"}, true, true, 503},
		"AVPlayer":  {transport.Request{UserAgent: "AppleCoreMedia/1.0.0", Range: "bytes=0-1"}, true, true, 503},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.configure(func(s *Settings) { s.SharedURL = sharedURL })
			f.reportOtherEdges(routing.Load{JoinRoom: 10, SessionRoom: 20, IsHealthy: true})
			joined := f.start(joinPath, testCase.request).finish(200)
			if body := string(joined.Body()); strings.Contains(body, "http://edge-") != testCase.hasBackup || strings.Contains(body, sharedURL) != testCase.hasSharedURL {
				t.Errorf("expected backup %t and shared URL %t in\n%s", testCase.hasBackup, testCase.hasSharedURL, body)
			}
			path := "/live/final/s/" + joined.HeaderValue("Segrelay-Session") + "/low/index.m3u8"
			f.handler.route.DrainState.HasStarted.Store(true)
			if f.start(path, testCase.request).finish(0).HeaderValue("Location") == "" {
				t.Error("expected a redirect at the start of the drain")
			}
			if expected := name != "script"; f.handler.route.DrainState.IsRequired(f.now) != expected {
				t.Errorf("expected the redirect to prolong the drain: %t", expected)
			}
			f.handler.route.DrainState.HasRedirectPeriodEnded.Store(true)
			f.start(path, testCase.request).finish(testCase.finalStatus)
		})
	}
}

func TestOnlyAStalledSteeredPlayerIsInterrupted(t *testing.T) {
	for name, testCase := range map[string]struct {
		reloadDelay     time.Duration
		requestsSegment bool
		expectedStatus  int
	}{
		"stalled hls.js": {0, false, 410},
		"playing hls.js": {0, true, 200},
		"Shaka Player":   {time.Second, false, 200},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			directory := f.join("")
			f.handler.steered.Add(strings.Split(directory, "/")[4])
			f.get(directory+"high/index.m3u8", 200)
			f.now = f.now.Add(testCase.reloadDelay)
			reloadPath, request := directory+"high/index.m3u8?_HLS_msn=110", uncompressedScriptRequest
			reload := f.start(reloadPath, request).requireHeld()
			if testCase.requestsSegment {
				f.get(f.getSegmentPath(directory, "high", 109), 200)
			}
			reload.finish(testCase.expectedStatus)
			f.now = f.now.Add(testCase.reloadDelay)
			f.start(reloadPath, request).finish(200)
		})
	}
}

func TestClientThatLacksSkippedEntriesGetsTheWholePlaylist(t *testing.T) {
	f := newFixture(t)
	path := f.join("") + "low/index.m3u8?_HLS_skip=YES&_HLS_msn="
	requireContains(t, f.get(path+"104", 200), "#EXT-X-SKIP:", "\n104-")
	requireContains(t, f.get(path+"103", 200), "\n103-")
}

func TestSteeringOfPartsLeavesAnExitedEdgeBeforeTheReports(t *testing.T) {
	for wasUp, expectedPriority := range map[bool]string{true: `["backup",`, false: `["home",`} {
		home, backup := newFixture(t), newColdFixture(t, "edge-2")
		home.configure(func(s *Settings) { s.OtherEdges = s.OtherEdges[:1] })
		path := home.join("") + inbound.SteeringName + route.PartSteeringQuery
		homeServer := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		backup.configure(func(s *Settings) { s.OtherEdges = []routing.Edge{{Name: "edge-1", URL: homeServer.URL}} })
		backup.reportOtherEdges(loadWithRoom)
		waitForCheck := func(isUp bool) {
			testutil.WaitUntil(t, 10*time.Second, func() error {
				if result := backup.handler.route.Prober.ExtendProbe(homeServer.URL, edgecall.ProbeRetention); result.IsUp != isUp || result.IsDown == isUp {
					return fmt.Errorf("expected isUp=%t, got %+v", isUp, result)
				}
				return nil
			})
		}
		if wasUp {
			waitForCheck(true)
		}
		homeServer.Close()
		waitForCheck(false)
		requireContains(t, backup.start(path, scriptRequest).finish(200), expectedPriority, `"RELOAD-URI":"http://edge-2.invalid`)
	}
}

func TestSteeringLeavesAnEdgeThatRestartedBetweenTwoRequests(t *testing.T) {
	home, backup := newFixture(t), newColdFixture(t, "edge-2")
	home.configure(func(s *Settings) { s.OtherEdges = s.OtherEdges[:1] })
	path := home.join("") + inbound.SteeringName
	homeServer := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer homeServer.Close()
	var dialCount atomic.Int32
	backup.handler.route.Calls.HTTP.Transport = &http.Transport{DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		if dialCount.Add(1) == 1 {
			return nil, syscall.ECONNREFUSED
		}
		return net.Dial(network, address)
	}}
	backup.configure(func(s *Settings) { s.OtherEdges = []routing.Edge{{Name: "edge-1", URL: homeServer.URL}} })
	backup.reportOtherEdges(loadWithRoom)
	testutil.WaitUntil(t, 10*time.Second, func() error {
		if result := backup.handler.route.Prober.ExtendProbe(homeServer.URL, edgecall.ProbeRetention); !result.IsUp {
			return fmt.Errorf("expected isUp, got %+v", result)
		}
		return nil
	})
	requireContains(t, backup.start(path, scriptRequest).finishAfter(0, 200), `["backup",`)
}
