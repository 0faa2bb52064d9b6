package delivery

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestBlockingReload(t *testing.T) {
	f := newFixture(t)
	path := f.join("") + "low/index.m3u8"
	for query, status := range map[string]int{
		"": 200, "_HLS_msn=109": 200, "_HLS_msn=1": 200, "_HLS_msn=109&_HLS_part=3": 200, "other=1&_HLS_skip=NO": 200,
		"_HLS_msn=118": 400, "_HLS_msn=99999999999999999999999": 400, "_HLS_msn=-1": 400, "_HLS_msn=": 400, "_HLS_part=0": 400, "_HLS_msn=1&_HLS_part=x": 400,
	} {
		f.start(path+"?"+query, transport.Request{}).finishAfter(0, status)
	}
	requireContains(t, f.get(path+"?_HLS_skip=YES", 200), "#EXT-X-SKIP:")

	next, ahead := f.start(path+"?_HLS_msn=110", transport.Request{}).requireHeld(), f.start(path+"?_HLS_msn=114", uncompressedScriptRequest).requireHeld()
	f.publish("low", 110)
	requireContains(t, next.finishAfter(0, 200), "\n110-")
	requireContains(t, ahead.finishAfter(1500*time.Millisecond, 200), "\n110-")

	f.configure(func(s *Settings) { s.FailsReloadOnTimeout, s.ReloadTimeout = true, 3 })
	f.start(path+"?_HLS_msn=111", uncompressedScriptRequest).finishAfter(3*time.Second, 503)

	last := f.start(path+"?_HLS_msn=111", transport.Request{}).requireHeld()
	f.store.Insert(f.seal("low", 111, segment.KindEnd))
	requireContains(t, last.finishAfter(0, 200), "#EXT-X-ENDLIST")
	f.start(path+"?_HLS_msn=999&_HLS_part=x", transport.Request{}).finishAfter(0, 200)
}

func TestBlockingReloadWaitsForLaterMSNWhileWindowAdvances(t *testing.T) {
	f := newFixture(t)
	path := f.join("") + "low/index.m3u8"
	satisfied, unsatisfied := f.start(path+"?_HLS_msn=112", transport.Request{}), f.start(path+"?_HLS_msn=113", uncompressedScriptRequest)
	for msn := uint64(110); msn <= 112; msn++ {
		satisfied.requireHeld()
		f.now = f.now.Add(time.Second)
		f.publish("low", msn)
		satisfied.result, unsatisfied.result = f.handler.Handle(&satisfied.request, f.now), f.handler.Handle(&unsatisfied.request, f.now)
	}
	requireContains(t, satisfied.finishAfter(3*time.Second, 200), "\n112-")
	unsatisfied.finishAfter(4500*time.Millisecond, 200)
}

func TestWrongSegmentNameIsNotAnUpstreamTimeout(t *testing.T) {
	f := newFixture(t)
	f.source.mayArrive = true
	session := f.join("")
	for _, absent := range []string{"low/105-0000000000000000.m4s", "low/109-0000000000000000.m4s", "unknown/109-0000000000000000.m4s"} {
		f.start(session+absent, transport.Request{}).finishAfter(reply.SpeculativeTimeout, 404)
	}
}

func TestPlaylistRepresentations(t *testing.T) {
	f := newFixture(t)
	path := f.join("") + "low/index.m3u8"
	plain := f.start(path, transport.Request{AcceptEncoding: "br, gzip;q=0"}).finish(200)
	requireHeader(t, plain, "Content-Type", "application/vnd.apple.mpegurl")
	requireHeader(t, plain, "Content-Encoding", "")
	if other := f.get(f.join("")+"low/index.m3u8", 200); other != plain {
		t.Error("expected all viewers to share one response")
	}

	compressed := f.start(path, transport.Request{AcceptEncoding: "deflate, GZIP;q=0.5"}).finish(200)
	requireHeader(t, compressed, "Vary", "Accept-Encoding")
	reader, err := gzip.NewReader(bytes.NewReader(compressed.Body()))
	if err != nil {
		t.Fatal(err)
	}
	if body, err := io.ReadAll(reader); err != nil || !bytes.Equal(body, plain.Body()) {
		t.Errorf("expected the same playlist after decompression, got %v and\n%s", err, body)
	}

	conditional := transport.Request{IfNoneMatch: `"x", ` + plain.HeaderValue("ETag")}
	f.start(path, conditional).finish(304)
	f.publish("low", 110)
	f.start(path, conditional).finish(200)
}

func TestFilesAndMethods(t *testing.T) {
	f := newFixture(t)
	session := f.join("")
	path := f.getSegmentPath(session, "low", 105)
	requireHeader(t, f.get(path, 200), "Content-Type", "video/mp4")
	requireHeader(t, f.start(path, transport.Request{Method: "HEAD", Range: "bytes=0-1"}).finish(200), "Content-Length", "100000")
	for _, invalid := range []string{"bytes=5-1", "bytes=0-1,3-4", "items=0-1", "bytes=-", "bytes=a-"} {
		f.start(path, transport.Request{Range: invalid}).finish(200)
	}
	requireHeader(t, f.start(path, transport.Request{Method: "POST"}).finish(405), "Allow", reply.AllowedMethods)
	requireHeader(t, f.start(path, transport.Request{Method: "OPTIONS"}).finish(204), "Access-Control-Allow-Methods", reply.AllowedMethods)

	for _, resource := range f.seal("low", 105, segment.KindMedia).Resources() {
		response := f.get(session+"low/"+resource.FileName(), 200)
		requireContains(t, response, string(resource.Data))
		requireHeader(t, response, "Cache-Control", reply.ResourceCacheControl)
	}
	f.store.Insert(f.seal("low", 110, segment.KindGap))
	for _, absent := range []string{
		"low/" + f.seal("low", 110, segment.KindGap).FileName(), "low/105-0000000000000000.m4s", "high/" + f.seal("low", 105, segment.KindMedia).FileName(),
		"low/r-0000000000000000.mp4", "unknown/index.m3u8", "low/", "", "../../x",
	} {
		f.get(session+absent, 404)
	}
}

