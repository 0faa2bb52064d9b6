package publisher

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/budget"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/segment"
)

// memoryOrigins grants every claim and keeps what is published.
type memoryOrigins struct {
	mu        sync.Mutex
	published []*segment.Segment
	// failureCount is the number of next publications that fail.
	failureCount int
	// fenceAtFailure makes the first failure end the grant, which sets isFenced.
	fenceAtFailure, isFenced bool
	// takeoverError is the result of Takeover.
	takeoverError error
}

func (o *memoryOrigins) Claim(stream string) (spool.Grant, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	grant := spool.Grant{Epoch: segment.Epoch{Counter: 1, Publisher: "test"}, Heads: map[string]segment.Record{}}
	for _, sealed := range o.published {
		if sealed.Stream == stream {
			grant.Heads[sealed.Rendition] = sealed.Record
		}
	}
	return grant, !o.isFenced
}

func (o *memoryOrigins) HasGrant(stream string) bool {
	_, isGranted := o.Claim(stream)
	return isGranted
}

func (o *memoryOrigins) Publish(sealed *segment.Segment) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.failureCount > 0 {
		o.failureCount, o.isFenced = o.failureCount-1, o.fenceAtFailure
		return errors.New("planted failure")
	}
	o.published = append(o.published, sealed)
	return nil
}

func (o *memoryOrigins) PublishParts([]*segment.Part, bool) error { return errors.ErrUnsupported }
func (o *memoryOrigins) CheckBytes(budget.Segment) error          { return nil }
func (o *memoryOrigins) ReserveBytes(budget.Segment) error        { return nil }
func (o *memoryOrigins) IsSpooled(string, time.Time) bool         { return false }
func (o *memoryOrigins) CheckSize(string, int64) error            { return nil }
func (o *memoryOrigins) BeginPresence(string) func()              { return func() {} }

func (o *memoryOrigins) ObservePartSupply(string, time.Duration)               {}
func (o *memoryOrigins) ObserveSupply(string, string, time.Duration, []string) {}

func (o *memoryOrigins) Changed(string) <-chan struct{}         { return nil }
func (o *memoryOrigins) Takeover(context.Context, string) error { return o.takeoverError }
func (o *memoryOrigins) Status() map[string]spool.StreamStatus  { return nil }
func (o *memoryOrigins) Origins() []spool.OriginStatus          { return nil }
func (o *memoryOrigins) SpoolError() error                      { return nil }

// describe lists the records as MSN:body, with "|" before a discontinuity.
func (o *memoryOrigins) describe() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	var words []string
	for _, sealed := range o.published {
		if sealed.Discontinuity {
			words = append(words, "|")
		}
		words = append(words, fmt.Sprintf("%d:%s", sealed.MSN, sealed.Body))
	}
	return strings.Join(words, " ")
}

type fixture struct {
	*Publisher
	t       *testing.T
	origins *memoryOrigins
	log     bytes.Buffer
	stop    func()
}

func newFixture(t *testing.T, options Options, configure func(*config.Cluster)) *fixture {
	f := &fixture{t: t, origins: &memoryOrigins{}}
	cluster := config.NewDefaultCluster()
	if configure != nil {
		configure(cluster)
	}
	options.Logger = slog.New(slog.NewTextHandler(&f.log, nil))
	if options.DataDirectory == "" {
		options.DataDirectory = t.TempDir()
	}
	var err error
	if f.Publisher, err = newPublisher(options, cluster, f.origins, newProblemLog(options.Logger), prometheus.NewRegistry()); err != nil {
		t.Fatal(err)
	}
	f.stop = sync.OnceFunc(f.close)
	t.Cleanup(f.stop)
	return f
}

// send serves one request. header alternates names and values.
func (f *fixture) send(method, target, body string, header ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, target, strings.NewReader(body))
	for index := 0; index < len(header); index += 2 {
		request.Header.Set(header[index], header[index+1])
	}
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, request)
	return recorder
}

// pushSegment uploads segment number of the stream final, one second after the previous one.
func (f *fixture) pushSegment(number int) {
	time.Sleep(time.Second)
	text := "#EXTM3U\n#EXT-X-TARGETDURATION:1\n"
	for listed := range number + 1 {
		text += fmt.Sprintf("#EXTINF:1,\n%d.ts\n", listed)
	}
	f.send(http.MethodPost, fmt.Sprintf("/ingest/final/%d.ts", number), fmt.Sprint("s", number))
	f.send(http.MethodPut, "/ingest/final/a.m3u8", text)
	f.send(http.MethodPut, "/ingest/final/master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n")
	synctest.Wait()
}

