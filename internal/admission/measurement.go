package admission

import (
	"math"
	"time"
)

const (
	// TickInterval is how often the caller must call Tick while the node has connections.
	TickInterval = time.Second / 16
	// maxTickInterval is the time between two ticks above which the node has failed, and has not merely been slow.
	maxTickInterval = 2 * time.Second
	// lateBacklogAge lets a node act before the next segment's reloads, which are its opportunity to move viewers.
	lateBacklogAge = 700 * time.Millisecond
	// maxLateness exceeds the error of a backlog's first measurements, in which playlists precede segments.
	maxLateness = 150 * time.Millisecond
	// A late node is on time again at onTimeShare of its capacity.
	onTimeShare = 0.85
	// A late node tries only to move viewers for stepDownDelay, within which the end of an interruption shows. That applies
	// at severeOverload above onTimeShare. Below it the viewers' buffers last longer, and the delay grows in proportion.
	stepDownDelay, severeOverload = time.Second, 0.5
	// minBusyTime is the shortest measurement of the CPU that a few preemptions do not dominate.
	minBusyTime = 20 * time.Millisecond
	// A handshake that has waited maxHandshakeDelay shows that clients connect faster than the CPU can answer.
	maxHandshakeDelay = 250 * time.Millisecond
)

// Usage holds the transport's measurements.
type Usage struct {
	// These fields are totals since the start. BusyTime and RequestCount cover only sessions, so that no other
	// client changes the capacity. BusyTime is the sum over the workers.
	BytesSent, BytesAcknowledged, RequestCount int64
	BusyTime                                   time.Duration
	// BulkBytes of BytesSent left in large writes, which took BulkTime of BusyTime.
	BulkBytes int64
	BulkTime  time.Duration
	// Of the samples of connections, some found a queue in the machine's interface, or a later one that the
	// viewer's own line does not explain.
	PathSamples, LocalQueueSamples, RemoteQueueSamples int64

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
	u.RemoteQueueSamples -= earlier.RemoteQueueSamples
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
	// IsSlowed is true if most of the demand is falling behind on lines that have carried twice as much. That shows
	// a shared bottleneck which TCP does not see, such as one behind a proxy.
	IsSlowed bool
	// SlowReaderShare of the demand cannot be fetched, because the viewers' own lines are slower than their renditions.
	SlowReaderShare float64
}

// estimator is the state of the measurements.
type estimator struct {
	cpu  cpuMeter
	link linkMeter
	// usage is that of the tick at tickedAt.
	usage    Usage
	tickedAt time.Time
	// overloadTime is how long the node has been late, weighted by the severity.
	overloadTime time.Duration
}

// buildCapacity ignores the interface's speed for peers that may be on this machine, and prefers
// evidence to it, because an emulated adapter may be faster than it reports.
func (e *estimator) buildCapacity(limits *Limits, audience Audience) *capacity {
	measured := &capacity{workRate: e.cpu.getCapacity(), linkRate: e.link.usual.getRate(), hasHandshakeQueue: e.usage.HandshakeDelay > maxHandshakeDelay}
	if e.usage.BusyTime < minBusyTime {
		measured.workRate = math.Inf(1)
	}
	if measured.isLinkMeasured = !math.IsInf(measured.linkRate, 1); !measured.isLinkMeasured && audience.IsDistant {
		measured.linkRate = convertBitRate(limits.InterfaceBitsPerSecond)
	}
	return measured
}

// Tick updates the capacities. It returns the bytes a second at which the transport should send media, or 0 for
// no limit, and the load that a late node must lose. Calls must not overlap.
func (c *Controller) Tick(now time.Time, usage Usage, audience Audience) (sendRate int64, excess Excess) {
	e, limits, reserved := &c.estimator, c.limits.Load(), c.reserved.load()
	increase, elapsed := usage.subtractTotals(e.usage), now.Sub(e.tickedAt)
	if e.usage, e.tickedAt = usage, now; elapsed <= 0 || max(elapsed, increase.BusyTime/time.Duration(max(usage.StartedWorkerCount, 1))) > maxTickInterval {
		e.cpu.endBacklog()
		e.link.endBacklog()
	} else {
		e.cpu.addSample(increase, audience, reserved.watching, elapsed)
		audience.IsSlowed = audience.IsSlowed && e.cpu.backlogAge == 0 && reserved.count >= minViewerCount
		e.link.addSample(increase, audience, reserved.isSurging(), elapsed)
	}

	// A node can admit more than its link carries before it has measured the link. That is no interruption, so it acts at once.
	exceedsLink := e.link.backlogAge > 2*TickInterval && reserved.watching.ByteRate > e.link.usual.getRate()
	wasLate := c.capacity.Load().isLate
	isCPULate, isLinkLate := e.cpu.detectLateness(reserved.watching, wasLate), e.link.detectLateness(reserved.watching.ByteRate, wasLate)
	measured := e.buildCapacity(limits, audience)
	remainsLate := wasLate && measured.computeUtilization(reserved.watching) > onTimeShare
	measured.isLate = limits.IsMeasured && reserved.count >= minViewerCount && (exceedsLink || isCPULate || isLinkLate || remainsLate)
	measured.isConstrained = c.countRoom(reserved, Demand{}, priority{math.Inf(1), 0.5, 0.5, true}) < 0
	measured.isOverbooked = limits.IsMeasured && reserved.count >= minViewerCount && measured.computeUtilization(reserved.sumExpectedDemand()) > watchingShare
	c.capacity.Store(measured)

	switch {
	case !measured.isLate:
		e.overloadTime = 0
	case exceedsLink && !wasLate:
		e.overloadTime = stepDownDelay
	default:
		severity := min((measured.computeUtilization(reserved.watching)-onTimeShare)/severeOverload, 1)
		e.overloadTime += time.Duration(severity * float64(min(elapsed, TickInterval)))
	}
	if measured.isLate {
		excess = Excess{capacity: measured, remaining: reserved.watching, MayStepDown: e.overloadTime >= stepDownDelay}
	}
	if !limits.IsMeasured {
		return 0, excess
	}
	return e.link.getSendRate(), excess
}

// Excess is the load that a late node must lose. The zero value is none.
type Excess struct {
	// MayStepDown is true if moving viewers has not been enough.
	MayStepDown bool
	capacity    *capacity
	remaining   Demand
}

// Exists reports whether the node must lose more load.
func (e *Excess) Exists() bool {
	return e.capacity != nil && e.capacity.computeUtilization(e.remaining) > switchShare
}

// Remove records that demand will leave the node.
func (e *Excess) Remove(demand Demand) { e.remaining = e.remaining.Subtract(demand) }
