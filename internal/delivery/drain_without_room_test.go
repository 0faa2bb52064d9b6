package delivery

import (
	"testing"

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
		"GStreamer":             {newCDNFixture, fullLoad, gstreamerRequest, 301, cdnURL + gstreamerFormName, true},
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
			f.handler.isDraining.Store(true)
			requireHeader(t, f.start(path, testCase.request).finish(testCase.expectedStatus), "Location", testCase.expectedLocation)
			if actual := f.handler.drain.isRequired(f.now); actual != testCase.prolongsDrain {
				t.Errorf("expected the request to prolong the drain: %t, got %t", testCase.prolongsDrain, actual)
			}
		})
	}
}
