package viewer

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/tick"
)

// waitForSessions waits until condition holds for each of the 10 viewers of load.
func (f *fixture) waitForSessions(load *Load, description string, condition func(report.Session) bool) {
	f.t.Helper()
	waitUntil(f.t, description, func() bool {
		return len(slices.DeleteFunc(load.ListSessions(), func(s report.Session) bool { return !condition(s) })) == 10
	})
}

func TestAdaptiveViewersSwitchUpAndAbandonASlowSegment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		var isSlow, wasCancelled atomic.Bool
		var connections sync.Map
		server := f.newServer(func(writer http.ResponseWriter, request *http.Request) {
			if connections.Store(request.RemoteAddr, true); !isSlow.Load() || !isSegmentRequest(request) {
				f.origin.ServeHTTP(writer, request)
				return
			}
			body := f.fetchFromOrigin(request, request.URL.Path).Body.Bytes()
			writer.Header().Set("Content-Length", fmt.Sprint(len(body)))
			for chunk := range slices.Chunk(body, 4000) { // 640 kbit/s
				writer.Write(chunk)
				writer.(http.Flusher).Flush()
				if !tick.SleepUntil(request.Context(), time.Now().Add(50*time.Millisecond)) && len(chunk) == 4000 {
					wasCancelled.Store(true)
				}
			}
		})
		server.EnableHTTP2 = true
		server.StartTLS()
		load := f.startLoad(server, Options{Adaptive: true, HTTP2: true})
		f.waitForSessions(load, "the highest rendition", func(s report.Session) bool { return s.Bandwidth == 3_000_000 })
		isSlow.Store(true)
		f.waitForSessions(load, "the lowest rendition", func(s report.Session) bool { return s.Bandwidth == 400_000 })
		if result := load.Stop(); !wasCancelled.Load() || result.Errors > 0 || result.Violations[report.BoundedDelay].Count > 0 || len(maps.Collect(connections.Range)) != 10 {
			t.Errorf("expected a cancelled request and no error, late segment or second connection, got:\n%v", result)
		}
	})
}

func TestViewersStepDownFromWithdrawnRenditions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		var isWithdrawn atomic.Bool
		load := f.startLoad(f.startServer(f.failRequests(http.StatusGone, func(request *http.Request) bool {
			return isWithdrawn.Load() && !isSegmentRequest(request) && !strings.Contains(request.URL.Path, "540p")
		})), Options{RenditionWeights: []float64{0, 0, 0, 1}})
		f.waitForSessions(load, "a live segment", func(s report.Session) bool { return s.MaxDelay > 0 })
		isWithdrawn.Store(true)
		f.waitForSessions(load, "two step-downs", func(s report.Session) bool { return len(s.StepDowns) == 2 && s.Bandwidth == 800_000 })
		requireClean(t, load.Stop())
	})
}

func TestViewersFollowRedirectsRepeatedly(t *testing.T) {
	t.Parallel()
	for _, forgetRedirects := range []bool{false, true} {
		t.Run(fmt.Sprint("ForgetRedirects=", forgetRedirects), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t)
				var owner atomic.Pointer[httptest.Server]
				var servers []*httptest.Server
				for range 3 {
					servers = append(servers, f.startServer(func(writer http.ResponseWriter, request *http.Request) {
						if target := owner.Load().URL; target != "http://"+request.Host && !isSegmentRequest(request) {
							http.Redirect(writer, request, target+request.RequestURI, http.StatusFound)
							return
						}
						f.origin.ServeHTTP(writer, request)
					}))
				}
				owner.Store(servers[0])
				load := f.startLoad(servers[0], Options{ForgetRedirects: forgetRedirects})
				f.waitForSessions(load, "playback", report.Session.HasStarted)
				for index := range maxRedirectCount + 1 {
					owner.Store(servers[(index+1)%len(servers)])
					f.waitForSessions(load, "the next move", func(s report.Session) bool {
						return len(s.Moves) == index+1 && s.Moves[index].Redirected && "http://"+s.Server == owner.Load().URL
					})
				}
				requireClean(t, load.Stop())
			})
		})
	}
}

func TestReloadTimeoutsInAnOutageAreNoFailures(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		server := f.startServer(f.origin.ServeHTTP)
		load := f.startLoad(server, Options{}) // It meets the server's timeout of 3 s.
		f.waitForSessions(load, "playback", report.Session.HasStarted)
		f.encoder.Pause()
		f.waitForSessions(load, "a stall in progress", func(s report.Session) bool {
			return len(s.Stalls) == 1 && s.Stalls[0].Duration() > 2500*time.Millisecond
		})
		f.encoder.Resume()
		f.waitForSessions(load, "a full buffer", func(s report.Session) bool { return time.Until(s.BufferEnd) > testSegmentDuration })
		for _, s := range load.ListSessions() {
			if len(s.Stalls) != 1 || len(s.ListStallsOutside(f.encoder.ListOutages()...)) > 0 || len(s.Failures) > 0 {
				t.Errorf("expected one exempt stall and no failure, got %+v", s)
			}
		}
	})
}
