package viewer

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

func TestEachProtocolPlaysOnOneConnectionPerViewer(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"plain", "tls", "http2"} {
		t.Run(protocol, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t)
				var connectionCount, deltaCount, http2Count atomic.Int64
				server := f.newServer(func(writer http.ResponseWriter, request *http.Request) {
					if request.URL.Query().Has("_HLS_skip") {
						deltaCount.Add(1)
					}
					http2Count.Add(int64(request.ProtoMajor - 1))
					f.origin.ServeHTTP(writer, request)
				})
				server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
					if state == http.StateNew {
						connectionCount.Add(1)
					}
				}
				if server.EnableHTTP2 = protocol == "http2"; protocol == "plain" {
					server.Start()
				} else {
					server.StartTLS()
				}
				result := f.stopWhen(f.startLoad(server, Options{HTTP2: protocol == "http2"}), hasSegments(60))
				requireClean(t, result)
				if connectionCount.Load() != 10 || deltaCount.Load() == 0 || (http2Count.Load() > 0) != (protocol == "http2") {
					t.Errorf("got %d connections, %d delta requests and %d HTTP/2 requests", connectionCount.Load(), deltaCount.Load(), http2Count.Load())
				}
				// The three segments that were listed at each join count as startup.
				if result.Startup.Count() != 10 || result.Delay.Count() > result.Segments-30 {
					t.Errorf("expected 10 startups and no delay for 30 backlog segments, got:\n%v", result)
				}
			})
		})
	}
}

func TestViewersAreDividedByWeight(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		var renditionByConnection sync.Map
		handler := func(writer http.ResponseWriter, request *http.Request) {
			if isSegmentRequest(request) {
				renditionByConnection.Store(request.RemoteAddr, strings.Split(request.URL.Path, "/")[3])
			}
			f.origin.ServeHTTP(writer, request)
		}
		busy, quiet := f.startServer(handler), f.startServer(handler)
		load := f.startLoad(nil, Options{URLs: []string{busy.URL + testJoinPath, quiet.URL + "/live/other/master.m3u8"}, Weights: []float64{4, 1}, Viewers: 50})
		result := f.stopWhen(load, func(progress report.Progress) bool { return progress.Playing == 50 })
		if actual := result.Edges[busy.Listener.Addr().String()].Joins; actual != 40 {
			t.Errorf("viewers of the first URL: expected 40, got %d", actual)
		}
		counts := map[any]int{}
		for _, rendition := range renditionByConnection.Range {
			counts[rendition]++
		}
		for rendition, expected := range map[string]int{"360p": 5, "540p": 10, "720p": 15, "1080p": 20} {
			if actual := counts[rendition]; actual < expected-2 || actual > expected+2 {
				t.Errorf("viewers of %s: expected about %d, got %d", rendition, expected, actual)
			}
		}
	})
}

func TestPollingSwitchingChurnAndSlowViewersBreakNoPromise(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		load := f.startLoad(f.startServer(f.origin.ServeHTTP), Options{
			Viewers: 20, PollingFraction: 0.3, SlowFraction: 0.2, SlowBitsPerSecond: 300_000,
			SwitchInterval: time.Second, SessionDuration: 3 * time.Second,
		})
		result := f.stopWhen(load, func(p report.Progress) bool { return p.Joins > 30 && p.Switches > 10 && p.SlowViewerStalls > 0 })
		requireClean(t, result)
		if result.BlockingDelay.Count() == 0 || result.BlockingDelay.Count() == result.Delay.Count() {
			t.Errorf("expected both blocking and polling viewers, got:\n%v", result)
		}
	})
}

func TestChunkedGzippedAndRedirectedResponsesPlay(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		server := f.startServer(func(writer http.ResponseWriter, request *http.Request) {
			body := f.fetchFromOrigin(request, request.URL.Path).Body.Bytes()
			switch {
			case request.URL.Path == "/join/final.m3u8":
				http.Redirect(writer, request, testJoinPath, http.StatusFound)
			case isSegmentRequest(request):
				writer.Header().Set("Connection", "close")
				writer.Write(body)
			default:
				writer.Header().Set("Content-Encoding", request.Header.Get("Accept-Encoding"))
				compressor := gzip.NewWriter(writer)
				compressor.Write(append([]byte("\ufeff"), bytes.ReplaceAll(body, []byte("\n"), []byte("\r\n\r\n"))...))
				compressor.Close()
			}
		})
		requireClean(t, f.stopWhen(f.startLoad(server, Options{URLs: []string{server.URL + "/join/final.m3u8"}}), hasSegments(50)))
	})
}

func TestRefusedViewersHonourRetryAfterAndStayInTheReport(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		var joinCount atomic.Int64
		server := f.startServer(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == testJoinPath && joinCount.Add(1) > 4 {
				writer.Header().Set("Retry-After", "60")
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			f.origin.ServeHTTP(writer, request)
		})
		result := f.stopWhen(f.startLoad(server, Options{}), hasSegments(24))
		requireClean(t, result)
		if result.Joins != 4 || result.Refusals != 6 || result.NeverStarted != 6 {
			t.Errorf("expected 4 joins and 6 viewers refused once, got:\n%v", result)
		}
		result = f.stopWhen(f.startLoad(server, Options{IgnoreRetryAfter: true}), func(p report.Progress) bool { return p.Refusals > 100 })
		if result.Err() == nil {
			t.Error("expected an error for a run in which nobody played")
		}
	})
}

func TestRefusedSwitchKeepsTheCurrentRendition(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		server := f.startServer(func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(request.URL.Path, "1080p") {
				writer.Header().Set("Retry-After", "1")
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			f.origin.ServeHTTP(writer, request)
		})
		load := f.startLoad(server, Options{RenditionWeights: []float64{1}})
		load.SwitchToHighest()
		result := f.stopWhen(load, hasSegments(60))
		if requireClean(t, result); result.SwitchesRefused < 10 || result.Switches > 0 {
			t.Errorf("expected every switch to be refused, got:\n%v", result)
		}
	})
}

