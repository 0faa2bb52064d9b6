package delivery

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestJoinWaitsForEveryRenditionAtEachLoadOfAStream(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	f.source.mayArrive = true
	for msn := uint64(100); msn < 103; msn++ {
		f.publish("low", msn)
		join := f.start(joinPath, transport.Request{}).requireHeld()
		f.publish("high", msn)
		requireContains(t, join.finish(200), "/low/", "/high/")

		for _, rendition := range f.store.Stream("final").Renditions {
			rendition.StopListing()
		}
		f.now = f.now.Add(70 * time.Second)
		f.handler.Tick(f.now, admission.Usage{})
	}
}
