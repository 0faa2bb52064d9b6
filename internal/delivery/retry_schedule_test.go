package delivery

import (
	"testing"
	"time"
)

func TestRetriesOfACrowdArriveAtTheGivenRate(t *testing.T) {
	const rate = 20
	var schedule retrySchedule
	now := time.Unix(1e9, 0)
	for index := range rate * (maxBacklogSeconds - minBacklogSeconds) {
		if expected, actual := minBacklogSeconds+index/rate, schedule.reserveRetry(now, rate, minBacklogSeconds); actual != expected {
			t.Fatalf("join %d: expected %d s, got %d", index, expected, actual)
		}
	}
	for range 10_000 {
		if actual := schedule.reserveRetry(now, rate, 0); actual < minBacklogSeconds || actual > maxBacklogSeconds {
			t.Fatalf("expected %d to %d s from a full schedule, got %d", minBacklogSeconds, maxBacklogSeconds, actual)
		}
	}
	if actual := schedule.reserveRetry(now.Add(maxBacklogSeconds*time.Second), rate, 0); actual != 0 {
		t.Errorf("expected no delay after the crowd, got %d s", actual)
	}
}
