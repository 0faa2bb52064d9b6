package viewer

import (
	"bytes"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

const (
	testPartDuration = testSegmentDuration / 2
	// testPartHoldBack is no multiple of testPartDuration, so playback starts within a part.
	testPartHoldBack = 1100 * time.Millisecond
)

func TestViewersOfPartsAndOfSegmentsAreReportedSeparately(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWithParts(t, testPartDuration)
		var partRequestCount atomic.Int64
		load := f.startLoad(f.startServer(func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(request.URL.Path, "/part") {
				partRequestCount.Add(1)
			}
			f.origin.ServeHTTP(writer, request)
		}), Options{PollingFraction: 0.5, SwitchInterval: time.Second})
		result := f.stopWhen(load, func(progress report.Progress) bool { return progress.Parts >= 80 && progress.Switches >= 5 })
		if result.Err() != nil || result.Errors > 0 || result.PartJoins == 0 || result.PartJoins == result.Joins || result.Delay.Count() == 0 {
			t.Fatalf("expected a clean run with both kinds of viewer, got:\n%v", result)
		}
		if expected := result.Parts - 3*result.PartJoins; result.PartDelay.Count() > expected || result.PartDelay.Count() < expected-result.PartJoins || partRequestCount.Load() > result.Parts+result.PartJoins {
			t.Errorf("expected %d delays, less one pending part per viewer, and one request per part, got %d requests and:\n%v", expected, partRequestCount.Load(), result)
		}
	})
}

func TestReloadAccompaniesTheHintOverHTTP2(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWithParts(t, testPartDuration)
		var openCount, overlapCount, requestCount atomic.Int64
		server := f.startHTTP2Server(func(writer http.ResponseWriter, request *http.Request) {
			defer openCount.Add(-1)
			if requestCount.Add(1); openCount.Add(1) > 1 {
				overlapCount.Add(1)
			}
			f.origin.ServeHTTP(writer, request)
		})
		result := f.stopWhen(f.startLoad(server, Options{Viewers: 1, HTTP2: true}), hasSegments(7))
		if result.Err() != nil || result.Errors > 0 || overlapCount.Load() == 0 || requestCount.Load() > 2*result.Parts+2 {
			t.Errorf("expected two concurrent requests per part, got %d with %d overlaps:\n%v", requestCount.Load(), overlapCount.Load(), result)
		}
	})
}

func TestPlaybackOfPartsStartsAtPartHoldBackAfterAKeyframe(t *testing.T) {
	for openPartCount := range 2 {
		t.Run(fmt.Sprint(openPartCount), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixtureWithParts(t, testPartDuration)
				f.origin.PartHoldBack = testPartHoldBack
				time.Sleep(time.Duration(openPartCount) * testPartDuration)
				var firstPosition atomic.Int64
				load := f.startLoad(f.startServer(f.editBodies(".ts", func(request *http.Request, body []byte) []byte {
					var position int64
					fmt.Sscanf(path.Base(request.URL.Path), "part%d.ts", &position)
					firstPosition.CompareAndSwap(0, position)
					return body
				})), Options{Viewers: 1})
				waitUntil(t, "the start", func() bool { return load.Progress().Joins > 0 })
				session := load.ListSessions()[0]
				if buffer := session.BufferEnd.Sub(session.StartTime); buffer != testPartHoldBack || firstPosition.Load()%2 != 0 {
					t.Errorf("expected a buffer of %v and an even first part, got %v and part %d", testPartHoldBack, buffer, firstPosition.Load())
				}
			})
		})
	}
}

func TestPlaybackOfPartsStartsInASegmentWhosePartsAreNotListed(t *testing.T) {
	media, err := parsePlaylist("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-SERVER-CONTROL:PART-HOLD-BACK=1.1\n#EXT-X-PART-INF:PART-TARGET=0.2\n" +
		"#EXT-X-MEDIA-SEQUENCE:7\n#EXTINF:1,\n7.ts\n#EXTINF:1,\n8.ts\n#EXT-X-PART:DURATION=0.2,URI=\"9.0.ts\"\n")
	if err != nil {
		t.Fatal(err)
	}
	started := track{playlist: media, partPosition: partPosition{usesParts: true}}
	if started.positionAtPartHoldBack(); !started.positioned || started.findNext().uri != "8.ts" || started.bufferedDuration != -100*time.Millisecond {
		t.Errorf("expected a start 100 ms into 8.ts, got MSN %d and a buffer of %v", started.nextMSN, started.bufferedDuration)
	}
}

func TestViewerOfPartsRestoresPartHoldBackAfterAnOutage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWithParts(t, testPartDuration)
		f.origin.PartHoldBack = testPartHoldBack
		load := f.startLoad(f.startServer(f.origin.ServeHTTP), Options{Viewers: 1})
		time.Sleep(time.Second)
		f.encoder.Pause()
		time.Sleep(3 * time.Second)
		f.encoder.Resume()
		time.Sleep(3 * time.Second)
		if actual := time.Until(load.ListSessions()[0].BufferEnd); actual < testPartHoldBack-testPartDuration || actual > testPartHoldBack {
			t.Errorf("expected a buffer within one part below %v, got %v", testPartHoldBack, actual)
		}
	})
}

