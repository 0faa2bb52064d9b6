package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/transport"
)

func TestReusedConnectionDoesNotAnswerForAnotherEdge(t *testing.T) {
	f := newFixture(t)
	paths := []string{joinPath, f.join("") + "low/index.m3u8"}
	for _, testCase := range []struct {
		serverName, host string
		expectedStatus   int
	}{
		{"edge-1.invalid", "edge-2.invalid", 421},
		{"shared.invalid", "EDGE-2.invalid:443", 421},
		{"edge-2.invalid", "edge-2.invalid", 200}, // The address of edge-2 has moved here.
		{"edge-2.invalid", "edge-1.invalid", 200},
		{"edge-1.invalid", "shared.invalid", 200},
		{"", "edge-2.invalid", 200},
	} {
		for _, path := range paths {
			f.start(path, transport.Request{ServerName: testCase.serverName, Host: testCase.host}).finishAfter(0, testCase.expectedStatus)
		}
	}
}
