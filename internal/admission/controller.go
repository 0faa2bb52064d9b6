// Package admission decides whether a node can serve another viewer. Every session reserves its rendition's peak
// demand, and the reservations must fit in a share of two measured capacities, the CPU's and the link's. A node whose
// responses are late reports no room. docs/admission.md states the model. The package does no I/O and reads no clock.
package admission

import (
	"math"
	"sync/atomic"
)

const (
	// minViewerCount is the smallest audience whose measurements describe the node and not the viewers.
	minViewerCount = 10
	// meanJoinShare of the highest rendition's rate is what a join is expected to choose.
	meanJoinShare = 0.6
)

// Verdict is the answer to a request for capacity.
type Verdict int

const (
	// Admit serves the request.
	Admit Verdict = iota
	// RefuseFull means that the session does not fit.
	RefuseFull
	// RefuseSwitch means that a higher rendition does not fit. The session keeps its own.
	RefuseSwitch
	// StepDown means that the node has lost the capacity for the session's rendition. A lower one fits.
	StepDown
)

// Controller holds the reservations and the capacity of one node. It is safe for concurrent use and takes no lock: a
// request adds its claim to atomic totals, compares them with the snapshot of the latest Tick, and removes the claim if it does not fit.
type Controller struct {
	limits   atomic.Pointer[Limits]
	capacity atomic.Pointer[capacity]
	// joinDemand is that of the join for which Status.IsFull is computed.
	joinDemand atomic.Pointer[Demand]
	reserved   reservations
	// receipts holds only the responses that have arrived, so the path is at least as fast as its peak rate.
	receipts byteLog
	// unconfirmedRate is the sum of the arguments of AddUnconfirmedRate.
	unconfirmedRate atomic.Int64
	// hasLowestOverLimit is true from when AdmitLowest exceeds the configured rate until MustStepDown finds it kept.
	hasLowestOverLimit atomic.Bool
	// Only Tick uses estimator.
	estimator estimator
}

// NewController returns a controller that has measured nothing.
func NewController(limits Limits) *Controller {
	c := &Controller{}
	c.SetLimits(limits)
	c.capacity.Store(&capacity{workRate: math.Inf(1), joinWorkRate: math.Inf(1), linkRate: math.Inf(1)})
	return c
}

// SetLimits replaces the limits. Reservations stay.
func (c *Controller) SetLimits(limits Limits) {
	if previous := c.limits.Swap(&limits); previous == nil || previous.MaxBitsPerSecond != limits.MaxBitsPerSecond {
		c.joinDemand.Store(&Demand{}) // It may exceed the whole new limit.
	}
}

// SetFixedDemand reserves demand for clients that have no session, in place of the previous amount.
func (c *Controller) SetFixedDemand(demand Demand) { c.reserved.fixed.store(demand) }

// AdmitJoin reserves the claim of a new viewer, if it fits.
func (c *Controller) AdmitJoin(claim Claim) bool {
	fits := c.replaceIfFits(nil, claim, c.limits.Load().getJoinPriority())
	// The refusal of a claim that is large beside the reservations describes its stream, and not the node.
	if fits || minViewerCount*claim.Demand.ByteRate <= c.reserved.load().sumDemand().ByteRate {
		c.joinDemand.Store(&claim.Demand)
	}
	return fits
}

// ExpectJoin makes Status report room if a join with demand fits, although a larger one does not.
func (c *Controller) ExpectJoin(demand Demand) {
	if demand.ByteRate < c.joinDemand.Load().ByteRate {
		c.joinDemand.Store(&demand)
	}
}

// AdmitWatching reserves claim, if it fits, for a session from another edge or one that returns after a pause.
func (c *Controller) AdmitWatching(claim Claim) bool {
	return c.replaceIfFits(nil, claim, c.limits.Load().getWatchingPriority())
}

// AdmitLowest reserves claim, that of a lowest rendition, for a watching session that fits on no edge. The measured capacity
// need only suffice for all sessions at that demand, because a node that becomes late steps its sessions down. So does MustStepDown under a configured rate.
// It need not even do that for a session that wasMoved by this node, and would have been served had it stayed.
func (c *Controller) AdmitLowest(claim Claim, wasMoved bool) bool {
	limits, count := c.limits.Load(), float64(c.reserved.count.Load()+1)
	if !limits.IsMeasured && limits.MaxBitsPerSecond == 0 || limits.IsMeasured && !wasMoved && c.capacity.Load().computeUtilization(Demand{count * claim.Demand.ByteRate, count * claim.Demand.RequestRate}) > switchShare {
		return false
	}
	reserved := c.reserved.replaceClaim(nil, &claim)
	if limits.countRoom(reserved, claim.Demand, limits.getWatchingPriority()) >= 0 {
		return true
	}
	reserved.watching.ByteRate -= float64(c.reserved.excessUnits.Load()) / unitsPerOne
	fits := limits.countRoom(reserved, claim.Demand, limits.getWatchingPriority()) >= 0
	if fits {
		c.hasLowestOverLimit.Store(true)
	} else {
		c.Release(claim)
	}
	return fits
}

