package admission

import (
	"cmp"
	"time"
)

const (
	// The send rate is the link's capacity times a gain. Each tick with a queue multiplies the gain by drainFactor, down to
	// minGain. Each other tick adds probeStep, and multiplies the excess over 1 by probeGrowth. Above maxGain the rate is unlimited.
	drainFactor, probeStep, probeGrowth = 0.85, 0.03, 1.2
	minGain, maxGain                    = 0.6, 2
	// provisionalDivisor reduces the weight of the first sample.
	provisionalDivisor = 100
	// Only viewers who fall behind show a limit behind a proxy. If the audience has grown into it, it is
	// no passing fault, and is not tested again for retestInterval.
	retestInterval = 10 * time.Minute
)

// linkMeter measures the path that all viewers share, and keeps its queue in the transport, which serves it by deadline.
// In the network it would overflow, and the connections that lose packets would stop for seconds.
type linkMeter struct {
	resourceMeter
	queueDetector
	// wasFull is true if the previous tick ended with a queue in the network or in the transport.
	wasFull bool
	// gain is 0 while the send rate is unlimited.
	gain float64
	// carried is the rate before the audience fell behind. The capacity does not rise for holdDuration.
	carried      rateAverage
	holdDuration time.Duration
}

// addSample takes the increase of the transport's totals during a tick of length elapsed.
func (m *linkMeter) addSample(increase Usage, audience Audience, reserved totals, elapsed time.Duration) {
	hasQueue := m.detectQueue(increase, m.usual.getRate(), elapsed)
	isFull := hasQueue || increase.HasLinkWaiters || audience.IsSlowed
	byteCount, expectedCount := float64(increase.BytesAcknowledged), m.usual.getRate()*elapsed.Seconds()
	if !audience.IsFallingBehind {
		m.carried.addSample(byteCount, elapsed, elapsed, averagingTime)
	}
	switch m.holdDuration -= elapsed; {
	case isFull && m.wasFull && !hasQueue && !increase.HasLinkWaiters:
		// A proxy acknowledges what it has not delivered. Only lateness makes this the capacity.
		m.extendBacklog(audience.ReceivedShare*reserved.watching.ByteRate*elapsed.Seconds(), elapsed, elapsed)
		if m.backlogAge >= maxTickInterval && m.inBacklog.getRate() > joinShare*m.carried.getRate() {
			m.holdDuration = retestInterval
		}
	case isFull && m.wasFull:
		if !hasQueue && m.usual.busySeconds > 0 { // Only the send rate has held the link back.
			byteCount = max(min(byteCount, float64(increase.BytesSent)), expectedCount)
		}
		m.usual.addSample(byteCount, elapsed, elapsed, averagingTime)
		m.extendBacklog(byteCount, elapsed, elapsed)
	case hasQueue && m.usual.busySeconds == 0 && reserved.isSurging():
		// The traffic of a surge is no short burst, and the joins of one more tick could overfill the link.
		// The queue may have formed late in the tick, so any later sample outweighs this one.
		m.usual.addSample(byteCount/provisionalDivisor, elapsed/provisionalDivisor, elapsed, averagingTime)
	case m.gain == 0 && !hasQueue && m.holdDuration <= 0 && byteCount > switchShare*expectedCount: // A link that is so full would have a queue.
		if !audience.IsDistant { // A proxy acknowledges a burst that it has not delivered, so the capacity rises slowly.
			byteCount = min(byteCount, watchingShare*expectedCount)
		}
		m.usual.addSample(byteCount/switchShare, elapsed, elapsed, averagingTime)
		fallthrough
	default:
		m.endBacklog()
	}
	switch m.wasFull = isFull; {
	case hasQueue && m.backlogAge > 0, hasQueue && m.gain > 0:
		m.gain = max(drainFactor*min(cmp.Or(m.gain, 1), 1), minGain)
	case m.gain > maxGain:
		m.gain = 0
	case m.gain > 0:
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
