package delivery

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestRedirectedPollGetsNoOlderPlaylist(t *testing.T) {
	source, target := newFixture(t), newColdFixture(t, "edge-2")
	for msn := uint64(100); msn < 109; msn++ {
		target.publish("low", msn)
	}
	path, newestName := source.join("")+"low/index.m3u8", source.seal("low", 109, segment.KindMedia).FileName()
	requireContains(t, source.get(path, 200), newestName)
	source.reportOtherEdges(loadWithRoom)
	source.handler.route.DrainState.HasStarted.Store(true)
	location := parseLocation(t, source.get(path+"?a=b", 302)).RequestURI()

	held := target.start(location, transport.Request{}).requireHeld()
	target.publish("low", 109)
	requireContains(t, held.finishAfter(0, 200), newestName)
	target.start(location, transport.Request{}).finishAfter(0, 200) // Some players keep the location.

	source.publish("low", 110)
	if next := parseLocation(t, source.get(location, 302)).Query(); strings.Join(next[inbound.ListedParameter], " ") != "110.0" || next.Get("a") != "b" {
		t.Errorf("expected %s=110.0 once, and the player's query, got %v", inbound.ListedParameter, next)
	}
}

func TestUnreachableListedEndIsRefusedAtTheMoveTimeout(t *testing.T) {
	f := newFixture(t)
	path := f.join("") + "low/index.m3u8?" + inbound.ListedParameter + "="
	for _, value := range []string{"110.0", "118.0"} {
		f.start(path+value, transport.Request{}).finishAfter(8*time.Second, 503)
	}
	for _, value := range []string{"109.0", "x", ""} {
		f.start(path+value, transport.Request{}).finishAfter(0, 200)
	}
}
