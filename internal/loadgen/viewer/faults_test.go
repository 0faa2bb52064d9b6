package viewer

import (
	"bytes"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// serveOtherSegment returns a handler that answers segment requests with the one at rewrite(path).
func (f *fixture) serveOtherSegment(rewrite func(string) string) http.HandlerFunc {
	return f.editBodies(".ts", func(request *http.Request, _ []byte) []byte {
		return f.fetchFromOrigin(request, rewrite(request.URL.Path)).Body.Bytes()
	})
}

// failRequests returns a handler that answers with status when matches returns true.
func (f *fixture) failRequests(status int, matches func(*http.Request) bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !matches(request) {
			f.origin.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Retry-After", "1")
		writer.WriteHeader(status)
	}
}

// editNthBody returns a handler that edits only response number index with suffix.
func (f *fixture) editNthBody(suffix string, index int64, edit func([]byte) []byte) http.HandlerFunc {
	var count atomic.Int64
	return f.editBodies(suffix, func(_ *http.Request, body []byte) []byte {
		if count.Add(1) == index {
			return edit(body)
		}
		return body
	})
}

func flipByte(body []byte) []byte {
	body[len(body)/2] ^= 1
	return body
}

func TestPlantedFaultBreaksItsPromise(t *testing.T) {
	t.Parallel()
	for _, fault := range []struct {
		name    string
		promise report.Promise
		message string
		handler func(f *fixture) http.HandlerFunc
	}{
		{"one wrong bit for one viewer", report.RightBytes, "verify", func(f *fixture) http.HandlerFunc { return f.editNthBody(".ts", 25, flipByte) }},
		{"one wrong bit for all viewers", report.RightBytes, "checksum mismatch", func(f *fixture) http.HandlerFunc {
			return f.editBodies(".ts", func(_ *http.Request, body []byte) []byte { return flipByte(body) })
		}},
		{"truncation framed as complete", report.RightBytes, "verify", func(f *fixture) http.HandlerFunc {
			return f.editNthBody(".ts", 25, func(body []byte) []byte { return body[:len(body)-1] })
		}},
		{"another stream", report.RightBytes, `expected stream "final"`, func(f *fixture) http.HandlerFunc {
			return f.serveOtherSegment(strings.NewReplacer("final", "other").Replace)
		}},
		{"another rendition", report.RightBytes, "expected the rendition", func(f *fixture) http.HandlerFunc {
			return f.serveOtherSegment(strings.NewReplacer("1080p", "360p").Replace)
		}},
		{"encoder restart without a discontinuity", report.RightBytes, "another encoder instance", func(f *fixture) http.HandlerFunc {
			return f.editNthBody(".ts", 35, func(body []byte) []byte { f.encoder.Restart(); return body })
		}},
		{"oldest segment lost", report.StaysFetchable, "status 404", func(f *fixture) http.HandlerFunc {
			return f.failRequests(404, func(request *http.Request) bool { return path.Base(request.URL.Path) == "0.ts" })
		}},
		{"stale segment", report.IncreasingNumbers, "holds encoder segment 1", func(f *fixture) http.HandlerFunc {
			return f.serveOtherSegment(func(original string) string { return path.Dir(original) + "/1.ts" })
		}},
		{"playlist moves back", report.IncreasingNumbers, "moved back", func(f *fixture) http.HandlerFunc {
			return f.editNthBody("index.m3u8", 25, func([]byte) []byte { return []byte("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n0.ts\n") })
		}},
		{"numbers skipped", report.IncreasingNumbers, "skipped", func(f *fixture) http.HandlerFunc {
			return f.editNthBody("index.m3u8", 25, func(body []byte) []byte {
				return bytes.Replace(body, []byte("SEQUENCE:"), []byte("SEQUENCE:100"), 1)
			})
		}},
		{"premature announcement", report.ListedDeliverable, "status 404", func(f *fixture) http.HandlerFunc {
			return f.editBodies("index.m3u8", func(_ *http.Request, body []byte) []byte { return append(body, "#EXTINF:1,\n9999.ts\n"...) })
		}},
		{"late segment", report.BoundedDelay, "arrived after", func(f *fixture) http.HandlerFunc {
			return f.editNthBody(".ts", 45, func(body []byte) []byte { time.Sleep(2100 * time.Millisecond); return body })
		}},
		{"stall", report.RefusesJoinsOnly, "stalled", func(f *fixture) http.HandlerFunc {
			return f.editNthBody(".ts", 45, func(body []byte) []byte { time.Sleep(1900 * time.Millisecond); return body })
		}},
		{"admitted viewer refused", report.RefusesJoinsOnly, "refused", func(f *fixture) http.HandlerFunc {
			return f.failRequests(503, func(request *http.Request) bool { return request.URL.Query().Has("_HLS_msn") })
		}},
	} {
		t.Run(fault.name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t)
				load := f.startLoad(f.startServer(fault.handler(f)), Options{MaxDelay: 2 * time.Second})
				result := f.stopWhen(load, func(progress report.Progress) bool {
					return strings.Contains(fmt.Sprint(progress.Messages), fault.message) && progress.Violations > 0
				})
				if err := result.Err(); err == nil || !strings.Contains(err.Error(), string(fault.promise)) || !strings.Contains(fmt.Sprint(result.Violations[fault.promise].Examples), fault.message) {
					t.Errorf("expected an error that names %s, got %v", fault.promise, err)
				}
			})
		})
	}
}

func TestSegmentThatNeverArrivesHasInfiniteDelay(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		var failed atomic.Bool
		server := f.startServer(func(writer http.ResponseWriter, request *http.Request) {
			if failed.Load() && isSegmentRequest(request) {
				panic(http.ErrAbortHandler)
			}
			f.origin.ServeHTTP(writer, request)
		})
		load := f.startLoad(server, Options{MaxDelay: time.Second})
		waitUntil(t, "40 segments", func() bool { return load.Progress().Segments >= 40 })
		failed.Store(true)
		result := f.stopWhen(load, func(p report.Progress) bool { return p.Errors >= 20 })
		if result.Delay.InfiniteCount() < 10 || result.Delay.Quantile(0.99) != report.Infinite || result.Violations[report.BoundedDelay].Count == 0 {
			t.Errorf("expected an infinite delay for each viewer, got:\n%v", result)
		}
	})
}

func TestInterruptedResponseIsAnErrorAndNotWrongBytes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		var count atomic.Int64
		server := f.startServer(func(writer http.ResponseWriter, request *http.Request) {
			if isSegmentRequest(request) && count.Add(1) == 1 {
				body := f.fetchFromOrigin(request, request.URL.Path).Body.Bytes()
				writer.Header().Set("Content-Length", fmt.Sprint(len(body)))
				writer.Write(body[:len(body)/2])
				return
			}
			f.origin.ServeHTTP(writer, request)
		})
		if result := f.stopWhen(f.startLoad(server, Options{}), hasSegments(50)); result.Err() != nil || result.Errors != 1 {
			t.Errorf("expected one error and no violation, got:\n%v", result)
		}
	})
}
