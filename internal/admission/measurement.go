package admission

import (
	"cmp"
	"math"
	"time"
)

const (
	// TickInterval is how often the caller must call Tick while the node has connections.
	TickInterval = time.Second / 16
	// maxTickInterval is the time between two ticks above which the node has failed, and has not merely been slow.
	maxTickInterval = 2 * time.Second
	// A handshake that has waited maxHandshakeDelay shows that clients connect faster than the CPU can answer.
	maxHandshakeDelay = 250 * time.Millisecond
)

// Usage holds the transport's measurements.
type Usage struct {
	// These fields are totals since the start. BusyTime and RequestCount cover only sessions, so that no other
	// client changes the capacity. BusyTime is the sum over the workers.
	BytesSent, BytesAcknowledged, BytesRetransmitted, RequestCount int64
	BusyTime                                                       time.Duration
	// BulkBytes of BytesSent left in large writes, which took BulkTime of BusyTime.
	BulkBytes int64
	BulkTime  time.Duration
	// Of the samples of connections, some found a queue in the machine's interface, or a later one that the
	// viewer's own line does not explain. DelayedSamples found any later queue.
	PathSamples, LocalQueueSamples, RemoteQueueSamples, DelayedSamples int64
	// DistantBytes sums what each distant peer acknowledged between two of its samples, and DistantByteSquares the squares of that.
	DistantBytes, DistantByteSquares int64

	// The remaining fields describe the present. StartedWorkerCount of the WorkerCount workers are in use.
	WorkerCount, StartedWorkerCount int
	// BacklogAge is how long a worker has had work for sessions without a break.
	BacklogAge time.Duration
	// HasLinkWaiters is true while responses wait for the send rate.
	HasLinkWaiters bool
	// HandshakeDelay is the wait of the oldest queued TLS handshake.
	HandshakeDelay time.Duration
}

// subtractTotals returns u with the increase of its totals since earlier.
func (u Usage) subtractTotals(earlier Usage) Usage {
	u.BytesSent, u.BytesAcknowledged = u.BytesSent-earlier.BytesSent, u.BytesAcknowledged-earlier.BytesAcknowledged
	u.RequestCount, u.BusyTime = u.RequestCount-earlier.RequestCount, u.BusyTime-earlier.BusyTime
	u.PathSamples, u.LocalQueueSamples = u.PathSamples-earlier.PathSamples, u.LocalQueueSamples-earlier.LocalQueueSamples
	u.RemoteQueueSamples, u.BytesRetransmitted = u.RemoteQueueSamples-earlier.RemoteQueueSamples, u.BytesRetransmitted-earlier.BytesRetransmitted
	u.DelayedSamples -= earlier.DelayedSamples
	u.DistantBytes, u.DistantByteSquares = u.DistantBytes-earlier.DistantBytes, u.DistantByteSquares-earlier.DistantByteSquares
	u.BulkBytes, u.BulkTime = u.BulkBytes-earlier.BulkBytes, u.BulkTime-earlier.BulkTime
	return u
}

// Audience describes the sessions at one tick.
type Audience struct {
	// IsPlaying is true if most of the demand has requested a segment recently. The requests during an
	// encoder outage tell nothing about the cost of bytes.
	IsPlaying bool
	// IsDistant is true if most of the demand is outside the node's own network.
	IsDistant bool
	// IsFallingBehind is true if much of the demand receives less than it plays, and IsSlowed if the lines that have been
	// faster are now as slow. Together they show a shared bottleneck which TCP does not see, such as one behind a proxy.
	IsFallingBehind, IsSlowed bool
	Downloads                 Downloads
	// UntimedShare of the demand is nearby, keeps up, and does not show when its downloads end. Burst is nil unless a probe of it has just ended.
	UntimedShare float64
	Burst        *Burst
	// ReceivedShare is the ratio of the rate that the viewers receive to the reserved one.
	ReceivedShare float64
	// SlowReaderShare of the demand cannot be fetched, because the viewers' own lines are slower than their renditions.
	SlowReaderShare float64
}

// estimator is the state of the measurements.
type estimator struct {
	cpu      cpuMeter
	link     linkMeter
	evidence evidence
	// usage is that of the tick at tickedAt.
	usage    Usage
	tickedAt time.Time
	isLate   bool
	// lateAt is the latest tick at which isLate was true.
	lateAt time.Time
	// requestRate is that of the latest addMovedRequests.
	requestRate float64
	// overloadTime is how long the node has been late, weighted by the severity. onTimeDuration is how long no viewer has fallen behind.
	overloadTime, onTimeDuration time.Duration
}