func TestBadUploadsAreRefusedReportedAndHarmless(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{}, func(cluster *config.Cluster) { cluster.Ingest.MaxSegmentSize = 100 })
		f.pushSegment(0)
		tests := []struct {
			target, body string
			header       []string
			status       int
			message      string
		}{
			{"/ingest/final/../other/1.ts", "x", nil, 400, `".." element`},
			{"/ingest/final/%2e%2e%2f1.ts", "x", nil, 400, `".." element`},
			{"/ingest/../1.ts", "x", nil, 400, "invalid name"},
			{"/ingest/a%0Ab/1.ts", "x", nil, 400, "invalid name"},
			{"/ingest/final/a%00.ts", "x", nil, 400, "control character"},
			{"/ingest/final", "x", nil, 400, "empty"},
			{"/live/final/1.ts", "x", nil, 404, "/ingest/{stream}/{file}"},
			{"/ingest/final/1.ts", "", nil, 400, "empty"},
			{"/ingest/final/1.ts", strings.Repeat("x", 101), nil, 413, "limit of 100 bytes"},
			{"/ingest/final/1.ts", "x", []string{"Content-Encoding", "gzip"}, 415, "Content-Encoding"},
			{"/ingest/final/1.ts", "x", []string{"Content-Range", "bytes 0-0/2"}, 400, "Content-Range"},
			{"/ingest/final/a.m3u8", "<html>", nil, 400, "#EXTM3U"},
			{"/ingest/final/a.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n", nil, 400, "truncated"},
			{"/ingest/final/a.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-BYTERANGE:1\n", nil, 422, "EXT-X-BYTERANGE"},
			{"/ingest/final/master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n../x/a.m3u8\n", nil, 400, "names no file"},
		}
		for _, test := range tests {
			time.Sleep(time.Millisecond)
			response := f.send(http.MethodPut, test.target, test.body, test.header...)
			problem := f.getStatus().Problems[0]
			if response.Code != test.status || !strings.Contains(response.Body.String(), test.message) || problem.Status != test.status || !strings.Contains(problem.Message, test.message) {
				t.Errorf("%s: expected %d with %q, got %d %q and the problem %+v", test.target, test.status, test.message, response.Code, response.Body, problem)
			}
		}
		if response := f.send(http.MethodDelete, "/ingest/final/0.ts", ""); response.Code != http.StatusOK {
			t.Errorf("DELETE: expected 200, got %d", response.Code)
		}
		f.pushSegment(1)
		if expected, actual := "0:s0 1:s1", f.origins.describe(); actual != expected {
			t.Errorf("expected %s, got %s", expected, actual)
		}
		if logged, counted := strings.Count(f.log.String(), "upload rejected"), f.getStatus().RejectedUploads; logged != len(tests) || int(counted) != len(tests) {
			t.Errorf("expected %d rejections, got %d log lines and a count of %d", len(tests), logged, counted)
		}
		if metrics := f.send(http.MethodGet, "/metrics", "").Body.String(); !strings.Contains(metrics, `segrelay_publisher_rejected_uploads_total{reason="too_large"} 1`) {
			t.Errorf("the metrics lack the rejection:\n%s", metrics)
		}
	})
}

func TestTruncatedAndOversizedBodiesAreNotStored(t *testing.T) {
	f := newFixture(t, Options{}, func(cluster *config.Cluster) { cluster.Ingest.MaxSegmentSize = 8 })
	server := httptest.NewServer(f)
	defer server.Close()
	for framing, expected := range map[string]int{
		"Content-Length: 8\r\n\r\nabc":                                  400,
		"Transfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n":                400,
		"Transfer-Encoding: chunked\r\n\r\n9\r\n123456789\r\n0\r\n\r\n": 413,
	} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, "PUT /ingest/final/0.ts HTTP/1.1\r\nHost: a\r\n"+framing)
		conn.(*net.TCPConn).CloseWrite()
		if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || response.StatusCode != expected {
			t.Errorf("%q: expected %d, got %+v (error: %v)", framing, expected, response, err)
		}
	}
	if held := f.heldBytes.Load(); held != 0 || f.listStreams()[0].uploads.CountBufferedBytes() != 0 {
		t.Errorf("expected no bytes in memory, got %d", held)
	}
}

