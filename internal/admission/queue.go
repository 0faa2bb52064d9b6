package admission

import (
	"math"
	"time"
)

const (
	// The link has a queue when one in localQueueDivisor connections has packets waiting in the machine's interface. A later
	// queue is only inferred, and a tenth of all mobile lines look the same at any time, so it needs one in remoteQueueDivisor.
	localQueueDivisor, minLocalQueueSamples   = 10, 4
	remoteQueueDivisor, minRemoteQueueSamples = 2, 10
	// A rate that has changed by less than plateauRatio counts as the same.
	plateauRatio = 1.25
)

// queueDetector decides whether the path that all viewers share has a queue. Its rates are in bytes a second.
type queueDetector struct {
	// peakRate is the highest rate of the last averagingTime or so.
	peakRate float64
	// The rate has stayed near plateauRate since it had plateauFlowCount flows.
	plateauRate, plateauFlowCount float64
	// isQueueLocal is true if the latest queue was in the machine's interface.
	isQueueLocal bool
}

// detectQueue takes the increase of the transport's totals during a tick of length elapsed, the link's capacity so far, and the number of sessions.
func (d *queueDetector) detectQueue(increase Usage, capacity float64, sessionCount int, elapsed time.Duration) bool {
	byteCount := float64(increase.DistantBytes)
	// equalCount is the number of equal connections that have the same sum and sum of squares. Slow lines add little to it,
	// but neither do connections that TCP treats unfairly. flowCount is its geometric mean with the actual number.
	rate, equalCount := byteCount/elapsed.Seconds(), byteCount*byteCount/float64(max(increase.DistantByteSquares, 1))
	flowCount := math.Sqrt(equalCount * float64(increase.PathSamples))
	d.peakRate = max(rate, d.peakRate*math.Exp(-elapsed.Seconds()/averagingTime.Seconds()))
	isCPUBound := increase.BusyTime.Seconds() > shortBufferShare*elapsed.Seconds()*float64(increase.StartedWorkerCount)
	if rate > plateauRatio*d.plateauRate || rate < d.plateauRate/plateauRatio || isCPUBound {
		d.plateauRate, d.plateauFlowCount = rate, max(flowCount, minRemoteQueueSamples)
	}
	// A connection that has only known a full link cannot tell it from its own line, but twice the flows then deliver no more.
	hasRemoteQueue := increase.RemoteQueueSamples >= max(increase.PathSamples/remoteQueueDivisor, minRemoteQueueSamples) || flowCount > 2*d.plateauFlowCount
	// Between two bursts only slow lines are active, and their queues are their own.
	isInBurst := rate >= d.peakRate/2 || increase.PathSamples > int64(sessionCount/2)
	switch {
	case increase.LocalQueueSamples >= max(increase.PathSamples/localQueueDivisor, minLocalQueueSamples):
		d.isQueueLocal = true
		return true
	case hasRemoteQueue && isInBurst:
		d.isQueueLocal = false
		return true
	}
	// A remote link whose capacity is known has a queue again when it is sent more and delivers no more.
	isAtCapacity := rate > capacity/plateauRatio && rate < capacity*(1+plateauRatio)/2
	return !d.isQueueLocal && isInBurst && isAtCapacity && float64(increase.BytesSent) > plateauRatio*float64(increase.BytesAcknowledged)
}
