package admission

import (
	"cmp"
	"math"
	"time"
)

const (
	// The send rate is the link's capacity times a gain. Each tick with a queue multiplies the gain by drainFactor, down to
	// minGain. Each other busy tick adds probeStep, and multiplies the excess over 1 by probeGrowth. Above maxGain the rate is unlimited.
	drainFactor, probeStep, probeGrowth = 0.85, 0.03, 1.2
	minGain, maxGain                    = 0.6, 2
	// provisionalDivisor reduces the weight of the first sample.
	provisionalDivisor = 100
	// A backlog measures the link anew once it has lasted lateBacklogAge, over about backlogAveragingTime.
	lateBacklogAge, backlogAveragingTime = 700 * time.Millisecond, time.Second
)

// rateAverage is the bytes per second of busy time, with exponential weights.
type rateAverage struct{ byteCount, busySeconds float64 }

func (a *rateAverage) addSample(byteCount float64, busyTime, elapsed, averagingTime time.Duration) {
	weight := math.Exp(-elapsed.Seconds() / averagingTime.Seconds())
	a.byteCount, a.busySeconds = weight*a.byteCount+byteCount, weight*a.busySeconds+busyTime.Seconds()
}

// getRate returns infinity before the first sample.
func (a *rateAverage) getRate() float64 {
	if a.busySeconds == 0 {
		return math.Inf(1)
	}
	return max(a.byteCount/a.busySeconds, 1)
}

// linkMeter measures the path that all viewers share, and keeps its queue in the transport, which serves it by deadline.
// In the network it would overflow, and the connections that lose packets would stop for seconds.
type linkMeter struct {
	queueDetector
	// usual covers all time in which the link was full, and inBacklog only the latest backlogAge without a break.
	usual, inBacklog rateAverage
	backlogAge       time.Duration
	// wasFull is true if the previous tick ended with a queue in the network or in the transport.
	wasFull bool
	// fullRate is the capacity as of the latest such tick, or 0.
	fullRate float64
	// previousRate is the bytes a second that were acknowledged in the previous tick.
	previousRate float64
	// unmeasuredDuration is the time since the link was full or its capacity rose.
	unmeasuredDuration time.Duration
	// gain is 0 while the send rate is unlimited.
	gain float64
	// shortfallDuration is how long the full link has delivered under half of its capacity.
	shortfallDuration time.Duration
}

// addSample takes the increase of the transport's totals during a tick of length elapsed.
func (m *linkMeter) addSample(increase Usage, reserved Load, elapsed time.Duration) {
	hasQueue := m.detectQueue(increase, m.usual.getRate(), reserved.Count, elapsed)
	hasWaiters := increase.HasLinkWaiters && m.gain > 0 // A wait for computeSurgeRate measures nothing.
	isFull := hasQueue || hasWaiters
	byteCount, expectedCount := float64(increase.BytesAcknowledged), m.usual.getRate()*elapsed.Seconds()
	isNearlyFull := byteCount > switchShare*expectedCount
	// After a sudden loss of capacity, TCP waits for its timeouts. The queue is then empty, and the sockets fill up.
	if m.shortfallDuration += elapsed; !isFull || byteCount > expectedCount/2 {
		m.shortfallDuration = 0
	}
	if m.unmeasuredDuration += elapsed; isFull {
		m.unmeasuredDuration = 0
	}
	// A late sample moves its bytes into the next tick.
	sustainedCount := min(byteCount, (byteCount+m.previousRate*elapsed.Seconds())/2)
	switch {
	case isFull && m.wasFull:
		sampleCount := byteCount
		if !hasQueue && m.shortfallDuration < lateBacklogAge/2 && m.usual.busySeconds > 0 { // Only the send rate has held the link back.
			sampleCount = max(min(byteCount, float64(increase.BytesSent)), expectedCount)
		}
		m.usual.addSample(sampleCount, elapsed, elapsed, averagingTime)
		m.inBacklog.addSample(sampleCount, elapsed, elapsed, backlogAveragingTime)
		m.backlogAge += elapsed
	case hasQueue && m.usual.busySeconds == 0 && reserved.isSurging():
		// The traffic of a surge is no short burst, and the joins of one more tick could overfill the link.
		// The queue may have formed late in the tick, so any later sample outweighs this one.
		m.usual.addSample(byteCount/provisionalDivisor, elapsed/provisionalDivisor, elapsed, averagingTime)
	case m.gain == 0 && !hasQueue && sustainedCount > switchShare*expectedCount: // A link that is so full would have a queue.
		// The old measurement ages between bursts too. It may be that of a partition.
		m.usual.addSample(sustainedCount/switchShare, elapsed, m.unmeasuredDuration, averagingTime)
		m.unmeasuredDuration = 0
		fallthrough
	default:
		m.endBacklog()
	}
	if m.wasFull, m.previousRate = isFull, byteCount/elapsed.Seconds(); isFull {
		m.fullRate = m.usual.getRate()
	}
	m.updateGain(hasQueue, hasWaiters || isNearlyFull)
}

func (m *linkMeter) endBacklog() { m.inBacklog, m.backlogAge = rateAverage{}, 0 }

// measureLag returns how far the link has left viewers who need demandRate behind. The rate in such a backlog becomes the capacity.
func (m *linkMeter) measureLag(demandRate float64) (lag time.Duration) {
	// A node can admit more than its link carries before it has measured the link. That is no interruption, so it acts at once.
	if m.gain > 0 && m.backlogAge > 2*TickInterval && demandRate > m.usual.getRate() {
		lag = maxMovingLag
	}
	backlogLag := time.Duration(float64(m.backlogAge) * max(1-sustainableShare*m.inBacklog.getRate()/max(demandRate, 1), 0))
	if m.backlogAge >= lateBacklogAge && backlogLag >= slowLag {
		m.usual, lag = m.inBacklog, max(lag, backlogLag, lateLag)
	}
	return lag
}

// discardRefutedCapacity forgets the capacity if the viewers have received twice as much, provenRate, without a queue.
func (m *linkMeter) discardRefutedCapacity(provenRate float64) {
	if !m.wasFull && m.gain == 0 && m.fullRate > 0 && provenRate > 2*m.fullRate {
		m.usual, m.fullRate = rateAverage{}, 0
	}
}

// updateGain takes a tick. One that is not isBusy has not tested the send rate.
func (m *linkMeter) updateGain(hasQueue, isBusy bool) {
	switch {
	case hasQueue && (m.backlogAge > 0 || m.gain > 0):
		m.gain = max(drainFactor*min(cmp.Or(m.gain, 1), 1), minGain)
	case m.gain == 0 || m.gain > maxGain:
		m.gain = 0
	case m.gain < 1 && m.isQueueShort: // Every probe loses packets, so it is postponed.
		m.gain = max(m.gain, drainFactor) + probeStep/2
	case m.gain < 1 || isBusy:
		m.gain = 1 + probeGrowth*max(m.gain-1, 0) + probeStep
	}
}

// getSendRate returns bytes a second, or 0 for no limit.
func (m *linkMeter) getSendRate() int64 {
	if m.gain == 0 {
		return 0
	}
	return max(int64(m.gain*m.usual.getRate()), 1)
}