func TestListedPartsAreRequestedInPairsOverHTTP2(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWithParts(t, testPartDuration)
		var requestCount atomic.Int64
		load := f.startLoad(f.startHTTP2Server(f.editBodies(".ts", func(_ *http.Request, body []byte) []byte {
			requestCount.Add(1)
			time.Sleep(testPartDuration / 2)
			return body
		})), Options{Viewers: 1, HTTP2: true})
		time.Sleep(testPartDuration / 4)
		if actual := requestCount.Load(); actual != 2 {
			t.Errorf("expected 2 requests before the first response, got %d", actual)
		}
		if result := f.stopWhen(load, hasSegments(7)); result.Err() != nil || result.Errors > 0 || requestCount.Load() > result.Parts+1 {
			t.Errorf("expected a clean run with one request per part, got %d requests and:\n%v", requestCount.Load(), result)
		}
	})
}

func TestViewerOfPartsWaitsTenSecondsForASilentServer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWithParts(t, testPartDuration)
		var isHung atomic.Bool
		withBackup := f.listBackup(f.startHTTP2Server(f.origin.ServeHTTP))
		server := f.startHTTP2Server(func(writer http.ResponseWriter, request *http.Request) {
			if isHung.Load() {
				<-request.Context().Done()
				return
			}
			withBackup(writer, request)
		})
		playThrough := func(injectFault func()) *report.Report {
			load := f.startLoad(server, Options{Viewers: 1, HTTP2: true})
			time.Sleep(2 * time.Second)
			injectFault()
			time.Sleep(14 * time.Second)
			return load.Stop()
		}
		if result := playThrough(func() { f.encoder.Pause(); time.Sleep(3 * time.Second); f.encoder.Resume() }); result.Errors > 0 || result.PartDelay.Max() > time.Millisecond {
			t.Errorf("paused encoder: expected no failed request and no late part, got:\n%v", result)
		}
		if result := playThrough(func() { isHung.Store(true) }); result.Failovers != 1 || result.Stalls != 1 || (result.StallDuration.Max()-defaultIdleTimeout).Abs() > time.Second {
			t.Errorf("hung server: expected one failover and one stall of about 10s, got %v and:\n%v", result.StallDuration.Max(), result)
		}
	})
}

func TestWithdrawnHintIsNoError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWithParts(t, testPartDuration)
		load := f.startLoad(f.startServer(f.editBodies("index.m3u8", func(_ *http.Request, body []byte) []byte {
			return bytes.Replace(body, []byte(`TYPE=PART,URI="`), []byte(`TYPE=PART,URI="withdrawn-`), 1)
		})), Options{})
		if result := f.stopWhen(load, hasSegments(50)); result.Err() != nil || result.Errors > 0 {
			t.Fatalf("expected a clean run, got:\n%v", result)
		}
	})
}

func TestPlantedPartFaultsAreDetected(t *testing.T) {
	for name, planted := range map[string]struct {
		promise    report.Promise
		newHandler func(f *fixture) http.HandlerFunc
	}{
		"previous part": {report.RightBytes, func(f *fixture) http.HandlerFunc {
			return f.editBodies("1.ts", func(request *http.Request, _ []byte) []byte {
				return f.fetchFromOrigin(request, strings.TrimSuffix(request.URL.Path, "1.ts")+"0.ts").Body.Bytes()
			})
		}},
		"withdrawn part": {report.IncreasingNumbers, func(f *fixture) http.HandlerFunc {
			return f.editBodies("index.m3u8", func(_ *http.Request, body []byte) []byte {
				index := bytes.LastIndex(body, []byte("#EXTINF"))
				return fmt.Appendf(nil, "%s%s", bytes.ReplaceAll(body[:index], []byte(`"part`), []byte(`"part0`)), body[index:])
			})
		}},
		"pause longer than PART-HOLD-BACK": {report.RefusesJoinsOnly, func(f *fixture) http.HandlerFunc {
			getPauseEnd, startTime := sync.OnceValue(func() time.Time { return time.Now().Add(4 * testPartDuration) }), time.Now()
			return f.editBodies(".ts", func(request *http.Request, body []byte) []byte {
				if time.Since(startTime) > time.Second && strings.HasPrefix(path.Base(request.URL.Path), "part") {
					time.Sleep(time.Until(getPauseEnd()))
				}
				return body
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixtureWithParts(t, testPartDuration)
				result := f.stopWhen(f.startLoad(f.startServer(planted.newHandler(f)), Options{}), func(progress report.Progress) bool { return progress.Violations > 0 })
				if result.Violations[planted.promise].Count == 0 {
					t.Errorf("expected a violation of %s, got:\n%v", planted.promise, result)
				}
			})
		})
	}
}
