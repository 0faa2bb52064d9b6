package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/routing"
)

func TestIsolatedEdgeRedirectsAPlayerThatWouldEnd(t *testing.T) {
	f := newFixture(t)
	f.reportOtherEdges(loadWithRoom)
	path, otherPath := f.join("")+"low/index.m3u8", f.join("")+"low/index.m3u8"
	f.source.state = cache.StateIsolated
	f.get(path, 503) // A standard player turns to its backup edge.
	if location := parseLocation(t, f.start(path, ffmpegRequest).finish(302)); location.Host == "" || location.Host == "edge-1.invalid" {
		t.Errorf("expected a redirect to another edge, got %s", location)
	}
	f.reportOtherEdges(routing.Load{})
	f.start(otherPath, ffmpegRequest).finish(503)
}
