package admit

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/reply"
)

func TestRetriesOfACrowdArriveAtTheGivenRate(t *testing.T) {
	const rate = 20
	var schedule retrySchedule
	now := time.Unix(1e9, 0)
	for index := range rate * (reply.MaxBacklogSeconds - reply.MinBacklogSeconds) {
		if expected, actual := reply.MinBacklogSeconds+index/rate, schedule.reserveRetry(now, rate, reply.MinBacklogSeconds); actual != expected {
			t.Fatalf("join %d: expected %d s, got %d", index, expected, actual)
		}
	}
	for range 10_000 {
		if actual := schedule.reserveRetry(now, rate, 0); actual < reply.MinBacklogSeconds || actual > reply.MaxBacklogSeconds {
			t.Fatalf("expected %d to %d s from a full schedule, got %d", reply.MinBacklogSeconds, reply.MaxBacklogSeconds, actual)
		}
	}
	if actual := schedule.reserveRetry(now.Add(reply.MaxBacklogSeconds*time.Second), rate, 0); actual != 0 {
		t.Errorf("expected no delay after the crowd, got %d s", actual)
	}
}
