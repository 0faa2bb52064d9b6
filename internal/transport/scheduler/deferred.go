package scheduler

import "time"

const (
	// A healthy loop answers all reloads of a burst within reloadPhaseDuration, in which they precede the bodies. Pacing them
	// from the start would add up to 0.1 s to its p99 delay.
	reloadPhaseDuration = 70 * time.Millisecond
	// releaseGain is the multiple of a burst's mean rate at which an idle loop releases tasks. It stays idle for a round
	// trip, in which it could otherwise answer reloads whose segments take thirty times as long.
	releaseGain = 4
	// Releases resume while one in refillDivisor of the released viewers still has work, which bridges the round trip.
	refillDivisor = 16
	// maxReleaseCredit covers the resolution of the loop's timer.
	maxReleaseCredit = 2 * time.Millisecond
)

// DeferredQueue holds the turns that answer held reloads, and releases them about as fast as their segments are sent.
// The zero value is empty.
type DeferredQueue struct {
	Queue
	// Since the queue was last empty, releasedCount tasks have left, and turns have run for chargedTime.
	releasedCount int
	chargedTime   time.Duration
	// After pacedFrom, the next task may leave at nextAt.
	pacedFrom, nextAt time.Time
}

// Defer queues task. The longest roundTripTime is first, which minimizes the worst delay.
func (q *DeferredQueue) Defer(task *Task, roundTripTime time.Duration, now time.Time) {
	if q.IsEmpty() {
		q.releasedCount, q.chargedTime, q.pacedFrom, q.nextAt = 0, 0, now.Add(reloadPhaseDuration), now
	}
	q.Push(task, Priority{ClassPlaying, now.Add(-roundTripTime)})
}

// ChargeTurn records a session's turn that ran for elapsed. A pause of the process does not slow the rest of the burst.
func (q *DeferredQueue) ChargeTurn(elapsed time.Duration) { q.chargedTime += min(elapsed, maxCharge) }

// Release returns the next task that may join running, or nil. With isOverloaded every task may, to redirect its viewer.
func (q *DeferredQueue) Release(running *Queue, isOverloaded bool, now time.Time) *Task {
	mayRelease := len(running.tasks[ClassPlaying]) <= q.releasedCount/refillDivisor && !now.Before(q.nextAt)
	if now.Before(q.pacedFrom) { // One at a time, because a released task cannot be deferred again.
		mayRelease = running.MeasureDelay(ClassPlaying, now.Add(time.Nanosecond)) == 0
	}
	if q.IsEmpty() || !isOverloaded && !mayRelease {
		return nil
	}
	q.releasedCount++
	interval := q.chargedTime / time.Duration(releaseGain*q.releasedCount)
	q.nextAt = now.Add(max(q.nextAt.Sub(now), -maxReleaseCredit) + interval)
	return q.Pop()
}
