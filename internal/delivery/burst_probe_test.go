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
			playSegment := func(msn uint64, delay time.Duration) {
				f.publish("high", msn)
				f.start(sessions[0]+"high/index.m3u8", transport.Request{}).finishAfter(delay, 200)
				for _, session := range sessions {
					f.get(session+"high/index.m3u8", 200)
					f.get(f.getSegmentPath(session, "high", msn), 200)
				}
				for range (time.Second - delay) / admission.TickInterval {
					f.now = f.now.Add(admission.TickInterval)
					f.handler.Tick(f.now, admission.Usage{})
				}
			}
			f.now = f.now.Add(time.Second)
			for msn := uint64(110); msn < 113; msn++ { // The startup's timings expire.
				playSegment(msn, 0)
			}
			for count := 0; count < 1000 && f.start(joinPath, transport.Request{}).result.Response != nil; count++ {
			}
			f.handler.Tick(f.now, admission.Usage{})
			playSegment(113, map[bool]time.Duration{true: 500 * time.Millisecond}[maxViewers == 0])
			playSegment(114, 0)
		})
	}
}
