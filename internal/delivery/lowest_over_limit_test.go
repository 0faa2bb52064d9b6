package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/admission"
)

func TestViewersStepDownForAnArrivalThatFitsOnlyAtTheLowestRenditions(t *testing.T) {
	f, source := newFixture(t), newFixture(t)
	// The reserve ends at 12.4 Mbit/s, which is two viewers of high, or 15 of low.
	f.configure(func(s *Settings) {
		s.Limits, s.HasBackupVariants = admission.Limits{MaxBitsPerSecond: 6.2e6, ReserveRatio: 1, IsMeasured: true}, false
	})
	first, second, third := source.join(""), source.join(""), source.join("")
	f.playRendition(first, "high")
	f.playRendition(second, "high")
	f.get(third+"high/index.m3u8", 410)
	f.playRendition(third, "low")
	f.get(first+"high/index.m3u8", 410)
	f.playRendition(second, "high") // One step-down suffices.
	f.playRendition(first, "low")
	if actual := f.handler.admit.Controller.GetStatus().DemandBitsPerSecond; actual != 7.6e6 {
		t.Errorf("expected a demand of 7600000 bit/s, got %d", actual)
	}
}
