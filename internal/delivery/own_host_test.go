package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/transport"
)

func TestEdgeRecognizesItsHostWithoutCaseOrDefaultPort(t *testing.T) {
	for _, test := range []struct {
		url, host      string
		expectedStatus int
	}{
		{"https://edge-1.invalid:443", "edge-1.invalid", 200}, {"http://Edge-1.invalid", "edge-1.invalid:80", 200},
		{"https://edge-1.invalid:8443", "edge-1.invalid", 302}, {"http://edge-1.invalid:443", "edge-1.invalid", 302},
	} {
		t.Run(test.url, func(t *testing.T) {
			f := newFixture(t)
			f.configure(func(s *Settings) { s.Self.URL, s.OtherEdges = test.url, nil })
			f.start("/join/final.m3u8", transport.Request{Host: test.host}).finish(test.expectedStatus)
		})
	}
}
