package eventloop

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/transport/exchange"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
)

// linkQueue holds the responses of all loops that wait for the edge's link.
type linkQueue struct {
	mu    sync.Mutex
	pacer scheduler.Pacer
	// queue is never charged, so its classes are served in strict order.
	queue scheduler.Queue
	// timer calls releaseDue while queue is not empty.
	timer *time.Timer
	// isLimited is true while pacer has a rate, which means that the link has queued recently.
	isLimited atomic.Bool
}

func newLinkQueue() *linkQueue {
	q := new(linkQueue)
	q.timer = time.AfterFunc(time.Hour, q.releaseDue)
	q.timer.Stop()
	return q
}

// SetSendRate limits the rate at which responses with a DueAt start. 0 is no limit.
func (e *Engine) SetSendRate(bytesPerSecond int64) {
	e.link.isLimited.Store(bytesPerSecond > 0)
	e.link.mu.Lock()
	e.link.pacer.SetRate(time.Now(), bytesPerSecond)
	e.link.mu.Unlock()
	e.link.releaseDue()
}

// add sets e.LinkTask unless e may start now. The loop of c clears it later and schedules c.
func (q *linkQueue) add(c *connection, e *exchange.Exchange) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delay, byteCount := q.pacer.GetDelay(c.loop.now), e.BodyBytes
	if q.queue.IsEmpty() {
		if delay == 0 {
			q.pacer.CountResponse(c.loop.now, byteCount)
			return
		}
		q.timer.Reset(delay)
	}
	task := new(scheduler.Task)
	task.Runner = scheduler.RunnerFunc(func() {
		q.pacer.CountResponse(time.Now(), byteCount)
		c.postRelease(e, task)
	})
	e.LinkTask = task
	q.queue.Push(task, e.Priority)
}

// postRelease lets e continue, if it still waits for task. It may be called from any goroutine.
func (c *connection) postRelease(e *exchange.Exchange, task *scheduler.Task) {
	c.loop.post(func() {
		if e.LinkTask == task { // Otherwise e has finished.
			e.LinkTask, e.ReleasedAt = nil, c.loop.now
			c.schedule()
		}
	})
}

func (q *linkQueue) remove(task *scheduler.Task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.queue.Remove(task)
}

// releaseDue starts the responses for which the link has room.
func (q *linkQueue) releaseDue() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for !q.queue.IsEmpty() {
		if delay := q.pacer.GetDelay(time.Now()); delay > 0 {
			q.timer.Reset(delay)
			return
		}
		q.queue.Pop().RunTask()
	}
}
