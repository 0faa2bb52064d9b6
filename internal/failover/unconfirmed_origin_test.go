package failover

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
)

func TestReadyParentOfAnEarlierReleaseDoesNotConfirmAnOrigin(t *testing.T) {
	h := startHarness(t)
	confirmsOrigin, announced := false, peer.Range{Last: 1000, Newest: 1000}
	h.editInput = func(input Input) {
		for name, observation := range input.Watches {
			observation.Announcement.ConfirmsOrigin = confirmsOrigin
			observation.Announcement.Streams[testKey.Stream][testKey.Rendition] = announced
			input.Watches[name] = observation
		}
		input.Heads[testKey] = Head{NextMSN: announced.Last + 1}
	}
	if h.run(3 * time.Second); h.decision.LacksOrigin || !h.decision.IsOriginUnconfirmed || h.decision.NewSegmentAge < 2*time.Second {
		t.Fatalf("decision %+v, expected IsOriginUnconfirmed without LacksOrigin, and a NewSegmentAge above 2 s", h.decision)
	}
	confirmsOrigin, announced = true, peer.Range{Last: 1001, Newest: 1001}
	if h.run(UpdateInterval); h.decision.IsOriginUnconfirmed || h.decision.NewSegmentAge > UpdateInterval {
		t.Fatalf("decision %+v, expected a confirmed origin and a new segment", h.decision)
	}
}
