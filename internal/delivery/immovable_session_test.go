package delivery

import (
	"testing"
	"time"
)

func TestSessionThatOtherEdgesRefuseIsNotRedirected(t *testing.T) {
	for name, test := range map[string]struct {
		changeState    func(*fixture)
		expectedStatus int
	}{
		"ValidToken":      {func(*fixture) {}, 302},
		"RetiredKey":      {func(f *fixture) { f.keys = [][]byte{[]byte("second key")} }, 200},
		"ExpiredLifetime": {func(f *fixture) { f.now = f.now.Add(2 * time.Hour) }, 200},
		"EndOfLifetime":   {func(f *fixture) { f.now = f.now.Add(time.Hour - time.Millisecond) }, 200},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.reportOtherEdges(loadWithRoom)
			path := f.join("") + "low/index.m3u8"
			f.get(path, 200)
			test.changeState(f)
			f.source.laggingStream = "final"
			f.get(path, test.expectedStatus)
		})
	}
}
