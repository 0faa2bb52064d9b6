package admission

import (
	"math"
	"sync/atomic"
)

// The first renditions of admitted joins may fill startShare of the budget.
const startShare = (switchShare + watchingShare) / 2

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
	limits atomic.Pointer[Limits]
	latest atomic.Pointer[snapshot]
	// joinDemand is that of the join for which Status.IsFull is computed.
	joinDemand atomic.Pointer[Demand]
	reserved   reservations
	// receipts holds only the responses that have arrived, so the path is at least as fast as its peak rate.
	receipts byteLog
	// hasLowestOverLimit is true from when AdmitLowest exceeds the configured rate until MustStepDown finds it kept.
	hasLowestOverLimit atomic.Bool
	// Only Tick uses estimator.
	estimator estimator
}

// snapshot is the immutable result of a Tick.
type snapshot struct {
	Measurements
	decision                    Decision
	proxy                       proxyMeter
	isOverbooked, isConstrained bool
}

// NewController returns a controller that has measured nothing.
func NewController(limits Limits) *Controller {
	c := &Controller{}
	c.SetLimits(limits)
	budget := Budget{Cores: 1, Costs: initialCosts, LinkRate: math.Inf(1)}
	c.latest.Store(&snapshot{Measurements: Measurements{Budget: budget, JoinBudget: budget}})
	return c
}

// SetLimits replaces the limits. Reservations stay.
func (c *Controller) SetLimits(limits Limits) {
	if previous := c.limits.Swap(&limits); previous == nil || previous.MaxBitsPerSecond != limits.MaxBitsPerSecond {
		c.joinDemand.Store(&Demand{}) // It may exceed the whole new limit.
	}
}

// getMeasurements returns those of the latest Tick with the present limits and load.
func (c *Controller) getMeasurements() Measurements {
	m := c.latest.Load().Measurements
	m.Limits, m.Load, m.JoinDemand = *c.limits.Load(), c.reserved.load(), *c.joinDemand.Load()
	return m
}

// GetStatus returns the Status of the latest Decision, with the room that the present load leaves.
func (c *Controller) GetStatus() Status {
	m, decided := c.getMeasurements(), &c.latest.Load().decision
	status := m.computeStatus(decided.IsLate)
	status.IsSlow, status.LinkBitsPerSecond = decided.IsSlow, decided.LinkBitsPerSecond
	return status
}

// IsLate returns Status.IsLate.
func (c *Controller) IsLate() bool { return c.latest.Load().decision.IsLate }

// GetRetryRate returns how many retries of refused joins a second the CPU can answer beside its sessions.
func (c *Controller) GetRetryRate() float64 {
	budget := &c.latest.Load().Budget
	return max(retryShare*budget.Cores/budget.Costs.Connection, 1)
}

// SetFixedDemand reserves demand for clients that have no session, in place of the previous amount.
func (c *Controller) SetFixedDemand(demand Demand) { c.reserved.fixed.store(demand) }

// AdmitJoin reserves the claim of a new viewer, if it fits.
func (c *Controller) AdmitJoin(claim Claim) bool {
	m := c.getMeasurements()
	fits := c.replaceIfFits(nil, claim, m.getJoinPriority())
	// The refusal of a claim that is large beside the reservations describes its stream, and not the node.
	if fits || minViewerCount*claim.Demand.ByteRate <= m.Load.sumDemand().ByteRate {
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
	m := c.getMeasurements()
	limits := &m.Limits
	exceedsBudget := !wasMoved && m.Budget.computeUtilization(claim.Demand.multiply(float64(m.Load.Count+1))) > switchShare
	if limits.IsMeasured && exceedsBudget || !limits.IsMeasured && limits.MaxBitsPerSecond == 0 {
		return false
	}
	reserved := c.reserved.replaceClaim(nil, &claim)
	if limits.countRoom(reserved, claim.Demand, limits.getWatchingPriority()) >= 0 {
		return true
	}
	reserved.Watching.ByteRate -= float64(c.reserved.excessUnits.Load()) / unitsPerOne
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
	m := c.getMeasurements()
	if isStarting {
		priority := m.getSwitchPriority(shortBufferShare)
		priority.countsJoins = true // Their first segments compete with this player's second.
		return c.replaceIfFits(&previous, claim, priority)
	}
	return c.replaceIfFits(&previous, claim, m.getSwitchPriority(switchShare))
}

// AdmitStart replaces the claim of a join by that of its first rendition, if that fits. It fails
// only if the node has found its limit since the join.
func (c *Controller) AdmitStart(previous, claim Claim) bool {
	return c.replaceIfFits(&previous, claim, c.limits.Load().getChangePriority(startShare))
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

func (c *Controller) countRoom(reserved Load, demand Demand, priority priority) float64 {
	m := c.getMeasurements()
	return m.countRoom(reserved, demand, priority, c.IsLate())
}

// HasRoomForSmallerJoin reports whether the node is full for the demand of its latest join, but not for every demand.
func (c *Controller) HasRoomForSmallerJoin() bool {
	m := c.getMeasurements()
	return c.GetStatus().IsFull && c.countRoom(m.Load, Demand{}, m.getJoinPriority()) >= 1
}

// HasRoomForSwitch reports whether a switch that adds increase to a session's demand would fit.
func (c *Controller) HasRoomForSwitch(increase Demand) bool {
	m := c.getMeasurements()
	reserved := m.Load
	reserved.Watching = reserved.Watching.add(increase)
	return c.countRoom(reserved, increase, m.getSwitchPriority(switchShare)) >= 0
}

// IsReserveExceeded reports whether the sessions need more than arriving viewers may fill, so that those with a
// Claim.ReclaimableRate must step down.
func (c *Controller) IsReserveExceeded() bool {
	priority := c.limits.Load().getWatchingPriority()
	priority.countFactor, priority.mayReclaim = math.Inf(1), false
	return c.countRoom(c.reserved.load(), Demand{}, priority) < 0
}

// HasRoomForParts reports whether a new viewer may have demand, that of a viewer of parts. The end of the capacity
// is kept for viewers of whole segments, who cost half as much CPU, and whose buffers outlast a wait for the link.
func (c *Controller) HasRoomForParts(demand Demand) bool {
	m := c.getMeasurements()
	priority, expected := m.getJoinPriority(), m.Load.sumExpectedDemand()
	// A configured limit may end the joins before they need the rest.
	final := expected.add(demand.multiply(min(max(m.Limits.countRoom(m.Load, demand, priority), 1), MaxHeadroom)))
	hasRoom := m.Budget.computeUtilization(expected.add(demand)) <= shortBufferShare || m.Budget.computeUtilization(final) <= priority.measuredShare
	return hasRoom || !m.Limits.IsMeasured || m.Load.Count < minViewerCount
}

// IsConstrained reports whether more than half of a measured capacity or of the bandwidth limit is reserved.
func (c *Controller) IsConstrained() bool { return c.latest.Load().isConstrained }

// IsOverbooked reports whether, at the latest Tick, the first renditions of the admitted joins were not all expected to fit.
func (c *Controller) IsOverbooked() bool { return c.latest.Load().isOverbooked }

// HasOtherEdges reports whether the node's viewers can use another edge.
func (c *Controller) HasOtherEdges() bool { return c.limits.Load().ReserveRatio > 0 }
