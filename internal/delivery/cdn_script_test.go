package delivery

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestScriptGetsTheSamePlaylistWithPartsFromACacheAndFromAnEdge(t *testing.T) {
	f := newPartFixture(t)
	f.enableCDN()
	insertSuccessor := func(index int) {
		record := f.sealPart("low", 111, index).PartRecord
		record.Epoch.Counter, record.DiscontinuitySequence = 1, 1
		successor, err := segment.SealPart(record, []byte("successor"))
		testutil.Must(t, err)
		f.store.InsertPart(successor)
	}
	session := f.join("?latency=low")
	sessionPath, sharedPath := session+"low/parts.m3u8?", "/cdn/final/low/parts.m3u8?player=script&"
	f.handler.admit.Sessions.Find(strings.Split(session, "/")[4]).Script.IsNotShaka.Store(false)
	insertSuccessor(0)
	for _, query := range []string{"_HLS_msn=111&_HLS_part=0&_HLS_skip=YES", "_HLS_msn=105"} {
		expected, shared := decompress(t, f.start(sessionPath+query, scriptRequest).finish(200)), f.start(sharedPath+query, cacheRequest).finish(200)
		if requireContains(t, shared, ",DURATION=0.000001\n", `?d=1"`); string(shared.Body()) != expected {
			t.Errorf("%s: expected\n%s\ngot\n%s", query, expected, shared.Body())
		}
	}

	// Shaka Player counts the withdrawn hint in _HLS_part.
	reload := f.start(sharedPath+"_HLS_msn=111&_HLS_part=2", cacheRequest).requireHeld()
	insertSuccessor(1)
	reload.finishAfter(0, 200)
}
