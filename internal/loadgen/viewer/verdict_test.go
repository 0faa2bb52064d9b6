package viewer

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

func TestOtherStreamIsDetectedAtEveryJoinURL(t *testing.T) {
	for _, path := range []string{"/join/final.m3u8", "/cdn/final/master.m3u8", "/jwt/a.b.c/cdn/final/master.m3u8", testJoinPath} {
		t.Run(path, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t)
				target := f.startServer(f.origin.ServeHTTP).URL + "/live/other/master.m3u8"
				server := f.startServer(http.RedirectHandler(target, http.StatusFound).ServeHTTP)
				load := f.startLoad(server, Options{URLs: []string{server.URL + path}, Viewers: 1})
				time.Sleep(time.Second)
				if result := load.Stop(); result.Violations[report.RightBytes].Count == 0 {
					t.Errorf("expected a violation of P1, got:\n%v", result)
				}
			})
		})
	}
}

func TestJoinsThatFailWithoutRetryAfterBreakP6(t *testing.T) {
	for status, duration := range map[int]time.Duration{http.StatusServiceUnavailable: time.Second, http.StatusBadGateway: 8 * time.Second} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t)
				var joinCount atomic.Int64
				load := f.startLoad(f.startServer(func(writer http.ResponseWriter, request *http.Request) {
					if request.URL.Path == testJoinPath && joinCount.Add(1) > 1 {
						writer.WriteHeader(status)
					} else {
						f.origin.ServeHTTP(writer, request)
					}
				}), Options{Viewers: 2})
				time.Sleep(duration)
				if result := load.Stop(); result.Violations[report.RefusesJoinsOnly].Count == 0 {
					t.Errorf("expected a violation of P6, got:\n%v", result)
				}
			})
		})
	}
}

func TestFinalStallIsJudgedByWhatFollows(t *testing.T) {
	for name, isRelayFault := range map[string]bool{"end": false, "resumption": false, "nothing": true} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t)
				var hasEnded atomic.Bool
				load := f.startLoad(f.startServer(f.editBodies("index.m3u8", func(_ *http.Request, body []byte) []byte {
					if hasEnded.Load() {
						return append(bytes.Clone(body), "#EXT-X-ENDLIST\n"...)
					}
					return body
				})), Options{Viewers: 2})
				time.Sleep(2 * time.Second)
				f.encoder.Pause()
				time.Sleep(8 * time.Second)
				time.AfterFunc(20*time.Second, map[string]func(){"end": func() { hasEnded.Store(true) }, "resumption": f.encoder.Resume, "nothing": func() {}}[name])
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				if result := load.StopAfterStalls(ctx); (result.Err() != nil) != isRelayFault {
					t.Errorf("expected a broken promise: %t, got:\n%v", isRelayFault, result)
				}
			})
		})
	}
}

func TestOutageOfRealVideoIsExemptOnlyAtADiscontinuity(t *testing.T) {
	for _, tag := range []string{"#EXT-X-DISCONTINUITY\n", ""} {
		t.Run(tag, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t)
				startedAt := time.Now()
				load := f.startLoad(f.startServer(func(writer http.ResponseWriter, request *http.Request) {
					if !strings.HasSuffix(request.URL.Path, ".m3u8") {
						fmt.Fprint(writer, request.URL.Path)
						return
					}
					fmt.Fprint(writer, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n")
					for msn := range max(5, int(time.Since(startedAt).Seconds())-2) {
						fmt.Fprintf(writer, "%s#EXTINF:1,\n%d.ts\n", map[int]string{5: tag}[msn], msn)
					}
				}), Options{Viewers: 1})
				time.Sleep(15 * time.Second)
				if result := load.Stop(); result.Stalls == 0 || (result.Err() == nil) != (tag != "") {
					t.Errorf("expected a stall that is exempt: %t, got:\n%v", tag != "", result)
				}
			})
		})
	}
}
