package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/delivery/wait"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestViewerOfARestartedEdgeGetsTheWholeWindow(t *testing.T) {
	before := newFixture(t)
	polling, blocking := before.join("")+"low/index.m3u8", before.join("")+"low/index.m3u8"
	f := newColdFixture(t, "edge-1")
	backfill := func(lastMSN, firstMSN uint64) {
		for msn := lastMSN; msn >= firstMSN; msn-- {
			f.store.Insert(f.seal("low", msn, segment.KindMedia))
		}
	}
	backfill(129, 121)
	rendition := f.store.Rendition("final", "low")
	rendition.StartPartialListing()
	if shared, _ := wait.SelectWindow(rendition, nil); shared != nil {
		t.Errorf("a cache got a playlist of %d segments, expected none", len(shared.Window.Segments))
	}
	joined := f.join("") + "low/index.m3u8"
	f.start(joined, transport.Request{}).finishAfter(0, 200)
	f.start(blocking+"?_HLS_msn=110", transport.Request{}).requireHeld()
	f.start(blocking+"?_HLS_msn=129", transport.Request{}).finishAfter(0, 200)
	held := f.start(polling, transport.Request{}).requireHeld()

	backfill(120, 100)
	rendition.StartListing()
	requireContains(t, held.finishAfter(0, 200), "#EXT-X-MEDIA-SEQUENCE:100\n")
	for _, target := range []string{joined, blocking} {
		requireContains(t, f.get(target, 200), "#EXT-X-MEDIA-SEQUENCE:121\n")
	}
}
