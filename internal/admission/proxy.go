package admission

import "time"

// A proxy acknowledges what it has not delivered, so TCP shows nothing of a bottleneck behind it. Only viewers who fall behind do.
const (
	// A limit into which the audience has grown is no passing fault, and is not tested again for retestInterval.
	retestInterval = 10 * time.Minute
	// proxyMemory is the time constant with which any other such limit is forgotten, and that of the audience before it.
	proxyMemory = 10 * time.Second
)

// proxyLimit infers the capacity of a link behind a proxy.
type proxyLimit struct {
	// isInferred is true if only the viewers' delays have shown the capacity, which then does not rise for holdDuration.
	isInferred   bool
	holdDuration time.Duration
	// carriedRate is the mean rate before the audience fell behind, and meanSessionCount the mean size of the audience.
	carriedRate, meanSessionCount float64
}

// recordAudience takes every tick. byteCount bytes were acknowledged in it.
func (p *proxyLimit) recordAudience(byteCount float64, audience Audience, sessionCount int, elapsed time.Duration) {
	weight := elapsed.Seconds() / proxyMemory.Seconds()
	p.holdDuration -= elapsed
	p.meanSessionCount += weight * (float64(sessionCount) - p.meanSessionCount)
	if !audience.IsFallingBehind {
		p.carriedRate += weight * (byteCount/elapsed.Seconds() - p.carriedRate)
	}
}

// extendBacklog takes a tick in which slowed viewers got receivedRate. Only lateness makes that the capacity of link.
func (p *proxyLimit) extendBacklog(link *resourceMeter, receivedRate float64, elapsed time.Duration) {
	link.extendBacklog(receivedRate*elapsed.Seconds(), elapsed, elapsed)
	p.isInferred = p.isInferred || link.backlogAge >= lateBacklogAge
	// Earlier, the backlog may be a pause. Later, step-downs distort its rate.
	if age := link.backlogAge - averagingTime/2; age >= 0 && age < elapsed && link.inBacklog.getRate() > joinShare*p.carriedRate {
		p.holdDuration = retestInterval
	}
}

// raiseCapacity takes a tick without a backlog. Nothing shows that a proxy has become faster, so the capacity
// of link rises steadily while reservedRate is near it.
func (p *proxyLimit) raiseCapacity(link *resourceMeter, audience Audience, reservedRate float64, elapsed time.Duration) {
	if capacity := link.usual.getRate(); p.holdDuration <= 0 && audience.IsPlaying && reservedRate > capacity/4 {
		link.usual.addSample(capacity*elapsed.Seconds()*(1+averagingTime.Seconds()/proxyMemory.Seconds()), elapsed, elapsed, averagingTime)
	}
}

// computeSurgeRate returns the capacity that a configured bandwidth implies, in bytes a second, while most of the audience behind
// a proxy is new, and otherwise 0. The proxy would share its rate equally, so first segments would delay the second ones of playing viewers.
func (p *proxyLimit) computeSurgeRate(limits *Limits, audience Audience, reserved Load) int64 {
	if limits.MaxBitsPerSecond == 0 || audience.IsDistant || float64(reserved.Count) <= 2*p.meanSessionCount {
		return 0
	}
	return int64(max(convertBitRate(limits.MaxBitsPerSecond), reserved.Watching.ByteRate) / joinShare)
}
