// Package admission decides whether a node can serve another viewer. Every session reserves its
// rendition's peak demand, and the reservations must fit in two measured capacities, the CPU's and
// the link's. docs/admission.md states the model. The package does no I/O and reads no clock.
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
	// MaxJoinDelay is the longest time for which one request of a join is deferred. Players time out after 5 s or more,
	// and the answer may wait for a burst.
	MaxJoinDelay = 3 * time.Second
	// LongDeferral belongs to the verdict DeferLonger.
	LongDeferral = 4 * TickInterval

	// minFullTime is how long the measured capacity must lack room before that is no noise.
	minFullTime = 2 * time.Second
	// recoveryTime after an overload is left to the viewers who stepped down.
	recoveryTime = 15 * time.Second
	// catchUpTime after a pause is left to the viewers who refill their buffers.
	catchUpTime = 4 * time.Second
	// resumptionTime after a pause shows no capacity, because the node fetches what it has missed, and viewers reconnect.
	resumptionTime = 1500 * time.Millisecond
	// shortBurstError applies to the share of the reserved bytes that is not fetched.
	shortBurstError = 0.08
	// meanJoinShare of the highest rendition is what a join is expected to keep.
	meanJoinShare = 0.5
	// minViewerCount is the smallest audience whose measurements describe the node and not the viewers.
	minViewerCount = 10
	// A smaller audience of nearby peers than minConclusiveCount looks the same on a full link and on a
	// machine that is busy with something else. That is no reason to refuse anything that a viewer is playing.
	minConclusiveCount = 100
)

// Verdict is the answer to a request for capacity.
type Verdict int

const (
	// Admit serves the request.
	Admit Verdict = iota
	// Defer means that the answer may change at the next Tick. The caller then asks again.
	Defer
	// DeferLonger is Defer for a join that is unlikely to fit soon. Asking costs CPU, so the caller doubles the wait, by at least LongDeferral.
	DeferLonger
	// Repeat means that the join may still fit, but its request has waited MaxJoinDelay. The caller redirects it to itself.
	Repeat
	// RefuseFull means that the session does not fit.
	RefuseFull
	// RefuseSwitch means that a higher rendition does not fit. The session keeps its own.
	RefuseSwitch
	// StepDown means that the node has lost the capacity for the session's rendition. A lower one fits.
	StepDown
)

// Controller holds the reservations and the capacity of one node. It is safe for concurrent use.
type Controller struct {
	isConstrained atomic.Bool

	mu           sync.Mutex
	limits       Limits
	reservations reservationList
	cpu          cpuEstimator
	link         linkEstimator
	slowStart    slowStart
	overload     overloadDetector
	surge        surgeMeter
	// joinDemand is that of the latest join. fullTime is how long it has not fitted in the measured capacity.
	joinDemand Demand
	fullTime   time.Duration
	// promisedRate is the demand after the latest join or switch, with the least reserve above it. A lower measurement
	// does not take that reserve away. Only an overload does.
	promisedRate float64
	// deferredDemand is that of the joins that were deferred since the latest Tick.
	deferredDemand Demand
	// The remaining fields are from the latest Tick.
	isAudienceDistant, wasSettled     bool
	usage                             Usage
	tickedAt, resumedAt, overloadedAt time.Time
}

// SetLimits replaces the limits. Reservations stay.
func (c *Controller) SetLimits(limits Limits) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limits = limits
}

// Join describes a new viewer.
type Join struct {
	// Claim is for the stream's highest rendition, because the viewer has not chosen yet.
	Claim
	// WaitTime is the age of the request. RoundTripTime is 0 if it is unknown.
	WaitTime, RoundTripTime time.Duration
}

