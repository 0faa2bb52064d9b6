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
	// proxyMemory is the time constant with which any other such limit is forgotten, and that of the rate before it.
	proxyMemory = 10 * time.Second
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
	// shortfallDuration is how long the full link has delivered under half of its capacity.
	shortfallDuration time.Duration
	// isInferred is true if only the viewers' delays have shown the capacity.
	isInferred bool
	// carriedRate is the rate before the audience fell behind. The capacity does not rise for holdDuration.
	carriedRate  float64
	holdDuration time.Duration
}

// addSample takes the increase of the transport's totals during a tick of length elapsed.
func (m *linkMeter) addSample(increase Usage, audience Audience, reserved totals, elapsed time.Duration) {
	hasQueue := m.detectQueue(increase, m.usual.getRate(), reserved.count, elapsed)
	increase.HasLinkWaiters = increase.HasLinkWaiters && m.gain > 0 // A wait for computeSurgeRate measures nothing.
	isFull := hasQueue || increase.HasLinkWaiters || audience.IsSlowed
	byteCount, expectedCount := float64(increase.BytesAcknowledged), m.usual.getRate()*elapsed.Seconds()
	if !audience.IsFallingBehind {
		m.carriedRate += (byteCount - m.carriedRate*elapsed.Seconds()) / proxyMemory.Seconds()
	}
	// After a sudden loss of capacity, TCP waits for its timeouts. The queue is then empty, and the sockets fill up.
	if m.shortfallDuration += elapsed; !isFull || byteCount > expectedCount/2 {
		m.shortfallDuration = 0
	}
	switch m.holdDuration -= elapsed; {
	case isFull && m.wasFull && !hasQueue && !increase.HasLinkWaiters:
		// A proxy acknowledges what it has not delivered. Only lateness makes this the capacity.
		m.extendBacklog(audience.ReceivedShare*reserved.watching.ByteRate*elapsed.Seconds(), elapsed, elapsed)
		m.isInferred = m.isInferred || m.backlogAge >= lateBacklogAge
		// Earlier, the backlog may be a pause. Later, step-downs distort its rate.
		if age := m.backlogAge - averagingTime/2; age >= 0 && age < elapsed && m.inBacklog.getRate() > joinShare*m.carriedRate {
			m.holdDuration = retestInterval
		}
	case isFull && m.wasFull:
		if !hasQueue && m.shortfallDuration < lateBacklogAge/2 && m.usual.busySeconds > 0 { // Only the send rate has held the link back.
			byteCount = max(min(byteCount, float64(increase.BytesSent)), expectedCount)
		}
		m.usual.addSample(byteCount, elapsed, elapsed, averagingTime)
		m.extendBacklog(byteCount, elapsed, elapsed)
		m.isInferred = false
	case hasQueue && m.usual.busySeconds == 0 && reserved.isSurging():
		// The traffic of a surge is no short burst, and the joins of one more tick could overfill the link.
		// The queue may have formed late in the tick, so any later sample outweighs this one.
		m.usual.addSample(byteCount/provisionalDivisor, elapsed/provisionalDivisor, elapsed, averagingTime)
	case m.isInferred && !audience.IsDistant && !hasQueue:
		// Nothing shows that a proxy has become faster, so its capacity rises steadily while that matters.
		if m.holdDuration <= 0 && audience.IsPlaying && reserved.watching.ByteRate > m.usual.getRate()/4 {
			m.usual.addSample(expectedCount*(1+averagingTime.Seconds()/proxyMemory.Seconds()), elapsed, elapsed, averagingTime)
		}
		m.endBacklog()
	case m.gain == 0 && !hasQueue && byteCount > switchShare*expectedCount: // A link that is so full would have a queue.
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

// computeSurgeRate returns the capacity that a configured bandwidth implies, in bytes a second, while most of the audience behind
// a proxy is new, and otherwise 0. The proxy would share its rate equally, so first segments would delay the second ones of playing viewers.
func (m *linkMeter) computeSurgeRate(limits *Limits, audience Audience, reserved totals) int64 {
	if limits.MaxBitsPerSecond == 0 || audience.IsDistant || reserved.sumDemand().ByteRate <= 2*m.carriedRate {
		return 0
	}
	return int64(max(convertBitRate(limits.MaxBitsPerSecond), reserved.watching.ByteRate) / joinShare)
}
