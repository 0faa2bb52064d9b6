package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestDrainWithoutRoomRedirectsToTheCDNOrContinues(t *testing.T) {
	const cdnURL = "http://cdn.invalid/cdn/final/low/index.m3u8?segrelay-listed=109.0&player="
	gstreamerRequest, fullLoad := transport.Request{UserAgent: "GStreamer"}, routing.Load{IsHealthy: true}
	for name, testCase := range map[string]struct {
		newEdge          func(*testing.T) *fixture
		otherLoad        routing.Load
		request          transport.Request
		expectedStatus   int
		expectedLocation string
		prolongsDrain    bool
	}{
		"GStreamer":             {newCDNFixture, fullLoad, gstreamerRequest, 301, cdnURL + player.GStreamerFormName, true},
		"script":                {newCDNFixture, fullLoad, scriptRequest, 200, "", false},
		"no healthy edge":       {newCDNFixture, routing.Load{}, scriptRequest, 200, "", false},
		"GStreamer without CDN": {newPartFixture, fullLoad, gstreamerRequest, 200, "", true},
		"script without CDN":    {newPartFixture, fullLoad, scriptRequest, 200, "", false},
	} {
		t.Run(name, func(t *testing.T) {
			f := testCase.newEdge(t)
			f.reportOtherEdges(loadWithRoom)
			path := f.join("") + "low/index.m3u8"
			f.start(path, testCase.request).finish(200)
			f.reportOtherEdges(testCase.otherLoad)
			f.handler.route.DrainState.HasStarted.Store(true)
			requireHeader(t, f.start(path, testCase.request).finish(testCase.expectedStatus), "Location", testCase.expectedLocation)
			if actual := f.handler.route.DrainState.IsRequired(f.now); actual != testCase.prolongsDrain {
				t.Errorf("expected the request to prolong the drain: %t, got %t", testCase.prolongsDrain, actual)
			}
		})
	}
}

// The session has no backup edge, so the closed listener ends its player.
func TestScriptWithoutABackupProlongsADrainWithoutRoom(t *testing.T) {
	f := newCDNFixture(t)
	otherEdges := f.settings.OtherEdges
	f.configure(func(s *Settings) { s.OtherEdges = nil })
	path := f.join("") + "low/index.m3u8"
	f.configure(func(s *Settings) { s.OtherEdges = otherEdges })
	f.start(path, scriptRequest).finish(200)
	f.reportOtherEdges(routing.Load{IsHealthy: true})
	f.handler.route.DrainState.HasStarted.Store(true)
	f.start(path, scriptRequest).finish(200)
	if !f.handler.route.DrainState.IsRequired(f.now) {
		t.Error("expected the reload to prolong the drain")
	}
}
