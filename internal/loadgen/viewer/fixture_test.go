package viewer

import (
	"context"
	"crypto/tls"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/memoryorigin"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/testutil/memorynetwork"
	"github.com/segrelay/segrelay/internal/tick"
)

const (
	testSegmentDuration = 500 * time.Millisecond
	testJoinPath        = "/live/final/master.m3u8"
	// shutdownDuration lets the connections' goroutines end. The virtual clock stops with the test.
	shutdownDuration = 2 * time.Second
)

// fixture is an origin that a synthetic encoder feeds with the streams "final" and "other".
type fixture struct {
	t       *testing.T
	network memorynetwork.Network
	origin  *memoryorigin.Origin
	encoder *encoder.Encoder
}

// runInVirtualTime runs test on the clock of package synctest, so that a busy machine causes no stall.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, test)
}

func startFixture(t *testing.T) *fixture { return startFixtureWithParts(t, 0) }

func startFixtureWithParts(t *testing.T, partDuration time.Duration) *fixture {
	f := &fixture{t: t, origin: memoryorigin.New(testSegmentDuration)}
	t.Cleanup(func() { time.Sleep(shutdownDuration) })
	f.origin.PartsPerSegment = encoder.Options{SegmentDuration: testSegmentDuration, PartDuration: partDuration}.CountPartsPerSegment()
	var err error
	f.encoder, err = encoder.Start(encoder.Options{
		URL: f.startServer(f.origin.ServeHTTP).URL + "/ingest", Streams: []string{"final", "other"}, DialContext: f.network.DialContext,
		SegmentDuration: testSegmentDuration, PartDuration: partDuration, BitrateScale: 0.5, SizeVariation: 0.3, InitialSegments: 8,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.encoder.Stop)
	waitUntil(t, "the initial segments are uploaded", func() bool { return f.encoder.Stats().Segments >= 2*4*8 })
	return f
}

// newServer returns a server on f.network that is not started.
func (f *fixture) newServer(handler http.HandlerFunc) *httptest.Server {
	server := &httptest.Server{Listener: f.network.Listen(), Config: &http.Server{Handler: handler}}
	f.t.Cleanup(server.Close)
	return server
}

func (f *fixture) startServer(handler http.HandlerFunc) *httptest.Server {
	server := f.newServer(handler)
	server.Start()
	return server
}

func (f *fixture) startHTTP2Server(handler http.HandlerFunc) *httptest.Server {
	server := f.newServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	return server
}

// fetchFromOrigin returns the origin's response to request, with its path replaced.
func (f *fixture) fetchFromOrigin(request *http.Request, path string) *httptest.ResponseRecorder {
	request = request.Clone(request.Context())
	request.URL.Path = path
	response := httptest.NewRecorder()
	f.origin.ServeHTTP(response, request)
	return response
}

// editBodies returns a handler that passes the bodies of paths with suffix through edit.
func (f *fixture) editBodies(suffix string, edit func(request *http.Request, body []byte) []byte) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		response := f.fetchFromOrigin(request, request.URL.Path)
		body := response.Body.Bytes()
		if response.Code == http.StatusOK && strings.HasSuffix(request.URL.Path, suffix) {
			body = edit(request, body)
		}
		maps.Copy(writer.Header(), response.Header())
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		writer.WriteHeader(response.Code)
		writer.Write(body)
	}
}

// listBackup returns a handler whose multivariant playlist repeats each variant on backup.
func (f *fixture) listBackup(backup *httptest.Server) http.HandlerFunc {
	return f.editBodies("master.m3u8", func(_ *http.Request, body []byte) []byte {
		return append(body, strings.ReplaceAll(string(body), "0\n", "0\n"+backup.URL+"/live/final/")...)
	})
}

// startLoad starts options against server, with 10 viewers by default.
func (f *fixture) startLoad(server *httptest.Server, options Options) *Load {
	if options.URLs == nil {
		options.URLs = []string{server.URL + testJoinPath}
	}
	if options.Viewers == 0 {
		options.Viewers = 10
	}
	options.TLS, options.KeepSessions = &tls.Config{InsecureSkipVerify: true}, options.Handoff == nil
	options.DialContext = f.network.DialContext
	load, err := Start(options)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { load.Stop() })
	return load
}

// stopWhen stops load once condition holds and returns the report.
func (f *fixture) stopWhen(load *Load, condition func(report.Progress) bool) *report.Report {
	f.t.Helper()
	defer func() {
		if f.t.Failed() {
			f.t.Log(load.Stop())
		}
	}()
	waitUntil(f.t, "the expected progress", func() bool { return condition(load.Progress()) })
	return load.Stop()
}

func hasSegments(count int64) func(report.Progress) bool {
	return func(progress report.Progress) bool { return progress.Segments >= count }
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for !condition() {
		if !tick.SleepUntil(ctx, time.Now().Add(10*time.Millisecond)) {
			t.Fatalf("timeout waiting for %s", description)
		}
	}
}

func requireClean(t *testing.T, result *report.Report) {
	t.Helper()
	if result.Err() != nil || result.Errors > 0 || result.Stalls > 0 || result.Delay.Count() == 0 || result.Delay.Max() == report.Infinite {
		t.Fatalf("expected a clean run, got:\n%v", result)
	}
}

func isSegmentRequest(request *http.Request) bool { return strings.HasSuffix(request.URL.Path, ".ts") }
