package delivery

import (
	"bytes"
	"cmp"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/access"
	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

const joinPath = "/live/final/master.m3u8"

// fakeSource knows the streams "final" and "other", unless hasEmptyCatalog.
type fakeSource struct {
	state                                       cache.State
	mayArrive, hasEmptyCatalog, hasTimelyStream bool
	isolatedStream, laggingStream               string
	pendingPing                                 chan struct{}
	oldestMSN, announcedMSN                     uint64
	// onFetch, unless nil, runs in each call of Fetch.
	onFetch func()
}

func (s *fakeSource) Follow(stream string) bool {
	return !s.hasEmptyCatalog && (stream == "final" || stream == "other")
}

func (s *fakeSource) Fetch(_, _ string, msn uint64) bool {
	if s.onFetch != nil {
		s.onFetch()
	}
	return s.mayArrive && msn >= s.oldestMSN
}

func (s *fakeSource) State() cache.State { return s.state }

func (s *fakeSource) StreamState(stream string) cache.State {
	if stream == s.isolatedStream {
		return cache.StateIsolated
	}
	if stream == s.laggingStream {
		return cache.StateLagging
	}
	return s.state
}

func (s *fakeSource) IsAnnounced(_, _ string, msn uint64) bool { return msn <= s.announcedMSN }

func (s *fakeSource) FindLiveEdge(string, string, time.Time) (cache.LiveEdge, <-chan struct{}) {
	return cache.LiveEdge{MSN: s.announcedMSN}, s.pendingPing
}

func (s *fakeSource) SetLocalFault(cache.Fault) {}

func (s *fakeSource) GetLiveStatus() cache.LiveStatus {
	return cache.LiveStatus{HasTimelyStream: s.hasTimelyStream, HasLaggingStream: s.laggingStream != ""}
}

// fixture is a handler on virtual time.
type fixture struct {
	t        testing.TB
	now      time.Time
	store    *cache.Store
	source   *fakeSource
	keys     [][]byte
	settings Settings
	handler  *Handler
	// policy is that of the stream "final".
	policy *access.Policy
}

// newColdFixture returns the handler of the edge called name, one of edge-1 to edge-3, with an empty cache.
func newColdFixture(t testing.TB, name string) *fixture {
	f := &fixture{
		t: t, now: time.Unix(1_800_000_000, 0), source: &fakeSource{state: cache.StateServing, oldestMSN: 100}, keys: [][]byte{[]byte("first key")},
		store:    cache.NewStore(cache.Limits{ListedSegments: 30, RetainedSegments: 61}),
		settings: Settings{SessionLifetime: time.Hour, HasBackupVariants: true, HasContentSteering: true, ReloadTimeout: 1.5},
	}
	for _, edgeName := range []string{"edge-1", "edge-2", "edge-3"} {
		if edge := (routing.Edge{Name: edgeName, URL: "http://" + edgeName + ".invalid", Host: edgeName}); edgeName == name {
			f.settings.Self = edge
		} else {
			f.settings.OtherEdges = append(f.settings.OtherEdges, edge)
		}
	}
	f.handler = NewHandler(t.Context(), Options{
		Audience: audience.NewTracker("edge", slog.New(slog.DiscardHandler)),
		Store:    f.store, Source: f.source, GetSessionKeys: func() [][]byte { return f.keys },
		GetPolicy:          f.getPolicy,
		IsRenditionOffered: func(_, rendition string) bool { return f.source.mayArrive && rendition != "unknown" },
	}, f.settings, f.now)
	return f
}

// newFixture returns edge-1, which lists MSNs 100 to 109 of the renditions low and high.
func newFixture(t testing.TB) *fixture {
	f := newColdFixture(t, "edge-1")
	for msn := uint64(100); msn < 110; msn++ {
		f.publish("low", msn)
		f.publish("high", msn)
	}
	return f
}

func (f *fixture) getPolicy(stream string) *access.Policy {
	if stream == "final" {
		return f.policy
	}
	return nil
}

func (f *fixture) configure(edit func(*Settings)) {
	edit(&f.settings)
	f.handler.Configure(f.settings, f.now)
}

func (f *fixture) seal(rendition string, msn uint64, kind segment.Kind) *segment.Segment {
	var body []byte
	if kind == segment.KindMedia {
		body = bytes.Repeat([]byte("0123456789"), map[string]int{"low": 10_000, "high": 75_000}[rendition])
	}
	sealed, err := segment.Seal(segment.Record{
		Stream: "final", Rendition: rendition, MSN: msn, Kind: kind, Duration: time.Second, TargetDuration: 1, Extension: "m4s",
		Init: &segment.Resource{Extension: "mp4", Data: []byte("init")},
		Keys: []segment.Key{{Attributes: "METHOD=AES-128", Resource: &segment.Resource{Extension: "key", Data: []byte("0123456789abcdef")}}},
		Multivariant: &segment.Multivariant{Entries: []segment.MultivariantEntry{
			{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=800000", Rendition: "low"},
			{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=6000000", Rendition: "high"},
		}},
	}, body)
	if err != nil {
		f.t.Fatal(err)
	}
	return sealed
}

func (f *fixture) publish(rendition string, msn uint64) {
	f.store.Insert(f.seal(rendition, msn, segment.KindMedia))
	f.store.Rendition("final", rendition).StartListing()
}

// getSegmentPath returns the path of a segment under the session's directory.
func (f *fixture) getSegmentPath(session, rendition string, msn uint64) string {
	return session + rendition + "/" + f.seal(rendition, msn, segment.KindMedia).FileName()
}

// exchange is a request in progress.
type exchange struct {
	f       *fixture
	request transport.Request
	result  transport.Result
}

func (f *fixture) start(target string, request transport.Request) *exchange {
	request.Method, request.Host, request.ReceivedAt = cmp.Or(request.Method, "GET"), cmp.Or(request.Host, f.settings.Self.Host+".invalid"), f.now
	request.Path, request.Query, _ = strings.Cut(target, "?")
	e := &exchange{f: f, request: request}
	e.result = f.handler.Handle(&e.request, f.now)
	return e
}

func (e *exchange) requireHeld() *exchange {
	e.f.t.Helper()
	if e.result.Response != nil {
		e.f.t.Fatalf("%s: expected the request to be held, got status %d", e.request.Path, e.result.Response.Status())
	}
	return e
}

// finish acts as a transport does. It advances the time unless the awaited channel is closed.
func (e *exchange) finish(expectedStatus int) *transport.Response {
	e.f.t.Helper()
	for e.result.Response == nil {
		select {
		case <-e.result.Wait:
		default:
			e.f.now = e.result.Deadline
		}
		if e.request.WaitCount++; e.request.WaitCount > 100 {
			e.f.t.Fatalf("%s: the handler never answers", e.request.Path)
		}
		e.result = e.f.handler.Handle(&e.request, e.f.now)
	}
	if e.result.DeliveryObserver != nil {
		e.result.DeliveryObserver.ObserveDelivery(transport.Delivery{IsComplete: true, EndedAt: e.f.now})
	}
	response := e.result.Response
	if expectedStatus != 0 && response.Status() != expectedStatus {
		e.f.t.Fatalf("%s?%s: expected status %d, got %d: %.200s", e.request.Path, e.request.Query, expectedStatus, response.Status(), response.Body())
	}
	if response.HeaderValue("Access-Control-Allow-Origin") != "*" || response.HeaderValue("Cache-Control") == "" {
		e.f.t.Fatalf("%s: expected CORS and Cache-Control on every response, got %v", e.request.Path, response.Header())
	}
	return response
}

// finishAfter is finish for a request that must take exactly expectedDuration.
func (e *exchange) finishAfter(expectedDuration time.Duration, expectedStatus int) *transport.Response {
	e.f.t.Helper()
	response := e.finish(expectedStatus)
	if actual := e.f.now.Sub(e.request.ReceivedAt); actual != expectedDuration {
		e.f.t.Fatalf("%s: expected an answer after %v, got one after %v", e.request.Path, expectedDuration, actual)
	}
	return response
}

func (f *fixture) get(target string, expectedStatus int) *transport.Response {
	f.t.Helper()
	return f.start(target, transport.Request{}).finish(expectedStatus)
}

// join returns the directory of a new session.
func (f *fixture) join(query string) string {
	f.t.Helper()
	return "/live/final/s/" + f.get(joinPath+query, 200).HeaderValue("Segrelay-Session") + "/"
}

func requireContains(t testing.TB, response *transport.Response, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if !strings.Contains(string(response.Body()), text) {
			t.Errorf("expected %q in\n%s", text, response.Body())
		}
	}
}

func requireHeader(t testing.TB, response *transport.Response, name, expected string) {
	t.Helper()
	if actual := response.HeaderValue(name); actual != expected {
		t.Errorf("%s: expected %q, got %q", name, expected, actual)
	}
}

// fixedProber returns result for the edge at baseURL, and probes the others.
type fixedProber struct {
	route.HealthProber
	baseURL string
	result  edgecall.Probe
}

func (p fixedProber) ExtendProbe(baseURL string, retention time.Duration) edgecall.Probe {
	if baseURL == p.baseURL {
		return p.result
	}
	return p.HealthProber.ExtendProbe(baseURL, retention)
}

// setProbe fixes the result of the health checks of the edge at baseURL.
func (f *fixture) setProbe(baseURL string, result edgecall.Probe) {
	f.handler.route.Prober = fixedProber{f.handler.route.Prober, baseURL, result}
}
