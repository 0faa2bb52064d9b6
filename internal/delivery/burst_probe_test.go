package delivery

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestProbeDelaysOnePlaylistOfANearbyViewer(t *testing.T) {
	for name, maxViewers := range map[string]int{"Measured": 0, "Configured": 100} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			var sessions []string
			for range 20 {
				session := f.join("")
				f.get(session+"high/index.m3u8", 200)
				for msn := uint64(107); msn < 110; msn++ {
					f.get(f.getSegmentPath(session, "high", msn), 200)
				}
				sessions = append(sessions, session)
			}
			f.configure(func(s *Settings) { s.Limits = admission.Limits{IsMeasured: true, MaxViewers: maxViewers} })
			f.now = f.now.Add(time.Second)
			for range 2 {
				f.handler.Tick(f.now, admission.Usage{})
				f.now = f.now.Add(admission.TickInterval)
			}
			for msn, delay := range []time.Duration{500 * time.Millisecond, 0} {
				if f.publish("high", uint64(110+msn)); maxViewers > 0 {
					delay = 0
				}
				f.start(sessions[0]+"high/index.m3u8", transport.Request{}).finishAfter(delay, 200)
				f.get(f.getSegmentPath(sessions[0], "high", uint64(110+msn)), 200)
			}
		})
	}
}
