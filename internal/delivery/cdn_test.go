package delivery

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

const cdnJoinPath = "/cdn/final/master.m3u8"

var cacheRequest = transport.Request{Authorization: "Bearer secret", AcceptEncoding: "gzip"}

func newCDNFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.configure(func(s *Settings) {
		s.Limits.MaxViewers = 1
		s.CDN = CDNSettings{AcceptsToken: func(token string) bool { return token == "secret" }, URL: "http://cdn.invalid", Copies: 4}
	})
	return f
}

func TestEveryCDNURLIsSharedAndNeedsTheToken(t *testing.T) {
	f, other := newCDNFixture(t), newCDNFixture(t)
	f.join("")
	requireContains(t, f.start(cdnJoinPath, cacheRequest).finish(200), "\nlow/index.m3u8\n", "\nhigh/index.m3u8\n")
	_, mapURI, _ := strings.Cut(string(f.start("/cdn/final/low/index.m3u8", cacheRequest).finish(200).Body()), `#EXT-X-MAP:URI="`)
	mapURI, _, _ = strings.Cut(mapURI, `"`)
	for _, path := range []string{
		cdnJoinPath, "/cdn/final/low/index.m3u8", "/cdn/final/low/index.m3u8?_HLS_msn=109&_HLS_skip=YES",
		"/cdn/final/low/" + mapURI, f.getSegmentPath("/cdn/final/", "low", 109),
	} {
		response := f.start(path, cacheRequest).finish(200)
		second := other.start(path, transport.Request{Authorization: "bearer secret", UserAgent: "GStreamer"}).finish(200)
		if !strings.HasPrefix(response.HeaderValue("Cache-Control"), "public, ") || response.HeaderValue("Vary") != "" || !bytes.Equal(response.Body(), second.Body()) {
			t.Errorf("%s: expected one public response for all clients and edges, got %v", path, response.Header())
		}
		f.get(path, 401)
		f.start(path, transport.Request{Authorization: "Bearer wrong"}).finish(401)
		newFixture(t).start(path, cacheRequest).finish(401)
	}
}

func TestSharedBlockingReloadIsCachedBrieflyAfterATimeout(t *testing.T) {
	f, path := newCDNFixture(t), "/cdn/final/low/index.m3u8?_HLS_msn=110"
	requireHeader(t, f.start(path, cacheRequest).finishAfter(1500*time.Millisecond, 200), "Cache-Control", reply.FormatSharedLifetime(time.Second))
	held := f.start(path, cacheRequest).requireHeld()
	f.publish("low", 110)
	requireHeader(t, held.finishAfter(0, 200), "Cache-Control", reply.FormatSharedLifetime(6*time.Second))
}

func TestSharedBlockingReloadWaitsLongerForAnAnnouncedSegment(t *testing.T) {
	f := newCDNFixture(t)
	f.source.announcedMSN = 110
	f.start("/cdn/final/low/index.m3u8?_HLS_msn=110", cacheRequest).finishAfter(3*time.Second, 200)
}

func TestLaggingEdgeSendsACacheToAnotherEdge(t *testing.T) {
	f := newCDNFixture(t)
	f.source.laggingStream = "final"
	f.reportOtherEdges(routing.Load{})
	f.get("/livez", 200)
	f.reportOtherEdges(loadWithRoom)
	f.get("/livez", 503)
	held := f.start("/cdn/final/low/index.m3u8?_HLS_msn=110", cacheRequest)
	held.result = f.handler.Handle(&held.request, f.now.Add(3200*time.Millisecond))
	held.requireHeld()
	f.source.isolatedStream = "final"
	held.finish(503)
}

func TestViewersOverflowOnlyWhenNoEdgeHasRoom(t *testing.T) {
	f := newCDNFixture(t)
	f.get("/join/final.m3u8", 200)
	requireHeader(t, f.get("/join/final.m3u8?a=b", 302), "Location", "http://cdn.invalid"+cdnJoinPath)
	f.get(newFixture(t).join("")+"low/index.m3u8", 200)
	requireHeader(t, f.get(newFixture(t).join("")+"low/index.m3u8?from=107&_HLS_msn=109", 302), "Location", "http://cdn.invalid/cdn/final/low/index.m3u8?_HLS_msn=109")
}

func TestPlayerGetsTheSamePlaylistFormThroughTheCDN(t *testing.T) {
	for name, player := range map[string]transport.Request{"chromium": chromiumRequest, "gstreamer": {UserAgent: "GStreamer"}} {
		f := newCDNFixture(t)
		irregular := f.seal("low", 110, segment.KindMedia).Record
		irregular.Duration, irregular.ProgramDateTime = 3*time.Second, f.now
		sealed, _ := segment.Seal(irregular, []byte("body"))
		f.store.Insert(sealed)
		expected := f.start(f.join("")+"low/index.m3u8", player).finish(200).Body()
		uri := "low/index.m3u8?player=" + name
		requireContains(t, f.start(parseLocation(t, f.start("/join/final.m3u8", player).finish(302)).RequestURI(), cacheRequest).finish(200), "\n"+uri+"\n")
		standard, actual := f.start("/cdn/final/low/index.m3u8", cacheRequest).finish(200).Body(), f.start("/cdn/final/"+uri, cacheRequest).finish(200).Body()
		if !bytes.Equal(actual, expected) || bytes.Equal(actual, standard) {
			t.Errorf("%s: expected the player's own form\n%s\ngot\n%s", name, expected, actual)
		}
	}
}

func TestJWTStreamNeedsAVerifyingCDN(t *testing.T) {
	f := newCDNFixture(t)
	f.join("")
	query := f.requireJWT("fan")
	f.start(cdnJoinPath, cacheRequest).finish(403)
	f.start(f.getSegmentPath("/cdn/final/", "low", 109), cacheRequest).finish(403)
	f.get("/join/final.m3u8"+query, 503)
	f.get("/join/final.m3u8", 401)
	f.requireJWT("fan", "final")
	f.start(cdnJoinPath, cacheRequest).finish(200)
	f.get("/join/final.m3u8?token=a.b.c", 401)
}

func TestCDNRateIsReservedAndBounded(t *testing.T) {
	f := newCDNFixture(t)
	f.handler.Tick(f.now, admission.Usage{})
	const reservedBytesPerSecond = 4 * 850_000
	if actual := f.handler.GetStatus(f.now).DemandBitsPerSecond; actual != 8*reservedBytesPerSecond {
		t.Errorf("expected a demand of %d bits a second, got %d", 8*reservedBytesPerSecond, actual)
	}
	path, byteCount := f.getSegmentPath("/cdn/final/", "high", 109), 0
	var exchanges []*exchange
	for range 500 {
		exchanges = append(exchanges, f.start(path, cacheRequest))
	}
	for _, started := range exchanges {
		if response := started.finish(0); response.Status() == 200 {
			byteCount += len(response.Body())
		} else {
			requireHeader(t, response, "Segrelay-Reason", "cdn-rate")
		}
	}
	if seconds := byteCount / reservedBytesPerSecond; seconds < 30 || seconds > 35 {
		t.Errorf("expected about 32 s of the reserved rate, got %d s", seconds)
	}
	f.start(f.getSegmentPath(f.join(""), "high", 109), transport.Request{}).finishAfter(0, 200)
}
