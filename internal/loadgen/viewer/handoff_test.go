package viewer

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

func TestHandoffKeepsTheBufferAcrossClocks(t *testing.T) {
	var state []byte
	newLoad := func(clockOffset time.Duration) *Load {
		handoff := &Handoff{Send: func(_ string, sent []byte) { state = sent }}
		return &Load{options: Options{ClockOffset: clockOffset, Handoff: handoff}, recorder: report.NewRecorder(1, clockOffset)}
	}
	sent, now := newViewer(newLoad(time.Minute), viewerProfile{}, nil), time.Now()
	sent.pending, sent.history.bufferEnd, sent.video.mediaTime = &pendingRequest{}, now, now
	sent.video.nextMSN, sent.video.previous = 42, &encoder.SegmentInfo{Number: 7}
	sent.sendHandoff()
	received, err := newLoad(time.Hour).receiveHandoff(state)
	if err != nil {
		t.Fatal(err)
	}
	if shift := received.history.bufferEnd.Sub(now); shift != 59*time.Minute || !received.video.mediaTime.Equal(now) || !received.history.failureTime.IsZero() {
		t.Errorf("expected only the buffer's end to move, by 59m; got %v, %v and %v", shift, received.video.mediaTime, received.history.failureTime)
	}
	if received.video.nextMSN != 42 || received.video.previous.Number != 7 {
		t.Errorf("expected MSN 42 after encoder segment 7, got %+v", received.video)
	}
}

// The viewers ask the backup, are redirected to the primary, and return to the backup when the primary fails.
func TestViewersContinueInTheLoadOfTheirServer(t *testing.T) {
	const viewerCount = 4
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWithParts(t, testSegmentDuration/2)
		var primaryURL atomic.Pointer[string]
		var hasFailed atomic.Bool
		backup := f.startServer(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == testJoinPath {
				http.Redirect(writer, request, *primaryURL.Load()+request.RequestURI, http.StatusFound)
				return
			}
			f.origin.ServeHTTP(writer, request)
		})
		listBackup := f.editBodies("master.m3u8", func(_ *http.Request, body []byte) []byte {
			variants := body[bytes.Index(body, []byte("#EXT-X-STREAM-INF")):]
			return append(body, regexp.MustCompile(`(?m)^[^#\n]`).ReplaceAll(variants, []byte(backup.URL+"/live/final/$0"))...)
		})
		primary := f.startServer(func(writer http.ResponseWriter, request *http.Request) {
			if hasFailed.Load() {
				panic(http.ErrAbortHandler)
			}
			listBackup(writer, request)
		})
		primaryURL.Store(&primary.URL)

		getHost := func(server *httptest.Server) string { return server.Listener.Addr().String() }
		arrivals := map[string]chan []byte{getHost(primary): make(chan []byte, 100), getHost(backup): make(chan []byte, 100)}
		var lastStall atomic.Pointer[report.Incident]
		keepStall := func(incident report.Incident) {
			if incident.Kind == report.IncidentStall {
				lastStall.Store(&incident)
			}
		}
		startLoad := func(server *httptest.Server) (*Load, func()) {
			forwarded, done := make(chan []byte), make(chan struct{})
			go func() {
				defer close(forwarded)
				for {
					select {
					case state := <-arrivals[getHost(server)]:
						forwarded <- state
					case <-done:
						return
					case <-t.Context().Done():
						return
					}
				}
			}()
			return f.startLoad(server, Options{Viewers: viewerCount, LowLatencyFraction: 0.5, SeparateDisplaced: true, OnIncident: keepStall, Handoff: &Handoff{
				IsLocal: func(host string) bool { return host == getHost(server) }, Arrivals: forwarded,
				Send: func(host string, state []byte) {
					if hasFailed.Load() {
						time.Sleep(5 * testSegmentDuration) // Longer than any viewer's buffer.
					}
					arrivals[host] <- state
				},
			}}), func() { close(done) }
		}
		atPrimary, closePrimary := startLoad(primary)
		atBackup, closeBackup := startLoad(backup)
		waitUntil(t, "all viewers to start", func() bool { return atPrimary.Progress().Joins+atBackup.Progress().Joins == 2*viewerCount })
		hasFailed.Store(true)
		waitUntil(t, "a stall that began in the other load", func() bool { return atBackup.displacedRecorder.GetProgress().Stalls > 0 })
		closePrimary()
		closeBackup()
		first, second := atPrimary.Stop(), atBackup.Stop()
		if first.HandoffDelay.Count() < viewerCount || second.Displaced.Edges[getHost(primary)].Bytes == 0 {
			t.Errorf("expected %d joins to move, and displaced viewers under their failed edge:\n%v\n%v", viewerCount, first, second.Displaced)
		}
		stall := lastStall.Load()
		isFailure := func(request report.Request) bool { return request.Host == getHost(primary) && request.Status == 0 }
		if stall == nil || !slices.ContainsFunc(stall.Requests, isFailure) || stall.Duration <= 0 || second.Displaced.StallTime < stall.Duration {
			t.Errorf("expected a stall with the failed request of the other load, and its duration in StallTime %v; got %+v", second.Displaced.StallTime, stall)
		}
		if findings := second.Displaced.Violations; findings[report.RightBytes].Count+findings[report.IncreasingNumbers].Count > 0 {
			t.Errorf("expected the viewers to continue at their positions:\n%v", second.Displaced)
		}
	})
}

func TestFailureAfterARedirectCountsForItsTarget(t *testing.T) {
	load := &Load{options: Options{SeparateDisplaced: true}, displacedRecorder: report.NewRecorder(0, 0)}
	v := newViewer(load, viewerProfile{}, nil)
	v.edge, v.lastServer.Host, v.history.segmentCount = "source", "target", 1
	v.history.recordFailure(http.ErrServerClosed)
	if edges := load.displacedRecorder.FinishReport(time.Now()).Edges; len(edges) != 1 || edges["target"] == nil {
		t.Errorf("expected the error under the edge target, got %v", edges)
	}
}