// AdmitJoin decides on a new viewer, and with Admit fills reservation.
// It does not defer once join.WaitTime has reached MaxJoinDelay.
func (c *Controller) AdmitJoin(reservation *Reservation, join Join) Verdict {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.joinDemand = join.Demand
	priority, reserved := c.getJoinPriority(), c.reservations.sumDemand()
	fits := c.countMeasuredRoom(reserved, join.Demand, priority.measuredShare) >= meanJoinShare
	mayFit := c.countMeasuredRoom(reserved.add(c.deferredDemand, meanJoinShare), join.Demand, priority.measuredShare) >= meanJoinShare
	// Starting sessions reserve more than they will keep, and their bytes cost more CPU.
	isUndecided := mayFit || !c.reservations.isSettled()
	switch {
	case c.countConfiguredRoom(join.Demand, priority) < 1 || c.isRecovering():
		return RefuseFull
	case fits && c.canStart(join):
		c.reservations.setClaim(reservation, join.Claim)
		c.promisedRate = c.reservations.sumDemand().ByteRate * watchingShare / joinShare
		return Admit
	case isUndecided && join.WaitTime >= MaxJoinDelay:
		return Repeat
	case isUndecided || max(join.WaitTime, c.fullTime) < minFullTime:
		c.deferredDemand = c.deferredDemand.add(join.Demand, 1)
		if c.surge.surgeTime >= minFullTime || !fits {
			return DeferLonger
		}
		return Defer
	}
	return RefuseFull
}

// canStart reports whether join can fill its buffer now. Sessions that are starting count twice.
func (c *Controller) canStart(join Join) bool {
	if !c.limits.IsMeasured {
		return true
	}
	reserved := c.reservations.sumDemand()
	if computeWork(reserved)/c.cpu.getCapacity() > c.surge.getSessionShare(join.WaitTime) {
		return false
	}
	isCatchingUp := c.IsConstrained() && (c.tickedAt.Sub(c.resumedAt) < catchUpTime || c.cpu.boundTickCount > measuredTickCount)
	if isCatchingUp || c.link.sharedDelay > 0 && !c.reservations.isSettled() {
		return false
	}
	return c.countMeasuredRoom(reserved.add(c.reservations.sumStartingDemand(), 1), join.Demand, 1) >= 1 &&
		(c.link.isSaturated() || !c.link.hasLongQueue() && c.slowStart.admitJoin(join, c.reservations.sumSessionDemand().ByteRate))
}

// AdmitWatching fills reservation, if claim fits, for a session from another edge or one that returns after a pause.
func (c *Controller) AdmitWatching(reservation *Reservation, claim Claim) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	priority := c.limits.getWatchingPriority()
	isPromised := c.reservations.sumDemand().ByteRate+claim.Demand.ByteRate <= c.promisedRate
	fits := c.countRoom(claim.Demand, priority) >= 1 || (isPromised || !c.isConclusive()) && c.countConfiguredRoom(claim.Demand, priority) >= 1
	if fits {
		c.reservations.setClaim(reservation, claim)
	}
	return fits
}

// AdmitSwitch replaces the claim of reservation by a higher one if that fits. It may take the measured
// capacity of joins that have requested nothing, so that a flood of joins holds back no switch.
func (c *Controller) AdmitSwitch(reservation *Reservation, claim Claim) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	priority, others := c.limits.getWatchingPriority(), c.reservations.sumDemand().add(reservation.Demand, -1)
	requested := others.add(c.reservations.totals[PhaseJoined], -1)
	fits := others.ByteRate+claim.Demand.ByteRate <= convertBitRate(c.limits.MaxBitsPerSecond)*priority.configuredFactor &&
		c.countMeasuredRoom(requested, claim.Demand, switchShare*c.getConfidence()) >= 1
	if fits {
		c.reservations.setClaim(reservation, claim)
		c.promisedRate = max(c.promisedRate, (requested.ByteRate+claim.Demand.ByteRate)*watchingShare/switchShare)
		reservation.shedAt.Store(nil)
	}
	return fits
}

