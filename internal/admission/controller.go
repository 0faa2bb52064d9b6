// Package admission decides which viewers a node serves.
// It does no I/O and reads no clock: callers pass events and the time.
//
// There are three classes. An active session is always served. A session that arrives from another
// edge, or returns after a pause, may use the reserve above the join limit. A new join may not.
// The limit is the lowest of the configured viewers, the configured bandwidth and the measured
// capacity (capacity.go). Measurements lag, so joins also follow a ramp (ramp.go), which
// finds the rate of a link that it saturates (congestion.go).
// journal/admission-controller.md compares the alternatives.
package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// TickInterval is how often the caller must call Tick.
	TickInterval = 125 * time.Millisecond
	// MaxHeadroom is the headroom of a node that knows of no limit.
	MaxHeadroom = 100_000
	// MaxJoinDelay is how long a join may be deferred before the caller refuses it.
	MaxJoinDelay = 3 * time.Second

	// A few viewers on a machine that is busy with something else look like saturation. So measurements
	// never limit a node below minLinkLimit viewers, and those of the CPU not below minCPULimit.
	minLinkLimit, minCPULimit = 10, 100

	// trustedBurstShare of the capacity that the burst implies is safe even on a link that drops packets.
	trustedBurstShare = 0.75
	// Polling viewers confirm a transfer only with their next poll, so they prove about a quarter less than
	// the link carried. Up to pollingFactor times their proof is trusted, if the sockets accepted as much.
	pollingFactor = 1.12
	// maxLinkBoundLoad is the CPU load of viewers up to which a slow surge is blamed on the link. With
	// fewer than minCPUBoundCount viewers, such a load only shows that the process was preempted.
	maxLinkBoundLoad, minCPUBoundCount = 0.5, 50
	// switchUtilization is the share of the measured capacity up to which viewers may switch up.
	switchUtilization = 0.9
)

// Verdict is the answer to a request for capacity.
type Verdict int

const (
	// Admit serves the request.
	Admit Verdict = iota
	// Defer means that the answer may change within MaxJoinDelay. The caller asks again.
	Defer
	// RefuseFull means that the limit of the request's class is reached.
	RefuseFull
	// RefuseSwitch means that a higher rendition does not fit. The session's present one still does.
	RefuseSwitch
)

// Limits are the configured inputs of a Controller.
type Limits struct {
	// MaxViewers and MaxBitsPerSecond limit joins. Zero is no limit.
	MaxViewers       int
	MaxBitsPerSecond int64
	// IsMeasured enables the measured limit and the ramp.
	IsMeasured bool
	// ReserveRatio is the number of viewers that the node must be able to take over, as a ratio to its join limit.
	ReserveRatio float64
}

// computeReserveFactor returns the ratio of a configured limit with its reserve to the limit itself.
// The reserve is twice this edge's share of a failed edge's viewers, because some backups may be down.
func (l *Limits) computeReserveFactor() float64 {
	return 1 + max(l.ReserveRatio, min(2*l.ReserveRatio, 1), 0.25)
}

// computeJoinUtilization returns the share of the measured capacity that joins may fill. The rest
// holds this edge's share of a failed edge's viewers. Two or three edges alone would have to stay
// half empty for that, so they rely on the players' switching down as well.
func (l *Limits) computeJoinUtilization() float64 {
	return min(max(0.95/(1+l.ReserveRatio), 0.7), 0.88)
}

// Controller holds the sessions of one node. It is safe for concurrent use.
type Controller struct {
	limits   atomic.Pointer[Limits]
	sessions sessionTable

	// Totals over the sessions. Rates are in bytes a second.
	viewerCount, demand, startingCount, startingDemand atomic.Int64
	downloadingCount                                   atomic.Int64 // starting sessions that have requested a segment
	unusedDemand                                       atomic.Int64 // the part of demand of sessions that have joined and requested no rendition

	// highestRate is the highest rate of a rendition at an activation since the node was empty, and
	// highestThroughput a copy of congestion.highestRate. They change only under mu.
	highestRate, highestThroughput atomic.Int64

	throughput     throughputMeter
	fastThroughput float64 // Only Tick uses it. See deliveryStatistics.
	overload       overloadDetector
	isConstrained  atomic.Bool // demand is above half of the capacity or of the bandwidth limit

	// mu makes each check of a limit atomic with the change that it permits. It is taken after a
	// Session.mu, and never for a request that continues an active session.
	mu         sync.Mutex
	capacity   capacityEstimator
	congestion congestionDetector
	sent       sendMeter
	ramp       ramp
	joinRate   int64 // the rate that the latest join was expected to need
	// The measured limit has left no room from fullSince to fullUntil, apart from short interruptions.
	fullSince, fullUntil time.Time
}

// NewController returns a controller without sessions.
func NewController(limits Limits) *Controller {
	controller := &Controller{capacity: capacityEstimator{rate: math.Inf(1)}}
	controller.SetLimits(limits)
	return controller
}

// SetLimits replaces the limits. Active sessions stay.
func (c *Controller) SetLimits(limits Limits) { c.limits.Store(&limits) }

