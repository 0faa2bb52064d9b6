package delivery

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestEarlyReloadOfChromiumWaitsForANewSegment(t *testing.T) {
	f := newFixture(t)
	sessionPath := f.join("")
	f.start(sessionPath+"low/index.m3u8", chromiumRequest).finishAfter(0, 200)
	f.now = f.now.Add(300 * time.Millisecond)
	held := f.start(sessionPath+"low/index.m3u8", chromiumRequest).requireHeld()
	f.publish("low", 110)
	requireContains(t, held.finishAfter(0, 200), f.seal("low", 110, segment.KindMedia).FileName())

	// Without a new segment, the response is the present playlist and never an error.
	f.start(sessionPath+"low/index.m3u8", chromiumRequest).finishAfter(3*time.Second, 200)
}

func TestOtherPlaylistRequestsAreNotHeld(t *testing.T) {
	for name, testCase := range map[string]struct {
		request    transport.Request
		renditions []string
		interval   time.Duration
	}{
		"another player":                {transport.Request{}, []string{"low", "low"}, 0},
		"a switch and a switch back":    {chromiumRequest, []string{"low", "high", "low"}, 0},
		"periodic reloads, with jitter": {chromiumRequest, []string{"low", "low", "low"}, 950 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			sessionPath := f.join("")
			for _, rendition := range testCase.renditions {
				f.start(sessionPath+rendition+"/index.m3u8", testCase.request).finishAfter(0, 200)
				f.now = f.now.Add(testCase.interval)
			}
		})
	}
}
