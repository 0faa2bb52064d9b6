package delivery

import (
	"testing"
	"time"
)

func TestRetriesOfACrowdArriveAtTheGivenRate(t *testing.T) {
	const rate = 20
	var schedule retrySchedule
	now := time.Unix(1e9, 0)
	for index := range rate * (maxCrowdedSeconds - minCrowdedSeconds) {
		if expected, actual := minCrowdedSeconds+index/rate, schedule.reserveRetry(now, rate, minCrowdedSeconds); actual != expected {
			t.Fatalf("join %d: expected %d s, got %d", index, expected, actual)
		}
	}
	for range 10_000 {
		if actual := schedule.reserveRetry(now, rate, 0); actual < minCrowdedSeconds || actual > maxCrowdedSeconds {
			t.Fatalf("expected %d to %d s from a full schedule, got %d", minCrowdedSeconds, maxCrowdedSeconds, actual)
		}
	}
	if actual := schedule.reserveRetry(now.Add(maxCrowdedSeconds*time.Second), rate, 0); actual != 0 {
		t.Errorf("expected no delay after the crowd, got %d s", actual)
	}
}
