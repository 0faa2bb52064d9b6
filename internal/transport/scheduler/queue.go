// Package scheduler decides the order of an event loop's work. It does no I/O and reads no clock.
//
// Playing viewers are served in order of slack. The other classes divide the time that those leave.
// journal/design/transport/order-of-service.md compares the alternatives.
package scheduler

import (
	"container/heap"
	"slices"
	"time"
)

// Class is the kind of client that a task serves.
type Class int

const (
	// ClassPlaying is a session that is playing.
	ClassPlaying Class = iota
	// ClassStarting is a session that has not begun to play.
	ClassStarting
	// ClassCatchingUp is a response to a playing session that is behind the live edge, and has buffer to spare. It shares
	// the time with joins until its StartBy, and then has the weight of ClassPlaying.
	ClassCatchingUp
	// ClassJoining is a connection without a session, apart from the next two classes.
	ClassJoining
	// ClassHandshake is the key exchange of a TLS handshake.
	ClassHandshake
	// ClassRefused is a connection without a session whose last answer was an error, and the next one from its address.
	ClassRefused
	// ClassAccepting is the listener. Its backlog hides the viewers who reconnect.
	ClassAccepting
	classCount
)

// HasSession reports whether c is a class of admitted viewers.
func (c Class) HasSession() bool { return c <= ClassCatchingUp }

// classWeights divides the time among the classes that have work. Connections without a session get under
// 8% while an urgent viewer waits, and the listener 6%. They need more than nothing, because a health check or a viewer from
// another edge is indistinguishable from a join until its request is read.
var classWeights = [classCount]time.Duration{ClassPlaying: 176, ClassStarting: 8, ClassCatchingUp: 1, ClassJoining: 4, ClassHandshake: 7, ClassRefused: 1, ClassAccepting: 12}

// A request without a session that is unread after LongWaitTime has longWaitWeight, unless playing viewers are
// maxPlayingDelay late. Its client would soon time out and reconnect, which costs several times as much as the answer.
const (
	LongWaitTime    = 2 * time.Second
	longWaitWeight  = 44
	maxPlayingDelay = 250 * time.Millisecond
)

// While minWatchingShare of the last arrivalSampleCount new connections had a session, the next ones are probably of viewers from
// a failed edge, whose buffers are running out. They then have the weight of ClassPlaying, until that is maxYieldingDelay late.
const (
	arrivalSampleCount, minWatchingShare = 16, 0.25
	maxYieldingDelay                     = 100 * time.Millisecond
)

// maxCharge exceeds the CPU time of any task. The rest of a longer run was a pause of the process.
const maxCharge = 2 * time.Millisecond

// Priority is the position of a task in a Queue.
type Priority struct {
	Class Class
	// StartBy orders the tasks of a class, the earliest first.
	StartBy time.Time
}

// Before reports whether p is more urgent than other.
func (p Priority) Before(other Priority) bool {
	return p.Class < other.Class || p.Class == other.Class && p.StartBy.Before(other.StartBy)
}

// Runner does the work of a Task.
type Runner interface{ RunTask() }

// RunnerFunc adapts a function to Runner.
type RunnerFunc func()

// RunTask calls f.
func (f RunnerFunc) RunTask() { f() }

// Task is work that is in at most one Queue, at most once.
type Task struct {
	// Runner is for the caller of Pop.
	Runner
	priority Priority
	isQueued bool
	index    int
}

// IsQueued reports whether the task is in a Queue.
func (t *Task) IsQueued() bool { return t.isQueued }

// Priority returns the priority with which the task was last queued.
func (t *Task) Priority() Priority { return t.priority }

// Queue holds the tasks of one loop. The zero value is empty.
type Queue struct {
	tasks [classCount]taskHeap
	// virtualTimes holds each class's charged time divided by its weight. The lowest runs next.
	virtualTimes [classCount]time.Duration
	// virtualNow is the virtual time of the last task. A class saves no credit while it has no work.
	virtualNow time.Duration
	taskCount  int
	pushCount  uint64
	// epoch is the StartBy of the first task since the queue was empty.
	epoch time.Time
	// watchingShare is the mean of the arguments of RecordArrival.
	watchingShare float64
}

// RecordArrival takes the first request on a connection that was not recognized before its handshake.
func (q *Queue) RecordArrival(hasSession bool) {
	if q.watchingShare -= q.watchingShare / arrivalSampleCount; hasSession {
		q.watchingShare += 1.0 / arrivalSampleCount
	}
}

// AreViewersArriving reports whether new connections are likely to be those of viewers who are already watching.
func (q *Queue) AreViewersArriving() bool { return q.watchingShare >= minWatchingShare }

// IsEmpty reports whether no task is queued.
func (q *Queue) IsEmpty() bool { return q.taskCount == 0 }

// GetFirstClass returns the most urgent class that has a task, in a queue that is not empty.
func (q *Queue) GetFirstClass() Class {
	return Class(slices.IndexFunc(q.tasks[:], func(tasks taskHeap) bool { return len(tasks) > 0 }))
}

