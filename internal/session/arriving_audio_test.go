package session

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

func TestVideoThatArrivesAfterItsAudioVariantMayUseTheReserve(t *testing.T) {
	for audioSegmentCount, expected := range map[int]admission.Verdict{1: admission.Admit, 3: admission.Admit, 10: admission.RefuseSwitch} {
		d := newDriver(admission.Limits{MaxBitsPerSecond: 4e6, ReserveRatio: 1})
		video, audio := describeLadderWithAudioVariant(t)
		video.MinDemand.ByteRate /= 2 // The lowest variant is never refused.
		d.SetFixedDemand(admission.Demand{ByteRate: 3e6 / 8})
		session := d.table.Adopt("token", "final", d.now)
		for range audioSegmentCount {
			d.fetchSegment(session, &audio, 100)
			audio.MSN++
			d.advance(time.Second)
		}
		if actual := session.RequestPlaylist(&video, d.now); actual != expected {
			t.Errorf("after %d audio segments: expected the verdict %d, got %d", audioSegmentCount, expected, actual)
		}
	}
}