func TestTokensAndAllowedStreams(t *testing.T) {
	f := newFixture(t, Options{RequireToken: true}, func(cluster *config.Cluster) {
		cluster.Ingest.AllowedStreams = []string{"final", "studio"}
		for _, name := range []string{"final", "studio", "retired"} {
			cluster.Streams = append(cluster.Streams, config.Stream{Name: name, IngestTokenSHA256: []string{config.HashIngestToken(name + "-secret")}})
		}
	})
	for _, test := range []struct {
		method, target, authorization string
		status                        int
	}{
		{"PUT", "/ingest/final/0.ts", "Bearer final-secret", 200},
		{"PUT", "/ingest/final/0.ts", "Basic YW55OmZpbmFsLXNlY3JldA==", 200},
		{"PUT", "/ingest/final/0.ts?token=final-secret", "", 401},
		{"PUT", "/ingest/final/0.ts", "Bearer studio-secret", 403},
		{"PUT", "/ingest/retired/0.ts", "Bearer retired-secret", 403},
		{"PUT", "/ingest/unknown/0.ts", "Bearer final-secret", 403},
		{"POST", "/v1/streams/final/end", "", 401},
		{"POST", "/v1/streams/retired/end", "", 401},
		{"POST", "/v1/streams/retired/end", "Bearer final-secret", 403},
		{"POST", "/v1/streams/retired/end", "Bearer retired-secret", 409},
		{"POST", "/v1/streams/final/takeover", "Bearer studio-secret", 403},
		{"POST", "/v1/streams/final/takeover", "Bearer final-secret", 409},
		{"POST", "/v1/streams/final/end", "Bearer final-secret", 409},
		{"GET", "/v1/status", "", 401},
		{"GET", "/metrics", "Bearer wrong-secret", 401},
		{"GET", "/v1/status", "Bearer studio-secret", 200},
		{"GET", "/healthz", "", 200},
	} {
		response := f.send(test.method, test.target, "x", "Authorization", test.authorization)
		if response.Code != test.status || strings.Contains(response.Body.String(), "secret") {
			t.Errorf("%s %s with %q: expected %d without a token, got %d %s", test.method, test.target, test.authorization, test.status, response.Code, response.Body)
		}
	}
	before := f.getStatus().RejectedUploads
	if response := f.send("PUT", "/ingest/final/0.ts", "x", "Expect", "100-continue"); response.Header().Get("WWW-Authenticate") == "" || f.getStatus().RejectedUploads != before {
		t.Error("expected a Basic challenge that does not count as a rejected upload")
	}
	if strings.Contains(f.log.String(), "secret") {
		t.Errorf("the log has a token:\n%s", &f.log)
	}
}

func TestWebPagesCannotUpload(t *testing.T) {
	if response := newFixture(t, Options{}, nil).send("POST", "/ingest/final/0.ts", "x", "Sec-Fetch-Site", "cross-site"); response.Code != http.StatusForbidden {
		t.Fatalf("expected 403, got %d", response.Code)
	}
}

func TestFailedPublicationLeavesNoHoleInTheNumbering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{}, nil)
		f.pushSegment(0)
		f.origins.failureCount = 1
		f.pushSegment(1)
		f.pushSegment(2)
		if expected, actual := "0:s0 | 1:s2", f.origins.describe(); actual != expected || !strings.Contains(f.getStatus().Problems[0].Message, "planted failure") {
			t.Fatalf("expected %s and a problem, got %s", expected, actual)
		}
	})
}

func TestDamagedSnapshotIsReportedAndReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{}, nil)
		if err := os.WriteFile(f.snapshots.getPath("final"), []byte("{"), 0o600); err != nil {
			t.Fatal(err)
		}
		f.pushSegment(0)
		if _, _, err := f.snapshots.load("final", time.Now()); err != nil || f.origins.describe() != "0:s0" || len(f.getStatus().Problems) != 1 {
			t.Fatalf("expected one problem, a segment and a valid snapshot, got %v, %q and %v", f.getStatus().Problems, f.origins.describe(), err)
		}
	})
}

func TestNoFlippedBitChangesARestoredResource(t *testing.T) {
	store := snapshotStore{directory: t.TempDir()}
	const expected = "section"
	if err := store.save("final", snapshot{uploadSnapshot: hlspush.Snapshot{Resources: map[string][]byte{"init.mp4": []byte(expected)}}}); err != nil {
		t.Fatal(err)
	}
	intact, _ := os.ReadFile(store.getPath("final"))
	for offset := range intact {
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1
		if err := os.WriteFile(store.getPath("final"), damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, restored, err := store.load("final", time.Now()); err == nil && string(restored.TakeSnapshot().Resources["init.mp4"]) != expected {
			t.Fatalf("loaded the damaged snapshot %s", damaged)
		}
	}
}

func TestStreamsAreLimitedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{}, nil)
		f.pushSegment(0)
		for index := range maxStreamCount {
			if response := f.send("PUT", fmt.Sprintf("/ingest/stream%d/0.ts", index), "x"); (response.Code == http.StatusTooManyRequests) != (index == maxStreamCount-1) {
				t.Fatalf("stream %d: unexpected status %d", index, response.Code)
			}
		}
		f.pushSegment(1)
		if expected, actual := "0:s0 1:s1", f.origins.describe(); actual != expected {
			t.Errorf("expected %s, got %s", expected, actual)
		}
		time.Sleep(idleTimeout + 2*time.Minute)
		if count, held := len(f.listStreams()), f.heldBytes.Load(); count != 0 || held != 0 {
			t.Errorf("expected nothing in memory, got %d streams and %d bytes", count, held)
		}
	})
}
