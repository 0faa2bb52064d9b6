package upstream

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
)

func TestTiersBelowAHealedSplitStartAtTheSameRecord(t *testing.T) {
	const stallDuration, expected = 1500 * time.Millisecond, 51
	// Each parent has just fetched its own first record, and has heard of the newest.
	atParent := peer.Range{First: 40, Last: 52, Newest: 52}
	for _, tier := range []string{"shield", "regional", "edge"} {
		if atParent.Last = findLaterEpochStart(atParent, stallDuration); atParent.Last != expected {
			t.Errorf("the %s starts at MSN %d, expected %d", tier, atParent.Last, expected)
		}
	}
	if actual := findLaterEpochStart(atParent, 0); actual != expected {
		t.Errorf("without a stall, got MSN %d, expected the parent's head %d", actual, expected)
	}
}