// addUsage passes the increase of usage to both meters, and returns the time since the previous tick.
func (e *estimator) addUsage(now time.Time, usage Usage, audience Audience, reserved totals) (elapsed time.Duration) {
	increase, elapsed := usage.subtractTotals(e.usage), now.Sub(e.tickedAt)
	e.usage, e.tickedAt = usage, now
	// A worker may report a pause of the process one tick after it.
	if elapsed <= 0 || max(elapsed, increase.BusyTime/time.Duration(max(usage.StartedWorkerCount, 1))) > maxTickInterval {
		e.cpu.endBacklog()
		e.link.endBacklog()
		return 0
	}
	e.cpu.addSample(increase, audience, reserved.watching, elapsed)
	audience.IsSlowed = audience.IsFallingBehind && e.cpu.backlogAge == 0 && (audience.IsSlowed || reserved.watching.ByteRate > e.link.usual.getRate())
	e.link.addSample(increase, audience, reserved, elapsed)
	return elapsed
}

// discardOutdatedRates lets the newer of the proven rate and the link's capacity refute the other. A partition is measured
// as a very slow link, and an average would take minutes to forget it.
func (e *estimator) discardOutdatedRates(receipts *byteLog, now time.Time) {
	if e.isLate && e.onTimeDuration == 0 {
		receipts.eraseOlderSlots(0, now)
		e.evidence.provenRate = min(e.evidence.provenRate, e.link.usual.getRate())
	} else {
		e.link.discardRefutedCapacity(e.evidence.recentRate)
	}
}

// buildCapacity ignores the interface's speed for peers that may be on this machine, and prefers
// evidence to it, because an emulated adapter may be faster than it reports.
func (e *estimator) buildCapacity(limits *Limits, audience Audience) *capacity {
	measured := &capacity{workRate: e.cpu.getCapacity(), linkRate: e.link.usual.getRate(), hasHandshakeQueue: e.usage.HandshakeDelay > maxHandshakeDelay, evidence: e.evidence}
	if measured.isLinkMeasured = !math.IsInf(measured.linkRate, 1); !measured.isLinkMeasured && audience.IsDistant {
		measured.linkRate = convertBitRate(limits.InterfaceBitsPerSecond)
	}
	return measured
}

// Tick updates the capacities. It returns the bytes a second at which the transport should send media, or 0 for
// no limit, and the load that a late node must lose. Calls must not overlap.
func (c *Controller) Tick(now time.Time, usage Usage, audience Audience) (sendRate int64, excess Excess) {
	e, limits, reserved := &c.estimator, c.limits.Load(), c.reserved.load()
	// A node that has recently been late knows that the fault is its own, so it also moves its last few sessions.
	mayMoveFew := limits.ReserveRatio > 0 && reserved.count > 0 && now.Sub(e.lateAt) < slowRetention
	isEnforced := limits.IsMeasured && (reserved.count >= minViewerCount || mayMoveFew)
	audience.IsFallingBehind = audience.IsFallingBehind && isEnforced
	if audience.IsDistant {
		c.RecordReceipt(int(usage.BytesAcknowledged-e.usage.BytesAcknowledged), e.tickedAt, now)
	}
	elapsed := e.addUsage(now, usage, audience, reserved)
	e.evidence.addSample(&c.receipts, audience, reserved.watching.ByteRate, elapsed, now)
	e.discardOutdatedRates(&c.receipts, now)
	isFallingBehind := e.detectLateness(reserved.watching, limits.ReserveRatio > 0)

	measured := e.buildCapacity(limits, audience)
	measured.joinWorkRate = e.cpu.updateJoinCapacity(reserved.watching, elapsed)
	load := e.addMovedRequests(reserved.watching)
	e.updateLateness(isFallingBehind, measured.computeUtilization(load), limits.ReserveRatio > 0, elapsed)
	e.isLate = e.isLate && isEnforced
	measured.isLate, measured.isSlow = e.isLate, e.detectSlowness(reserved.watching, isEnforced, now)
	measured.isConstrained = c.countRoom(reserved, Demand{}, priority{math.Inf(1), 0.5, 0.5, true, false}) < 0
	measured.isOverbooked = isEnforced && measured.computeUtilization(reserved.sumExpectedDemand()) > onTimeShare
	c.capacity.Store(measured)

	if e.isLate {
		excess = Excess{capacity: measured, moving: load, steppingDown: reserved.watching, mayStepDown: e.overloadTime >= stepDownDelay}
	}
	if limits.IsMeasured {
		sendRate = cmp.Or(e.link.getSendRate(), e.link.proxy.computeSurgeRate(limits, audience, reserved))
	}
	return sendRate, excess
}