func TestViewersWithShortTimeoutsFailOverToTheBackupVariant(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*http.Request){
		"crash": func(*http.Request) { panic(http.ErrAbortHandler) },
		"hang":  func(request *http.Request) { <-request.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t)
				backup := f.startServer(f.origin.ServeHTTP)
				withBackup := f.listBackup(backup)
				var failed atomic.Bool
				primary := f.startServer(func(writer http.ResponseWriter, request *http.Request) {
					if failed.Load() {
						fail(request)
					}
					withBackup(writer, request)
				})
				load := f.startLoad(primary, Options{PlaylistTimeout: 2 * time.Second, SegmentTimeout: 1500 * time.Millisecond})
				waitUntil(t, "40 segments", func() bool { return load.Progress().Segments >= 40 })
				failed.Store(true)
				result := f.stopWhen(load, hasSegments(110))
				if result.Err() != nil || result.Failovers != 10 || len(result.Edges) != 1 || result.Stalls != result.FailoverStalls {
					t.Errorf("expected 10 failovers, counted under the first edge, got:\n%v", result)
				}
			})
		})
	}
}

func TestViewersWaitTenSecondsForASilentServerByDefault(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		withBackup := f.listBackup(f.startServer(f.origin.ServeHTTP))
		var isSilent atomic.Bool
		load := f.startLoad(f.startServer(func(writer http.ResponseWriter, request *http.Request) {
			if isSilent.Load() {
				<-request.Context().Done()
			}
			withBackup(writer, request)
		}), Options{})
		waitUntil(t, "40 segments", func() bool { return load.Progress().Segments >= 40 })
		isSilent.Store(true)
		result := f.stopWhen(load, hasSegments(110))
		if result.Failovers != 10 || result.Stalls != 10 || (result.Delay.Max()-10*time.Second).Abs() > testSegmentDuration || result.Violations[report.BoundedDelay].Count == 0 {
			t.Errorf("expected 10 failovers and stalls, and a delay of 10 s that breaks P5, got:\n%v", result)
		}
	})
}

func TestDelayIsMeasuredFromTheUploadAndCorrectedForTheClockOffset(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		server := f.startServer(f.editBodies(".ts", func(_ *http.Request, body []byte) []byte {
			time.Sleep(100 * time.Millisecond)
			return body
		}))
		result := f.stopWhen(f.startLoad(server, Options{ClockOffset: -time.Second}), hasSegments(60))
		if actual := result.Delay.Quantile(0); actual < 1100*time.Millisecond {
			t.Errorf("smallest delay: expected at least 1.1s, got %v", actual)
		}
		if listing := result.ListingDelay; listing.Count() == 0 || listing.Count() >= result.Delay.Count() || listing.Quantile(0) < time.Second {
			t.Errorf("expected one listing delay of at least 1s per segment, got %v", listing)
		}
	})
}

func TestEncoderPauseStallsViewersWithoutBreakingAPromise(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		load := f.startLoad(f.startServer(f.origin.ServeHTTP), Options{})
		waitUntil(t, "40 segments", func() bool { return load.Progress().Segments >= 40 })
		f.encoder.Pause()
		time.AfterFunc(2500*time.Millisecond, f.encoder.Resume)
		result := f.stopWhen(load, func(p report.Progress) bool { return p.StalledViewers == 10 })
		if result.EncoderStalls != 10 || result.Violations[report.RefusesJoinsOnly].Count > 0 {
			t.Errorf("expected 10 stalls from late uploads, got:\n%v", result)
		}
	})
}

func TestReportsMergeThroughJSON(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		result := f.stopWhen(f.startLoad(f.startServer(f.origin.ServeHTTP), Options{}), hasSegments(50))
		result.Delay.Record(report.Infinite, 1)
		var decoded report.Report
		if content, err := json.Marshal(result); err != nil || json.Unmarshal(content, &decoded) != nil {
			t.Fatalf("round trip failed: %v", err)
		}
		merged := report.New()
		merged.Merge(result)
		merged.Merge(&decoded)
		if merged.Err() != nil || merged.Viewers != 20 || merged.Bytes != 2*result.Bytes || merged.Delay.InfiniteCount() != 2 ||
			merged.Delay.Quantile(0.5) != result.Delay.Quantile(0.5) ||
			merged.MergeSeconds(time.Time{}, result.End.Add(time.Minute)).Segments != merged.Segments {
			t.Fatalf("expected twice\n%v\ngot\n%v", result, merged)
		}
		for _, checksums := range decoded.Checksums {
			for msn := range checksums {
				checksums[msn]++
			}
		}
		if merged.Merge(&decoded); merged.Violations[report.RightBytes].Count == 0 {
			t.Error("expected a P1 violation for machines that received different bytes")
		}
	})
}

func TestInvalidOptionsNameTheValue(t *testing.T) {
	urls := []string{"http://127.0.0.1:1/a.m3u8"}
	for expected, options := range map[string]Options{
		"no URL":             {Viewers: 1},
		"viewers 0":          {URLs: urls},
		"weights [1 2]":      {URLs: urls, Viewers: 1, Weights: []float64{1, 2}},
		"polling fraction 2": {URLs: urls, Viewers: 1, PollingFraction: 2},
		"expected https":     {URLs: urls, Viewers: 1, HTTP2: true},
		"expected http://":   {URLs: []string{"master.m3u8"}, Viewers: 1},
	} {
		if _, err := Start(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, got %v", expected, err)
		}
	}
}