// Peek returns the most urgent task of class, which must have one.
func (q *Queue) Peek(class Class) *Task { return q.tasks[class][0].task }

// Push queues task. A task that is already queued keeps the more urgent of its two priorities.
func (q *Queue) Push(task *Task, priority Priority) {
	if task.isQueued && !priority.Before(task.priority) {
		return
	}
	q.Remove(task)
	if q.IsEmpty() {
		q.epoch = priority.StartBy
	}
	q.taskCount++
	q.pushCount++
	tasks := &q.tasks[priority.Class]
	task.priority, task.isQueued, task.index = priority, true, len(*tasks)
	q.virtualTimes[priority.Class] = max(q.virtualTimes[priority.Class], q.virtualNow)
	*tasks = append(*tasks, heapEntry{priority.StartBy.Sub(q.epoch), q.pushCount, task})
	heap.Push(tasks, nil)
}

// Remove takes task out of the queue, if it is in it.
func (q *Queue) Remove(task *Task) {
	if task.isQueued {
		heap.Remove(&q.tasks[task.priority.Class], task.index)
		task.isQueued = false
		q.taskCount--
	}
}

// Pop removes and returns the next task of a queue that is not empty. The caller runs it and calls Charge.
func (q *Queue) Pop() *Task {
	next := classCount
	for class := range classCount {
		if class == ClassCatchingUp && q.precedesCatchUp() {
			q.virtualTimes[class] = max(q.virtualTimes[class], q.virtualNow)
		} else if len(q.tasks[class]) > 0 && (next == classCount || q.virtualTimes[class] < q.virtualTimes[next]) {
			next = class
		}
	}
	task := q.tasks[next][0].task
	q.virtualNow = q.virtualTimes[next]
	q.Remove(task)
	return task
}

// precedesCatchUp reports whether a playing viewer is more urgent than every task of ClassCatchingUp, which has at
// least deliveryHorizon of slack at its StartBy.
func (q *Queue) precedesCatchUp() bool {
	playing, catchingUp := q.tasks[ClassPlaying], q.tasks[ClassCatchingUp]
	return len(playing) > 0 && len(catchingUp) > 0 && playing[0].startOffset < catchingUp[0].startOffset+deliveryHorizon
}

// Charge records that a task with priority ran for elapsed from startedAt.
func (q *Queue) Charge(priority Priority, startedAt time.Time, elapsed time.Duration) {
	class, weight := priority.Class, classWeights[priority.Class]
	isNewConnection := class == ClassJoining || class == ClassHandshake
	isLongWait := (class == ClassJoining || class == ClassRefused) && startedAt.Sub(priority.StartBy) > LongWaitTime
	switch {
	case class == ClassCatchingUp && !startedAt.Before(priority.StartBy),
		isNewConnection && q.AreViewersArriving() && q.MeasureDelay(ClassPlaying, startedAt) < maxYieldingDelay:
		weight = classWeights[ClassPlaying]
	case isLongWait && !q.areViewersLate(startedAt), isNewConnection && (q.AreViewersArriving() || q.haveViewersSpareTime(startedAt)):
		weight = longWaitWeight
	}
	q.virtualTimes[class] += min(elapsed, maxCharge) / weight
	if class == ClassPlaying { // A class that gets work next does not start ahead of it.
		q.virtualNow = q.virtualTimes[class]
	}
}

// haveViewersSpareTime reports whether playing viewers wait, and all of them could wait for half of deliveryHorizon. A new
// connection may be that of a viewer from another edge, whose buffer would not outlast the burst.
func (q *Queue) haveViewersSpareTime(now time.Time) bool {
	return len(q.tasks[ClassPlaying]) > 0 && q.MeasureDelay(ClassPlaying, now.Add(deliveryHorizon/2)) == 0
}

func (q *Queue) areViewersLate(now time.Time) bool {
	return max(q.MeasureDelay(ClassPlaying, now), q.MeasureDelay(ClassCatchingUp, now)) >= maxPlayingDelay
}

// MeasureDelay returns how far now is past the earliest StartBy of class, or 0.
func (q *Queue) MeasureDelay(class Class, now time.Time) time.Duration {
	if len(q.tasks[class]) == 0 {
		return 0
	}
	return max(now.Sub(q.epoch)-q.tasks[class][0].startOffset, 0)
}

// taskHeap implements heap.Interface, the earliest StartBy first.
type taskHeap []heapEntry

// heapEntry holds the keys itself, so that a comparison does not load the task.
type heapEntry struct {
	// startOffset is the task's StartBy, relative to Queue.epoch. sequence orders equal ones by their arrival.
	startOffset time.Duration
	sequence    uint64
	task        *Task
}

func (h taskHeap) Len() int { return len(h) }

func (h taskHeap) Less(i, j int) bool {
	return h[i].startOffset < h[j].startOffset || h[i].startOffset == h[j].startOffset && h[i].sequence < h[j].sequence
}

func (h taskHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].task.index, h[j].task.index = i, j
}

// Push does nothing: Queue.Push has appended the entry, which saves an allocation.
func (*taskHeap) Push(any) {}

// Pop returns nil, because no caller uses the entry.
func (h *taskHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}
