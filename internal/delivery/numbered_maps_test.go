package delivery

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestShakaGetsAnotherMapURIAfterADiscontinuity(t *testing.T) {
	f := newPartFixture(t)
	session := f.join("?latency=low")
	record := f.sealPart("low", 111, 0).PartRecord
	record.DiscontinuitySequence, record.Discontinuity = 1, true
	part, err := segment.SealPart(record, []byte("part"))
	testutil.Must(t, err)
	f.store.InsertPart(part)
	mapURI := record.Init.FileName()
	for isNotShaka, expectedCount := range map[bool]int{false: 1, true: 0} {
		f.handler.admit.Sessions.Find(strings.Split(session, "/")[4]).Script.IsNotShaka.Store(isNotShaka)
		body := decompress(t, f.start(session+"low/parts.m3u8", scriptRequest).finish(200))
		if !strings.Contains(body, `URI="`+mapURI+`"`) || strings.Count(body, "#EXT-X-DISCONTINUITY\n"+`#EXT-X-KEY:METHOD=NONE`+"\n"+`#EXT-X-MAP:URI="`+mapURI+`?d=1"`) != expectedCount {
			t.Errorf("IsNotShaka %t: expected %d numbered maps after the plain one in\n%s", isNotShaka, expectedCount, body)
		}
	}
	f.get(session+"low/"+mapURI+"?d=1", 200)
}
