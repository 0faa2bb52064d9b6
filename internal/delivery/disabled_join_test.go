package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/routing"
)

func TestDisabledEdgeAdmitsARoutedJoinOnlyIfNoOtherHasRoom(t *testing.T) {
	f := newFixture(t)
	f.configure(func(s *Settings) { s.IsDisabled = true })
	f.reportOtherEdges(routing.Load{Viewers: 500, JoinRoom: 100, SessionRoom: 200, IsHealthy: true})
	if host := parseLocation(t, f.get("/join/final.m3u8", 302)).Host; host == "edge-1.invalid" {
		t.Errorf("expected a redirect to another edge, got one to %s", host)
	}
	f.get(joinPath, 200)
	f.reportOtherEdges(routing.Load{})
	f.get("/join/final.m3u8", 200)
}