// Find returns the session of token, or nil. It does not allocate or lock.
func (c *Controller) Find(token string) *Session { return c.sessions.find(token) }

// Join decides on a new viewer of stream, whose highest rendition is media. If it fits, Join creates
// a session under the token that issueToken returns, and counts it at once.
func (c *Controller) Join(stream string, media *Media, now time.Time, issueToken func() string) Verdict {
	c.mu.Lock()
	defer c.mu.Unlock()
	limits := c.limits.Load()
	c.joinRate = media.Rate
	if viewerCount := c.viewerCount.Load(); viewerCount > minStartingCount {
		c.joinRate = min(media.Rate, c.demand.Load()/viewerCount)
	}
	switch {
	case c.countConfiguredRoom(c.joinRate, 1) < 1 || c.sessions.isFull() || c.overload.isOverloaded.Load():
		return RefuseFull
	case c.countMeasuredRoom(c.joinRate, limits.computeJoinUtilization()) < 1:
		if c.isMeasuredFull(now) {
			return RefuseFull
		}
		return Defer
	case limits.IsMeasured && !c.isRampOpen(now):
		return Defer
	}
	session := &Session{controller: c, token: issueToken(), stream: stream, rate: c.joinRate}
	session.activate(media, now)
	c.sessions.add(session)
	return Admit
}

// Adopt returns the session of a verified token that Find does not know, or nil if the table is
// full. The session is inactive until its first segment is admitted.
func (c *Controller) Adopt(token, stream string, now time.Time) *Session {
	if c.sessions.isFull() {
		return nil
	}
	return c.sessions.add(&Session{controller: c, token: token, stream: stream, lastActiveAt: now})
}

// countConfiguredRoom returns how many more viewers of the given rate fit under the configured
// limits multiplied by factor.
func (c *Controller) countConfiguredRoom(rate int64, factor float64) float64 {
	room := c.computeSpareBandwidth(factor) / float64(max(rate, 1))
	if maxViewers := c.limits.Load().MaxViewers; maxViewers > 0 {
		room = min(room, math.Ceil(float64(maxViewers)*factor)-float64(c.viewerCount.Load()))
	}
	return room
}

// computeSpareBandwidth returns the bytes a second left under the configured bandwidth multiplied by factor.
func (c *Controller) computeSpareBandwidth(factor float64) float64 {
	if bitsPerSecond := c.limits.Load().MaxBitsPerSecond; bitsPerSecond > 0 {
		return float64(bitsPerSecond)/8*factor - float64(c.demand.Load())
	}
	return math.Inf(1)
}

// countMeasuredRoom returns how many more viewers of the given rate fit in the share utilization of
// the measured capacity. The caller holds c.mu.
func (c *Controller) countMeasuredRoom(rate int64, utilization float64) float64 {
	if !c.limits.Load().IsMeasured || c.viewerCount.Load() < minLinkLimit {
		return math.Inf(1)
	}
	return (c.capacity.rate*utilization - float64(c.demand.Load())) / float64(max(rate, 1))
}

// isMeasuredFull reports whether the measured limit has lasted too long to be noise. The caller holds c.mu.
func (c *Controller) isMeasuredFull(now time.Time) bool {
	return c.fullUntil.Sub(c.fullSince) >= MaxJoinDelay && now.Sub(c.fullUntil) < MaxJoinDelay
}

// hasReserve reports whether a session that is not active here fits. The caller holds c.mu.
func (c *Controller) hasReserve(rate int64, now time.Time) bool {
	// The estimate is noisy, and pessimistic at low load, so it alone never refuses a viewer who is watching.
	isSaturated := c.countMeasuredRoom(rate, 1) < 1 && c.capacity.isSaturated && c.isMeasuredFull(now)
	return c.countConfiguredRoom(rate, c.limits.Load().computeReserveFactor()) >= 1 && !isSaturated
}

// hasRoomForSwitch reports whether an active session may add extraRate. It may take the measured
// capacity of joins that have fetched nothing, since those cost a flood nothing. The caller holds c.mu.
func (c *Controller) hasRoomForSwitch(extraRate int64) bool {
	return c.computeSpareBandwidth(c.limits.Load().computeReserveFactor()) >= float64(extraRate) &&
		c.countMeasuredRoom(1, switchUtilization) >= float64(extraRate-c.unusedDemand.Load())
}

// IsConstrained reports whether more than half of the measured capacity or of the bandwidth limit is in use.
func (c *Controller) IsConstrained() bool { return c.isConstrained.Load() }

// Status is a snapshot of a controller.
type Status struct {
	Viewers int `json:"viewers"`
	// Headroom is the number of further joins that are expected to fit, at most MaxHeadroom.
	Headroom int `json:"headroom"`
	// JoinRoom is the join limit minus the viewers, and SessionRoom the number of further sessions from other edges that fit.
	JoinRoom    int `json:"-"`
	SessionRoom int `json:"session_room"`
	// IsFull is true if joins are refused without delay.
	IsFull bool `json:"full"`
	// Utilization is the measured share of the time in which the CPU or the link is busy.
	Utilization         float64 `json:"utilization"`
	DemandBitsPerSecond int64   `json:"demand_bits_per_second"`
	// SessionCount is the size of the session table, inactive sessions included.
	SessionCount int `json:"-"`
}

