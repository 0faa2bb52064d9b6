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
	// A local queue persists with 1/persistenceDivisor of those samples. When it is full it drops packets, so most
	// connections wait for their timeouts and few have packets in it.
	persistenceDivisor = 4
	// maxSurplusTime exceeds the error with which one tick's acknowledgements are sampled.
	maxSurplusTime = TickInterval / 4
)

// queueDetector decides whether the path that all viewers share has a queue. Its rates are in bytes a second.
type queueDetector struct {
	// peakRate is the highest rate of the last averagingTime or so.
	peakRate float64
	plateau  plateauDetector
	// surplusTime is what the link needs for the bytes that it was sent and did not deliver, while it ran at its known capacity.
	surplusTime time.Duration
	// isQueueLocal is true if the latest queue was in the machine's interface, and isQueueShort if it was remote and delayed few connections.
	isQueueLocal, isQueueShort bool
	// hasLocalQueue describes the latest tick.
	hasLocalQueue bool
}

// detectQueue takes the increase of the transport's totals during a tick of length elapsed, the link's capacity so far, and the number of sessions.
func (d *queueDetector) detectQueue(increase Usage, capacity float64, sessionCount int, elapsed time.Duration) bool {
	rate := float64(increase.DistantBytes) / elapsed.Seconds()
	d.peakRate = max(rate, d.peakRate*math.Exp(-elapsed.Seconds()/averagingTime.Seconds()))
	hasPlateau, hasSurplus := d.plateau.detectPlateau(increase, rate, elapsed), d.detectSurplus(increase, rate, capacity)
	areMostSlowed := increase.RemoteQueueSamples >= max(increase.PathSamples/remoteQueueDivisor, minRemoteQueueSamples)
	// Between two bursts only slow lines are active, and their queues are their own. A link that has shrunk keeps most sessions active.
	isNearPeak := rate >= d.peakRate/2
	isInBurst := isNearPeak || increase.PathSamples > int64(sessionCount/2)
	minSampleCount := max(increase.PathSamples/localQueueDivisor, minLocalQueueSamples)
	if d.hasLocalQueue {
		minSampleCount /= persistenceDivisor
	}
	switch d.hasLocalQueue = increase.LocalQueueSamples >= minSampleCount; {
	case d.hasLocalQueue:
		d.isQueueLocal = true
	case hasPlateau && isNearPeak, areMostSlowed && isInBurst:
		d.isQueueLocal = false
	case !hasSurplus || !isInBurst || d.isQueueLocal:
		return false
	}
	d.isQueueShort = !d.isQueueLocal && increase.DelayedSamples < increase.PathSamples/remoteQueueDivisor
	return true
}

// detectSurplus reports whether a link of known capacity was sent more and delivered no more. Small surpluses add up. Otherwise
// they would collect in the sockets, where TCP serves every viewer alike.
func (d *queueDetector) detectSurplus(increase Usage, rate, capacity float64) bool {
	if rate <= capacity/plateauRatio || rate >= capacity*(1+plateauRatio)/2 {
		d.surplusTime = 0
		return false
	}
	d.surplusTime = max(d.surplusTime+time.Duration(float64(increase.BytesSent-increase.BytesAcknowledged)/capacity*float64(time.Second)), 0)
	return d.surplusTime > maxSurplusTime
}
