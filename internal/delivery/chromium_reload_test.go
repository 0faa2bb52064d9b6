package delivery

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestReloadOfChromiumWaitsForANewSegment(t *testing.T) {
	f := newFixture(t)
	sessionPath := f.join("")
	f.start(sessionPath+"low/index.m3u8", chromiumRequest).finishAfter(0, 200)
	f.now = f.now.Add(950 * time.Millisecond)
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
	}{
		"another player":             {transport.Request{}, []string{"low", "low"}},
		"a switch and a switch back": {chromiumRequest, []string{"low", "high", "low"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			sessionPath := f.join("")
			for _, rendition := range testCase.renditions {
				f.start(sessionPath+rendition+"/index.m3u8", testCase.request).finishAfter(0, 200)
			}
		})
	}
}

func TestChromiumGetsItsVideoAndAudioPlaylistsTogether(t *testing.T) {
	f := newFixture(t)
	f.publishEdited(110, declareAudioRendition)
	sessionPath := f.join("")
	requireReload := func(rendition string, expectedHoldTime time.Duration, expectedLastMSN string) {
		t.Helper()
		lines := strings.Fields(string(f.start(sessionPath+rendition+"/index.m3u8", chromiumRequest).finishAfter(expectedHoldTime, 200).Body()))
		if last := lines[len(lines)-1]; !strings.HasPrefix(last, expectedLastMSN) {
			t.Errorf("expected %s to end with MSN %s, got %s", rendition, expectedLastMSN, last)
		}
	}
	const video, audio = "low", "high"
	requireReload(video, 0, "110")
	f.now = f.now.Add(50 * time.Millisecond)
	requireReload(audio, 0, "110")
	f.now = f.now.Add(950 * time.Millisecond)
	f.publishEdited(111, declareAudioRendition)
	requireReload(video, 50*time.Millisecond, "111")
	f.publishEdited(112, declareAudioRendition)
	requireReload(audio, 0, "111")
	requireReload(audio, 0, "112") // Every reload lists a new segment.
}