// GetStatus returns the present state.
func (c *Controller) GetStatus(now time.Time) Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	configuredRoom := c.countConfiguredRoom(c.joinRate, 1)
	measuredRoom := c.countMeasuredRoom(c.joinRate, c.limits.Load().computeJoinUtilization())
	status := Status{
		Viewers:             int(c.viewerCount.Load()),
		IsFull:              configuredRoom < 1 || c.overload.isOverloaded.Load() || measuredRoom < 1 && c.isMeasuredFull(now),
		Utilization:         c.capacity.load,
		DemandBitsPerSecond: 8 * c.demand.Load(),
		SessionCount:        int(c.sessions.count.Load()),
	}
	if !status.IsFull {
		status.Headroom = int(min(configuredRoom, max(measuredRoom, 1), MaxHeadroom))
	}
	status.JoinRoom = status.Headroom + int(min(configuredRoom, 0))
	if c.hasReserve(c.joinRate, now) && !c.overload.isOverloaded.Load() {
		status.SessionRoom = int(min(c.countConfiguredRoom(c.joinRate, c.limits.Load().computeReserveFactor()), max(c.countMeasuredRoom(c.joinRate, 1), 1), MaxHeadroom))
	}
	return status
}

// Usage holds the transport's totals since it started.
type Usage struct {
	BytesSent int64
	// BusyTime grows by one second per second when every worker is busy.
	BusyTime time.Duration
	// SessionlessTime is the part of BusyTime for clients that have not been admitted.
	SessionlessTime time.Duration
	// HandshakeDelay is the present wait of the oldest queued TLS handshake.
	HandshakeDelay time.Duration
}

// Tick expires sessions and updates the measured limit. It calls observeDelay for a sample of the
// deliveries at the live edge, about one per viewer and second, with the time from the segment's ingest to its last byte.
// Calls must not overlap.
func (c *Controller) Tick(now time.Time, usage Usage, observeDelay func(time.Duration)) {
	startups := c.tickStartups(now)
	deliveries := deliveryStatistics{fastThroughput: c.fastThroughput, meanRate: float64(c.demand.Load() / max(c.viewerCount.Load(), 1))}
	stride := c.sessions.visitSome(func(session *Session) { session.tick(now, &deliveries, observeDelay) })
	deliveries.servedRate, deliveries.parallelRate, deliveries.pollingRate = deliveries.servedRate*stride, deliveries.parallelRate*stride, deliveries.pollingRate*stride

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.viewerCount.Load() == 0 { // The next audience may come through another link.
		c.throughput.forget()
		c.congestion, c.sent = congestionDetector{}, sendMeter{}
		c.highestRate.Store(0)
	}
	limits, highestRate, provenRate := c.limits.Load(), float64(c.highestRate.Load()), c.throughput.measurePeak(now)
	c.ramp.update(now, &startups, usage.HandshakeDelay)
	c.overload.update(now, &deliveries, limits.IsMeasured)
	c.capacity.update(now, usage, &deliveries, provenRate, c.viewerCount.Load() >= minCPULimit)
	// A surge that a busy CPU slows down says nothing about the link.
	isCPUBound := c.viewerCount.Load() >= minCPUBoundCount && c.capacity.recentViewerLoad > maxLinkBoundLoad
	isSurge := now.Sub(c.ramp.deferredAt) < surgeRetention && !isCPUBound
	c.congestion.update(now, isSurge, &deliveries, startups.throughputs, highestRate, provenRate)
	c.highestThroughput.Store(int64(c.congestion.highestRate))
	c.sent.update(now, usage.BytesSent)
	linkRate := c.congestion.getCapacity(now)
	if burstRate := c.capacity.burst.extrapolate(); deliveries.isParallel() && !math.IsInf(burstRate, 1) {
		// Players that reload beside their downloads confirm late, so their burst proves too little.
		linkRate = max(linkRate, trustedBurstShare*burstRate)
	} else if deliveries.isPolling() {
		linkRate = max(linkRate, min(pollingFactor*linkRate, c.sent.peak))
	}
	c.capacity.rate = min(c.capacity.rate, linkRate)
	// On a link that is itself slow, the fastest viewers are the best evidence that there is.
	c.fastThroughput = min(fastLinkFactor*highestRate, max(c.congestion.highestRate/2, highestRate))
	if c.countMeasuredRoom(c.joinRate, limits.computeJoinUtilization()) < 1 {
		if now.Sub(c.fullUntil) >= MaxJoinDelay {
			c.fullSince = now
		}
		c.fullUntil = now
	}
	c.isConstrained.Store(c.countMeasuredRoom(1, 0.5) < 0 || c.computeSpareBandwidth(0.5) < 0)
}
