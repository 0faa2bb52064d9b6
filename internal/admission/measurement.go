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
	// averagingTime is that of the costs and the link's rate.
	averagingTime = 4 * time.Second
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
	Downloads Downloads
	// SlowReaderShare of the demand is in downloads that have outlasted their media.
	SlowReaderShare float64
	// RedirectRate is the requests a second of sessions that have moved. Most players request the original URL again after a redirect.
	RedirectRate float64
}

// estimator is the state of the measurements.
type estimator struct {
	cpu   cpuMeter
	link  linkMeter
	proxy proxyMeter
	// usage is that of the tick at tickedAt.
	usage    Usage
	tickedAt time.Time
	// laggedAt is the latest tick with a lag of lateLag.
	laggedAt time.Time
}

// addUsage passes the increase of usage to the meters, and returns the time since the previous tick.
func (e *estimator) addUsage(now time.Time, usage Usage, audience Audience, reserved Load, receipts *byteLog) (elapsed time.Duration) {
	increase, elapsed := usage.subtractTotals(e.usage), now.Sub(e.tickedAt)
	if audience.IsDistant && elapsed < maxReceiptAge {
		receipts.addBytes(increase.BytesAcknowledged, e.tickedAt)
	}
	e.usage, e.tickedAt = usage, now
	// A worker may report a pause of the process one tick after it.
	if elapsed <= 0 || max(elapsed, increase.BusyTime/time.Duration(max(usage.StartedWorkerCount, 1))) > maxTickInterval {
		e.cpu.lag, elapsed = 0, 0
		e.link.endBacklog()
	} else {
		e.cpu.addSample(increase, audience, reserved.Watching, elapsed)
		e.link.addSample(increase, reserved, elapsed)
	}
	if e.cpu.lag > 0 || e.link.backlogAge > 0 {
		audience.Downloads.ReceivedShare = 0 // The other meters explain it, and measure it better.
	}
	e.proxy.addSample(receipts, audience, reserved, elapsed, now)
	return elapsed
}

// measureLag returns Measurements.Lag and OnTimeDuration. It also lets the newer of the proven rate and the link's capacity refute
// the other. A partition is measured as a very slow link, and an average would take minutes to forget it.
func (e *estimator) measureLag(demand Demand, receipts *byteLog, now time.Time) (lag, onTimeDuration time.Duration) {
	linkLag := e.link.measureLag(demand.ByteRate)
	if linkLag > 0 {
		receipts.eraseOlderSlots(0, now)
		e.proxy.provenRate = min(e.proxy.provenRate, e.link.usual.getRate())
	} else {
		e.link.discardRefutedCapacity(e.proxy.recentRate)
	}
	if lag = max(e.cpu.lag, linkLag, e.proxy.lag); lag >= lateLag || e.usage.BacklogAge >= standingBacklogAge {
		e.laggedAt = now
	}
	return lag, now.Sub(e.laggedAt)
}

// measureBudgets sets the budgets of m after a tick of length elapsed. It ignores the interface's speed for peers that may be on
// this machine, and prefers a measurement to it, because an emulated adapter may be faster than it reports.
func (e *estimator) measureBudgets(m *Measurements, audience Audience, wasLate bool, elapsed time.Duration) {
	costs, linkRate := e.cpu.computeCosts(), e.link.usual.getRate()
	if math.IsInf(linkRate, 1) && audience.IsDistant {
		linkRate = convertBitRate(m.Limits.InterfaceBitsPerSecond)
	}
	usualCores, presentCores := e.cpu.computeCores(costs, m.Limits.CPUQuota)
	joinCores := min(e.cpu.limitJoinCores(usualCores, costs, m.Load.Watching, elapsed), speedError*presentCores)
	if hasBacklog := m.Lag >= slowLag || m.BacklogAge >= standingBacklogAge; !hasBacklog && !wasLate {
		presentCores = usualCores // The viewers' buffers absorb the difference.
	}
	proxyRate, joinProxyRate := e.proxy.getLinkRates()
	m.Budget, m.JoinBudget = Budget{presentCores, costs, min(linkRate, proxyRate)}, Budget{joinCores, costs, min(linkRate, joinProxyRate)}
}

// Tick measures and decides. It returns the bytes a second at which the transport should send media, or 0 for
// no limit, and what a late node must shed. Calls must not overlap.
func (c *Controller) Tick(now time.Time, usage Usage, audience Audience) (sendRate int64, shedding Shedding) {
	c.reserved.redirected.store(Demand{RequestRate: audience.RedirectRate})
	e, previous, m := &c.estimator, c.latest.Load().decision, c.getMeasurements()
	elapsed := e.addUsage(now, usage, audience, m.Load, &c.receipts)
	m.Lag, m.OnTimeDuration = e.measureLag(m.Load.Watching, &c.receipts, now)
	m.BacklogAge, m.HandshakeDelay = usage.BacklogAge, usage.HandshakeDelay
	e.measureBudgets(&m, audience, previous.WasLate, elapsed)

	latest := &snapshot{Measurements: m, decision: Decide(previous, &m), proxy: e.proxy}
	if rate := e.link.usual.getRate(); !math.IsInf(rate, 1) {
		latest.decision.LinkBitsPerSecond = int64(8 * rate)
	}
	latest.isConstrained = m.countRoom(m.Load, Demand{}, priority{math.Inf(1), 0.5, 0.5, true, false}, latest.decision.IsLate) < 0
	latest.isOverbooked = m.Limits.IsMeasured && m.Load.Count >= minViewerCount && m.Budget.computeUtilization(m.Load.sumExpectedDemand()) > startShare
	c.latest.Store(latest)

	if m.Limits.IsMeasured {
		sendRate = cmp.Or(e.link.getSendRate(), e.proxy.computeSurgeRate(&m.Limits, m.Load))
	}
	return sendRate, newShedding(latest.decision, &latest.Measurements)
}