// AdmitShed decides on a rendition, up to its earlier one, for a session that was shed and has not moved.
func (c *Controller) AdmitShed(reservation *Reservation, claim Claim, now time.Time) bool {
	if !reservation.ShouldMove(now) && c.AdmitSwitch(reservation, claim) {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.isConclusive()
}

// UpdateClaim replaces the claim of reservation without a check. One that is shed keeps its demand.
func (c *Controller) UpdateClaim(reservation *Reservation, claim Claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reservation.IsShed() {
		claim.Demand = claim.MinDemand
	}
	c.reservations.setClaim(reservation, claim)
}

// Release ends reservation.
func (c *Controller) Release(reservation *Reservation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reservations.removeReservation(reservation)
}

// countRoom returns how many more sessions with demand fit. It is negative if the limit is exceeded.
// The caller of this and the following methods holds c.mu.
func (c *Controller) countRoom(demand Demand, priority priority) float64 {
	return min(c.countConfiguredRoom(demand, priority), c.countMeasuredRoom(c.reservations.sumDemand(), demand, priority.measuredShare))
}

// getJoinPriority leaves more room while the capacities are extrapolated from a still picture.
func (c *Controller) getJoinPriority() priority {
	priority := c.limits.getJoinPriority()
	priority.measuredShare *= c.getConfidence()
	return priority
}

// getConfidence returns 1, less the error of a capacity that only short bursts have measured.
func (c *Controller) getConfidence() float64 {
	return 1 - shortBurstError*max(c.cpu.unfetchedShare, 0)
}

func (c *Controller) isRecovering() bool {
	return c.limits.IsMeasured && !c.overloadedAt.IsZero() && c.tickedAt.Sub(c.overloadedAt) < recoveryTime && c.isConclusive()
}

func (c *Controller) isConclusive() bool {
	return c.isAudienceDistant || c.reservations.Len() >= minConclusiveCount
}

func (c *Controller) countConfiguredRoom(demand Demand, priority priority) float64 {
	room := (convertBitRate(c.limits.MaxBitsPerSecond)*priority.configuredFactor - c.reservations.sumDemand().ByteRate) / max(demand.ByteRate, 1)
	if c.limits.MaxViewers > 0 {
		room = min(room, math.Ceil(float64(c.limits.MaxViewers)*priority.configuredFactor)-float64(c.reservations.Len()))
	}
	return room
}

// countMeasuredRoom returns how many sessions with demand fit beside reserved in share of both capacities.
func (c *Controller) countMeasuredRoom(reserved, demand Demand, share float64) float64 {
	if !c.limits.IsMeasured || c.reservations.Len() < minViewerCount {
		return math.Inf(1)
	}
	return min((share*c.getLinkCapacity()-reserved.ByteRate)/max(demand.ByteRate, 1),
		(share*c.cpu.getCapacity()-computeWork(reserved))/max(computeWork(demand), 1))
}

// getLinkCapacity ignores the interface's speed for peers that may be on this machine, and prefers
// evidence to it, because an emulated adapter may be faster than it reports.
func (c *Controller) getLinkCapacity() float64 {
	if !c.isAudienceDistant {
		return c.link.getCapacity()
	}
	return min(c.link.getCapacity(), max(convertBitRate(c.limits.InterfaceBitsPerSecond), c.link.provenRate))
}

// computeUtilization returns the greater of the shares of the two capacities that demand takes.
func (c *Controller) computeUtilization(demand Demand) float64 {
	return max(demand.ByteRate/c.getLinkCapacity(), computeWork(demand)/c.cpu.getCapacity())
}

// HasOtherEdges reports whether the node's viewers can use another edge.
func (c *Controller) HasOtherEdges() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.limits.ReserveRatio > 0
}

// IsConstrained reports whether more than half of a measured capacity or of the bandwidth limit is reserved.
func (c *Controller) IsConstrained() bool { return c.isConstrained.Load() }