func TestColdNodeHoldsWhatAnotherNodeListed(t *testing.T) {
	home, cold := newFixture(t), newColdFixture(t, "edge-2")
	session := home.join("")
	cold.source.mayArrive = true
	var held []*exchange
	initName := home.seal("low", 109, segment.KindMedia).Init.FileName()
	for _, path := range []string{home.getSegmentPath(session, "low", 109), session + "low/" + initName, session + "low/index.m3u8?_HLS_msn=109", joinPath} {
		held = append(held, cold.start(path, transport.Request{}).requireHeld())
	}
	cold.publish("low", 109)
	cold.publish("high", 109)
	for _, e := range held {
		e.finishAfter(0, 200)
	}

	older := cold.start(home.getSegmentPath(session, "low", 107), transport.Request{}).requireHeld()
	cold.publish("low", 107)
	older.finishAfter(0, 200)
	cold.start(home.getSegmentPath(session, "low", 110), transport.Request{}).finishAfter(reply.MissTimeout, 503)
	cold.start(home.getSegmentPath(session, "low", 9000), transport.Request{}).finishAfter(reply.MissTimeout, 503)
	cold.start(home.getSegmentPath(cold.join(""), "low", 9000), transport.Request{}).finishAfter(reply.SpeculativeTimeout, 404)
}

func TestNodeStateGatesPlaylistsButNotSegments(t *testing.T) {
	f := newFixture(t)
	session := f.join("")
	f.source.state = cache.StateCatchingUp
	held := f.start(session+"low/index.m3u8", transport.Request{}).requireHeld()
	f.source.state = cache.StateServing
	f.store.Notify()
	held.finishAfter(0, 200)

	f.source.state = cache.StateIsolated
	requireHeader(t, f.get(session+"low/index.m3u8", 503), "Retry-After", "")
	if f.get(joinPath, 503).HeaderValue("Retry-After") == "" {
		t.Error("expected Retry-After on a refused join")
	}
	f.get("/livez", 503)
	f.get(f.getSegmentPath(session, "low", 109), 200)
}

// newPlaybackCycle returns a function that makes one viewer's requests of one second.
func newPlaybackCycle(f *fixture) func() {
	session := f.join("")
	paths := []string{session + "low/index.m3u8", session + "low/index.m3u8", f.getSegmentPath(session, "low", 109)}
	queries := []string{"_HLS_msn=110&_HLS_skip=YES", "_HLS_msn=109&_HLS_skip=YES", ""}
	var request transport.Request
	return func() {
		f.now = f.now.Add(time.Second)
		for index, path := range paths {
			request = transport.Request{Method: "GET", Path: path, Query: queries[index], AcceptEncoding: "gzip, br", ReceivedAt: f.now}
			result := f.handler.Handle(&request, f.now)
			if index > 0 && result.Response.Status() != 200 {
				f.t.Fatalf("%s: expected status 200, got %d", path, result.Response.Status())
			}
			if result.DeliveryObserver != nil {
				result.DeliveryObserver.ObserveDelivery(transport.Delivery{IsComplete: true, EndedAt: f.now})
			}
		}
	}
}

func TestPlaybackDoesNotAllocate(t *testing.T) {
	if count := testing.AllocsPerRun(100, newPlaybackCycle(newFixture(t))); count != 0 {
		t.Errorf("expected no allocation, got %g", count)
	}
}

func BenchmarkPlaybackCycle(b *testing.B) {
	runCycle := newPlaybackCycle(newFixture(b))
	for b.Loop() {
		runCycle()
	}
}

// FuzzHandle checks that every request ends, and that no media leaves without the session's token.
func FuzzHandle(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	session := f.join("")
	segmentPath := f.getSegmentPath(session, "low", 109)
	for _, target := range []string{segmentPath, session + "low/index.m3u8?_HLS_msn=110", "/join/final.m3u8?a=b", "/live//s//", "/healthz"} {
		fuzzer.Add(strings.Replace(target, session, "SESSION/", 1), "bytes=1-5", "gzip;q=1")
	}
	fuzzer.Fuzz(func(t *testing.T, target, byteRange, header string) {
		f.t, f.now = t, f.now.Add(time.Millisecond)
		target = strings.Replace(target, "SESSION/", session, 1)
		response := f.start(target, transport.Request{Range: byteRange, AcceptEncoding: header, IfNoneMatch: header, UserAgent: header}).finish(0)
		if bytes.Contains(response.Body(), []byte("0123456789")) && !strings.HasPrefix(target, session) {
			t.Errorf("%q returned media without a token", target)
		}
	})
}

func TestResourceOfARenditionThatIsStillBeingFetchedIsNotMissing(t *testing.T) {
	session := newFixture(t).join("")
	cold := newColdFixture(t, "edge-2")
	cold.source.mayArrive = true
	path := session + "low/" + cold.seal("low", 100, segment.KindMedia).Init.FileName()
	cold.start(path, transport.Request{}).finishAfter(reply.MissTimeout, 503)
	cold.publish("low", 100)
	cold.get(path, 200)
	cold.get(session+"low/r-0123456789abcdef.mp4", 404)
}
