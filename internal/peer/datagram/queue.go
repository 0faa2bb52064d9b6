package datagram

import "time"

const (
	// A queue of minForeignLength that this sender did not build shows other traffic, for foreignQueueMemory.
	minForeignLength   = 5 * time.Millisecond
	foreignQueueMemory = 30 * time.Second
	// The lowest transit time rises by the elapsed time over baselineDriftDivisor, which exceeds the drift between two clocks.
	baselineDriftDivisor = 2000
)

// queueEstimate follows the queue at the path's bottleneck, from the trains' transit times.
type queueEstimate struct {
	// totalLength is the queue at the end of the last train, and addedLength its growth in the present run of trains.
	totalLength, addedLength time.Duration
	// endTransit and lastSentAt belong to the last train that arrived. lastSentAt is 0 before the first.
	endTransit  uint32
	lastSentAt  time.Duration
	sharedUntil time.Duration
}

func (q *queueEstimate) observeTrain(observed *train) {
	report := observed.report
	if report.packetCount == 0 {
		return
	}
	change := time.Duration(int32(report.endTransit-q.endTransit)) * time.Microsecond
	if q.lastSentAt == 0 {
		change = 0
	}
	hasDrained := observed.firstSentAt-q.lastSentAt > q.totalLength
	q.totalLength = max(q.totalLength+change-(observed.lastSentAt-q.lastSentAt)/baselineDriftDivisor, report.queueGrowth)
	if hasDrained && q.totalLength-report.queueGrowth > minForeignLength {
		q.sharedUntil = observed.lastSentAt + foreignQueueMemory
	}
	if q.addedLength += change; !observed.followsPrevious || q.addedLength < report.queueGrowth {
		q.addedLength = report.queueGrowth
	}
	q.endTransit, q.lastSentAt = report.endTransit, observed.lastSentAt
}

// isShared reports whether other traffic keeps a queue.
func (q *queueEstimate) isShared(now time.Duration) bool { return now < q.sharedUntil }