// MustStepDown reports whether AdmitLowest has exceeded the configured rate, so that a session must give up its Claim.ExcessRate.
func (c *Controller) MustStepDown() bool {
	if !c.hasLowestOverLimit.Load() || !c.hasLowestOverLimit.Swap(false) {
		return false
	}
	limits := c.limits.Load()
	isExceeded := c.reserved.load().sumDemand().ByteRate > convertBitRate(limits.MaxBitsPerSecond)*limits.getWatchingPriority().rateFactor
	if isExceeded {
		c.hasLowestOverLimit.Store(true)
	}
	return isExceeded
}

// AdmitSwitch replaces previous by the higher claim, if that fits. isStarting is true for a player that has not filled its buffer.
func (c *Controller) AdmitSwitch(previous, claim Claim, isStarting bool) bool {
	if isStarting {
		priority := c.limits.Load().getSwitchPriority(shortBufferShare)
		priority.countsJoins = true // Their first segments compete with this player's second.
		return c.replaceIfFits(&previous, claim, priority)
	}
	return c.replaceIfFits(&previous, claim, c.limits.Load().getSwitchPriority(switchShare))
}

// AdmitStart replaces the claim of a join by that of its first rendition, if that fits. It fails
// only if the node has found its limit since the join.
func (c *Controller) AdmitStart(previous, claim Claim) bool {
	return c.replaceIfFits(&previous, claim, c.limits.Load().getChangePriority(onTimeShare))
}

// UpdateClaim replaces previous by claim without a check.
func (c *Controller) UpdateClaim(previous, claim Claim) { c.reserved.replaceClaim(&previous, &claim) }

// Release ends the reservation of claim.
func (c *Controller) Release(claim Claim) { c.reserved.replaceClaim(&claim, nil) }

// replaceIfFits takes a nil previous for a new session.
func (c *Controller) replaceIfFits(previous *Claim, claim Claim, priority priority) bool {
	fits := c.countRoom(c.reserved.replaceClaim(previous, &claim), claim.Demand, priority) >= 0
	if !fits {
		c.reserved.replaceClaim(&claim, previous)
	}
	return fits
}

// countRoom returns how many more sessions with demand fit beside reserved. It is negative if a limit is exceeded.
func (c *Controller) countRoom(reserved totals, demand Demand, priority priority) float64 {
	limits, capacity := c.limits.Load(), c.capacity.Load()
	if priority.mayReclaim {
		reserved.watching.ByteRate -= float64(c.reserved.reclaimableUnits.Load()) / unitsPerOne
	}
	room := limits.countRoom(reserved, demand, priority)
	switch {
	case !limits.IsMeasured || reserved.count < minViewerCount:
		return room
	case capacity.isLate:
		room = min(room, -1)
	}
	counted := reserved.watching
	if priority.countsJoins && capacity.hasHandshakeQueue {
		counted = reserved.sumDemand() // They start seconds later, and the capacity is measured lower under their load.
	} else if priority.countsJoins {
		counted = reserved.sumExpectedDemand()
	}
	linkRate, workRate := capacity.linkRate, capacity.workRate
	if priority.measuredShare <= switchShare { // A lower bound of the capacity refuses no viewer who has been admitted.
		linkRate, workRate = min(linkRate, capacity.evidence.getRateLimit()), capacity.joinWorkRate
	}
	return min(room, (priority.measuredShare*linkRate-counted.ByteRate)/max(demand.ByteRate, 1),
		(priority.measuredShare*workRate-counted.computeWork())/max(demand.computeWork(), 1))
}

// HasRoomForParts reports whether a new viewer may have demand, that of a viewer of parts. The end of the capacity
// is kept for viewers of whole segments, who cost half as much CPU, and whose buffers outlast a wait for the link.
func (c *Controller) HasRoomForParts(demand Demand) bool {
	limits, reserved, capacity := c.limits.Load(), c.reserved.load(), c.capacity.Load()
	priority, expected := limits.getJoinPriority(), reserved.sumExpectedDemand()
	// A configured limit may end the joins before they need the rest.
	remainingCount := min(max(limits.countRoom(reserved, demand, priority), 1), MaxHeadroom)
	final := expected.add(Demand{remainingCount * demand.ByteRate, remainingCount * demand.RequestRate})
	hasRoom := capacity.computeUtilization(expected.add(demand)) <= shortBufferShare || capacity.computeUtilization(final) <= priority.measuredShare
	return hasRoom || !limits.IsMeasured || reserved.count < minViewerCount
}

// IsConstrained reports whether more than half of a measured capacity or of the bandwidth limit is reserved.
func (c *Controller) IsConstrained() bool { return c.capacity.Load().isConstrained }

// IsOverbooked reports whether, at the latest Tick, the first renditions of the admitted joins were not all expected to fit.
func (c *Controller) IsOverbooked() bool { return c.capacity.Load().isOverbooked }

// HasOtherEdges reports whether the node's viewers can use another edge.
func (c *Controller) HasOtherEdges() bool { return c.limits.Load().ReserveRatio > 0 }
