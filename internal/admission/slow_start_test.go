package admission

import (
	"testing"
	"time"
)

func TestStillPictureDoesNotOutgrowTheProvenRateBeforeItsNextBurst(t *testing.T) {
	const provenRate = 1e8
	var start slowStart
	start.updateLimit(new(reservationList), &linkEstimator{provenRate: provenRate}, Audience{FetchedShare: 0.4, FastCount: 100, TransferShare: 0.3})
	for waitTime, expected := range map[time.Duration]bool{2 * time.Second: false, MaxJoinDelay: true} {
		if actual := start.admitJoin(Join{WaitTime: waitTime}, 0.9*provenRate); actual != expected {
			t.Errorf("wait time %v: expected admission %t at 90%% of the proven rate, got %t", waitTime, expected, actual)
		}
	}
}
