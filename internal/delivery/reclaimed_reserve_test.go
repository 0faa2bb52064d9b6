package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestViewerWhomAGapMovedIntoTheReserveYieldsToArrivals(t *testing.T) {
	for name, test := range map[string]struct {
		request                  transport.Request
		gapCount, expectedStatus int
	}{
		"Chromium at one gap":      {transport.Request{AcceptEncoding: player.ChromiumAcceptEncoding}, 1, 302},
		"other player at two gaps": {transport.Request{}, 2, 410},
	} {
		t.Run(name, func(t *testing.T) {
			f, source := newFixture(t), newFixture(t)
			directory := f.join("")
			f.playRendition(directory, "low")
			// The reserve ends at 6.4 Mbit/s, which is high alone, or eight viewers of low.
			f.configure(func(s *Settings) {
				s.Limits, s.HasBackupVariants = admission.Limits{MaxBitsPerSecond: 3.2e6, ReserveRatio: 1}, false
			})
			for msn := uint64(110); msn < 120; msn++ {
				if f.publish("high", msn); msn >= 110+uint64(test.gapCount) {
					f.publish("low", msn)
				} else {
					f.store.Insert(f.seal("low", msn, segment.KindGap))
				}
				if msn+1 >= 110+uint64(test.gapCount) {
					f.start(directory+"high/index.m3u8", test.request).finish(200) // Nobody needs the reserve yet.
					f.start(f.getSegmentPath(directory, "high", msn), test.request).finish(200)
				}
			}
			for range 7 {
				f.get(source.join("")+"low/index.m3u8", 200)
			}
			f.get(source.join("")+"low/index.m3u8", 503)
			f.start(directory+"high/index.m3u8", test.request).finish(test.expectedStatus)
			f.start(directory+"low/index.m3u8", test.request).finish(200)
			if actual := f.handler.admit.Controller.GetStatus().DemandBitsPerSecond; actual != 6.4e6 {
				t.Errorf("expected a demand of 6400000 bit/s, got %d", actual)
			}
		})
	}
}
