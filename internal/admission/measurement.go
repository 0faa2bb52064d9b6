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
	// ConnectionCount new connections took ConnectionTime until their first response. CPUTime is that of the whole process.
	ConnectionCount         int64
	ConnectionTime, CPUTime time.Duration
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
	u.DelayedSamples, u.CPUTime = u.DelayedSamples-earlier.DelayedSamples, u.CPUTime-earlier.CPUTime
	u.ConnectionCount, u.ConnectionTime = u.ConnectionCount-earlier.ConnectionCount, u.ConnectionTime-earlier.ConnectionTime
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
	// SlowReaderShare of the demand is in downloads that have outlasted their media.
	SlowReaderShare float64
	// RedirectRate is the requests a second of sessions that have moved. Most players request the original URL again after a redirect.
	RedirectRate float64
}

// estimator is the state of the measurements.
type estimator struct {
	cpu      cpuMeter
	link     linkMeter
	evidence evidence
	// usage is that of the tick at tickedAt.
	usage    Usage
	tickedAt time.Time
	// laggedAt is the latest tick with a lag of lateLag.
	laggedAt time.Time
}

// addUsage passes the increase of usage to both meters, and returns the time since the previous tick.
func (e *estimator) addUsage(now time.Time, usage Usage, audience Audience, reserved Load) (elapsed time.Duration) {
	increase, elapsed := usage.subtractTotals(e.usage), now.Sub(e.tickedAt)
	e.usage, e.tickedAt = usage, now
	// A worker may report a pause of the process one tick after it.
	if elapsed <= 0 || max(elapsed, increase.BusyTime/time.Duration(max(usage.StartedWorkerCount, 1))) > maxTickInterval {
		e.cpu.lag = 0
		e.link.endBacklog()
		return 0
	}
	e.cpu.addSample(increase, audience, reserved.Watching, elapsed)
	audience.IsSlowed = audience.IsFallingBehind && e.cpu.lag == 0 && usage.BacklogAge < elapsed && (audience.IsSlowed || reserved.Watching.ByteRate > e.link.usual.getRate())
	e.link.addSample(increase, audience, reserved, elapsed)
	return elapsed
}

// discardOutdatedRates lets the newer of the proven rate and the link's capacity refute the other. A partition is measured
// as a very slow link, and an average would take minutes to forget it.
func (e *estimator) discardOutdatedRates(receipts *byteLog, isFallingBehind bool, now time.Time) {
	if isFallingBehind {
		receipts.eraseOlderSlots(0, now)
		e.evidence.provenRate = min(e.evidence.provenRate, e.link.usual.getRate())
	} else {
		e.link.discardRefutedCapacity(e.evidence.recentRate)
	}
}

// measureLag returns Measurements.Lag and OnTimeDuration.
func (e *estimator) measureLag(demand Demand, now time.Time) (lag, onTimeDuration time.Duration) {
	lag = max(e.cpu.lag, e.link.measureLag(demand.ByteRate))
	// A node can admit more than its link carries before it has measured the link. That is no interruption, so it acts at once.
	if e.link.gain > 0 && e.link.backlogAge > 2*TickInterval && demand.ByteRate > e.link.usual.getRate() {
		lag = max(lag, stepDownLag)
	}
	if lag >= lateLag {
		e.laggedAt = now
	}
	return lag, now.Sub(e.laggedAt)
}

// measureBudgets sets the budgets of m after a tick of length elapsed. It ignores the interface's speed for peers that may be on
// this machine, and prefers a measurement to it, because an emulated adapter may be faster than it reports.
func (e *estimator) measureBudgets(m *Measurements, audience Audience, elapsed time.Duration) {
	costs, linkRate := e.cpu.computeCosts(), e.link.usual.getRate()
	if math.IsInf(linkRate, 1) && audience.IsDistant {
		linkRate = convertBitRate(m.Limits.InterfaceBitsPerSecond)
	}
	usualCores, presentCores := e.cpu.computeCores(costs, m.Limits.CPUQuota)
	joinCores := min(e.cpu.limitJoinCores(usualCores, costs, m.Load.Watching, elapsed), presentCores)
	m.Budget, m.JoinBudget = Budget{presentCores, costs, linkRate}, Budget{joinCores, costs, min(linkRate, e.evidence.getRateLimit())}
}

// Tick measures and decides. It returns the bytes a second at which the transport should send media, or 0 for
// no limit, and what a late node must shed. Calls must not overlap.
func (c *Controller) Tick(now time.Time, usage Usage, audience Audience) (sendRate int64, shedding Shedding) {
	c.reserved.redirected.store(Demand{RequestRate: audience.RedirectRate})
	e, previous, m := &c.estimator, c.latest.Load().decision, c.getMeasurements()
	audience.IsFallingBehind = audience.IsFallingBehind && m.Limits.IsMeasured && (m.Load.Count >= minViewerCount || previous.WasLate)
	if audience.IsDistant {
		c.RecordReceipt(int(usage.BytesAcknowledged-e.usage.BytesAcknowledged), e.tickedAt, now)
	}
	isFallingBehind := previous.IsLate && e.laggedAt.Equal(e.tickedAt)
	elapsed := e.addUsage(now, usage, audience, m.Load)
	e.evidence.addSample(&c.receipts, audience, m.Load.Watching.ByteRate, elapsed, now)
	e.discardOutdatedRates(&c.receipts, isFallingBehind, now)
	m.Lag, m.OnTimeDuration = e.measureLag(m.Load.Watching, now)
	m.HandshakeDelay = usage.HandshakeDelay
	e.measureBudgets(&m, audience, elapsed)

	latest := &snapshot{Measurements: m, decision: Decide(previous, &m), evidence: e.evidence}
	if rate := e.link.usual.getRate(); !math.IsInf(rate, 1) {
		latest.decision.LinkBitsPerSecond = int64(8 * rate)
	}
	latest.isConstrained = m.countRoom(m.Load, Demand{}, priority{math.Inf(1), 0.5, 0.5, true, false}, latest.decision.IsLate) < 0
	latest.isOverbooked = m.Limits.IsMeasured && m.Load.Count >= minViewerCount && m.Budget.computeUtilization(m.Load.sumExpectedDemand()) > startShare
	c.latest.Store(latest)

	if latest.decision.IsLate {
		shedding = Shedding{&latest.Budget, m.Load.Watching, m.Load.Watching, latest.decision.MustStepDown}
	}
	if m.Limits.IsMeasured {
		sendRate = cmp.Or(e.link.getSendRate(), e.link.proxy.computeSurgeRate(&m.Limits, audience, m.Load))
	}
	return sendRate, shedding
}
