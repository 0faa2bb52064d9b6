package scheduler

import "time"

const (
	// A response that is stalledLateness past its StartBy has an empty buffer waiting for it.
	stalledLateness = 3 * deliveryHorizon / 2
	// postponement places it among the new requests of the other stalled viewers.
	postponement = 3 * deliveryHorizon / 4
)

// PostponeAfterPause must be called before each series of Pop. If the process has paused since the previous call, it
// postpones the responses of viewers who have stalled meanwhile. Restarting them all at once would leave none a buffer.
func (q *Queue) PostponeAfterPause(now time.Time) {
	hasPaused := now.Sub(q.servedAt) > stalledLateness
	for q.servedAt = now; hasPaused && q.MeasureDelay(ClassPlaying, now) > stalledLateness; {
		task := q.tasks[ClassPlaying][0].task
		q.Remove(task)
		q.Push(task, Priority{ClassPlaying, now.Add(postponement)})
	}
}
