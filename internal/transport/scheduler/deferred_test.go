package scheduler

import (
	"testing"
	"time"
)

// simulateBurst answers viewerCount held reloads on a CPU that needs reloadTime for each, and thirty times as long for its
// segment. It returns the duration of the burst, and the work that remained promised at MaxBurstDuration.
func simulateBurst(viewerCount int, reloadTime time.Duration) (duration, promisedTime time.Duration) {
	const roundTripTime, segmentFactor = 15 * time.Millisecond, 30
	var deferred DeferredQueue
	var running Queue
	var requestTimes []time.Duration
	start := time.Unix(1e9, 0)
	for range viewerCount {
		deferred.Defer(&Task{}, roundTripTime, start)
	}
	for ; !deferred.IsEmpty() || !running.IsEmpty() || len(requestTimes) > 0; duration += reloadTime {
		for ; len(requestTimes) > 0 && requestTimes[0] <= duration; requestTimes = requestTimes[1:] {
			running.Push(&Task{}, Priority{ClassPlaying, start})
		}
		if duration <= MaxBurstDuration {
			promisedTime = time.Duration(len(requestTimes)+running.taskCount) * segmentFactor * reloadTime
		}
		if deferred.Release(&running, duration > MaxBurstDuration, start.Add(duration)) != nil {
			requestTimes = append(requestTimes, duration+roundTripTime)
		} else if !running.IsEmpty() {
			running.Pop()
			deferred.ChargeTurn(segmentFactor * reloadTime)
			duration += (segmentFactor - 1) * reloadTime
		}
	}
	return duration, promisedTime
}

func TestSlowLoopPromisesFewSegments(t *testing.T) {
	if _, promisedTime := simulateBurst(1000, 100*time.Microsecond); promisedTime > 200*time.Millisecond {
		t.Errorf("expected at most 200 ms of a burst of 3 s to be promised, got %v", promisedTime)
	}
}

func TestDeferralBarelyLengthensAHealthyBurst(t *testing.T) {
	for _, viewerCount := range []int{10, 1000, 2300} {
		workTime := time.Duration(viewerCount) * 310 * time.Microsecond
		if duration, _ := simulateBurst(viewerCount, 10*time.Microsecond); duration > workTime+30*time.Millisecond {
			t.Errorf("%d viewers: expected %v and at most two round trips, got %v", viewerCount, workTime, duration)
		}
	}
}
