package delivery

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestLateEdgeGivesAMovedViewerNoOlderPlaylist(t *testing.T) {
	for name, test := range map[string]struct {
		query   string
		request transport.Request
	}{
		"redirected poll":             {query: "?" + inbound.ListedParameter + "=109.0"},
		"poll without a redirect":     {},
		"blocking reload of a script": {"?_HLS_msn=110", scriptRequest},
	} {
		t.Run(name, func(t *testing.T) {
			home, late := newFixture(t), newColdFixture(t, "edge-2")
			for msn := uint64(100); msn < 109; msn++ {
				late.publish("low", msn)
			}
			late.source.announcedMSN, late.source.laggingStream = 109, "final"
			path := home.join("") + "low/index.m3u8" + test.query
			reload := late.start(path, test.request).requireHeld()
			late.now = late.now.Add(5 * time.Second)
			reload.result = late.handler.Handle(&reload.request, late.now)
			reload.requireHeld()
			late.publish("low", 109)
			response := reload.finish(200)
			if expected := home.seal("low", 109, segment.KindMedia).FileName(); name == "blocking reload of a script" {
				requireCompressedText(t, response, expected)
			} else {
				requireContains(t, response, expected)
			}
		})
	}
}

func TestPlaylistDoesNotMoveBackAtAnEdgeWhoseAnsweringParentIsLate(t *testing.T) {
	home, late := newFixture(t), newColdFixture(t, "edge-2")
	path, newestName := home.join("")+"low/index.m3u8", home.seal("low", 109, segment.KindMedia).FileName()
	requireContains(t, home.get(path, 200), newestName)
	for msn := uint64(100); msn < 109; msn++ {
		late.publish("low", msn)
	}
	late.source.announcedMSN = 108
	var violation error
	if reload := late.start(path, transport.Request{}); reload.result.Response != nil && !strings.Contains(string(reload.finish(200).Body()), newestName) {
		violation = errors.New("the playlist ends at MSN 108, after one that ended at 109")
	}
	testutil.ExpectFailure(t, "N229", violation)
}

// The edge's parents are late too, so it does not know that it lags.
func TestBlockingReloadOfAMovedScriptGetsNoOlderPlaylist(t *testing.T) {
	f, session := newAdoptingFixture(t)
	f.source.announcedMSN = 109
	f.start(session+"low/index.m3u8?_HLS_msn=111", scriptRequest).finishAfter(8*time.Second, 503)
	// Later, a reload for the segment after the next is the player's own guess, and ends in the present playlist.
	f.start(session+"low/index.m3u8?_HLS_msn=111", scriptRequest).finishAfter(1500*time.Millisecond, 200)
}

func TestPollAfterATimedOutReloadOfAMovedViewerGetsNoOlderPlaylist(t *testing.T) {
	f, session := newAdoptingFixture(t)
	f.source.announcedMSN = 109
	f.start(session+"low/index.m3u8?_HLS_msn=111", transport.Request{}).finishAfter(inbound.StandardReloadTimeout*time.Second, 503)
	poll := f.start(session+"low/index.m3u8", transport.Request{}).requireHeld()
	f.publish("low", 110)
	requireContains(t, poll.finishAfter(0, 200), "110-")
}
