package admission

import (
	"math"
	"time"
)

const (
	// minReserveRatio is the least reserve above a configured limit. It holds sessions that return after a pause.
	minReserveRatio = 0.25
	// reconnectionTime is the buffer within which the viewers of a failed edge must have made their handshakes.
	reconnectionTime = 3 * time.Second
	// Sessions may fill sessionShare of Limits.MaxSessions. The rest is for connections without one.
	sessionShare = 0.97
	// A handshake that has waited handshakeQueueDelay shows that clients connect faster than the CPU can answer.
	handshakeQueueDelay = 250 * time.Millisecond
)

// Limits are the configured inputs of a Controller.
type Limits struct {
	// MaxViewers and MaxBitsPerSecond limit joins. Zero is no limit.
	MaxViewers       int
	MaxBitsPerSecond int64
	// InterfaceBitsPerSecond is the speed that the network adapters report. Zero is unknown.
	InterfaceBitsPerSecond int64
	// CPUQuota is the cores that the process's control group allows. MaxSessions is what its open files and its memory allow. Zero is no limit.
	CPUQuota    float64
	MaxSessions int
	// IsMeasured makes the measured capacities limit the reservations.
	IsMeasured bool
	// ReserveRatio is the audience that the node must be able to take over from failed edges, as a
	// ratio to its join limit. It is zero if there is no other edge.
	ReserveRatio float64
}

// priority holds the multiples of MaxViewers, MaxBitsPerSecond and the measured capacity that one class of requests may fill.
type priority struct {
	countFactor, rateFactor, measuredShare float64
	// countsJoins is false if the class may take the measured capacity of joins that have requested nothing,
	// so that a flood of joins displaces nobody who is watching.
	countsJoins bool
	// mayReclaim is true if the class may take Claim.ReclaimableRate.
	mayReclaim bool
}

func (m *Measurements) getJoinPriority() priority {
	return priority{1, 1, m.excludeReserve(joinShare), true, false}
}

// excludeReserve lowers measuredShare, if necessary, so that the viewers of a failed edge fit above it, and so that the CPU can
// also make their handshakes within reconnectionTime, during which half of them play on average.
func (m *Measurements) excludeReserve(measuredShare float64) float64 {
	ratio, demand, budget := m.Limits.ReserveRatio, m.computeMeanDemand(), &m.Budget
	if ratio == 0 || demand.ByteRate == 0 {
		return min(measuredShare, watchingShare/(1+ratio))
	}
	viewerCores := budget.Costs.computeCores(demand)
	cpuShare := viewerCores / budget.Cores / budget.computeUtilization(demand) // It is below 1 if the link is the limit.
	handshakeRatio := budget.Costs.Connection / reconnectionTime.Seconds() / viewerCores
	return min(measuredShare, watchingShare/(1+ratio), 1/(cpuShare*(1+ratio/2+ratio*handshakeRatio)))
}

// computeReserveFactor returns the multiple of its own audience for which the node keeps room under a configured limit.
// It doubles a small reserve, because some of a failed edge's backups may be down.
func (l *Limits) computeReserveFactor() float64 {
	return 1 + max(l.ReserveRatio, min(2*l.ReserveRatio, 1))
}

func (l *Limits) getWatchingPriority() priority {
	factor := max(l.computeReserveFactor(), 1+minReserveRatio)
	return priority{factor, factor, watchingShare, false, true}
}

// getChangePriority is for the change of a claim, which adds no viewer.
func (l *Limits) getChangePriority(measuredShare float64) priority {
	return priority{math.Inf(1), l.getWatchingPriority().rateFactor, measuredShare, false, false}
}

// getSwitchPriority is for a switch to a higher rendition, which must leave the reserve free.
func (m *Measurements) getSwitchPriority(measuredShare float64) priority {
	priority := m.Limits.getChangePriority(m.excludeReserve(measuredShare))
	priority.rateFactor /= m.Limits.computeReserveFactor()
	return priority
}

// countRoom returns how many more sessions with demand fit beside reserved. It is negative if a limit is exceeded.
func (m *Measurements) countRoom(reserved Load, demand Demand, priority priority, isLate bool) float64 {
	if priority.mayReclaim {
		reserved.Watching.ByteRate -= reserved.ReclaimableRate
	}
	room := m.Limits.countRoom(reserved, demand, priority)
	if !m.Limits.IsMeasured || reserved.Count < minViewerCount {
		return room
	} else if isLate {
		room = min(room, -1)
	}
	if maxCount := sessionShare * float64(m.Limits.MaxSessions); maxCount > 0 && !math.IsInf(priority.countFactor, 1) {
		if priority.countsJoins {
			maxCount /= 1 + m.Limits.ReserveRatio
		}
		room = min(room, maxCount-float64(reserved.Count))
	}
	counted, budget := reserved.Watching, &m.Budget
	if priority.countsJoins && m.HandshakeDelay > handshakeQueueDelay {
		counted = reserved.sumDemand() // They start seconds later, and the costs are measured higher under their load.
	} else if priority.countsJoins {
		counted = reserved.sumExpectedDemand()
	}
	if priority.measuredShare <= switchShare { // A lower bound of the budget refuses no viewer who has been admitted.
		budget = &m.JoinBudget
	}
	return min(room, budget.countFitting(priority.measuredShare, counted, budget.Costs.computeCores(demand), demand.ByteRate))
}

// countRoom returns how many more sessions with demand the configured limits allow beside reserved.
func (l *Limits) countRoom(reserved Load, demand Demand, priority priority) float64 {
	room := (convertBitRate(l.MaxBitsPerSecond)*priority.rateFactor - reserved.sumDemand().ByteRate) / max(demand.ByteRate, 1)
	if l.MaxViewers > 0 {
		room = min(room, math.Ceil(float64(l.MaxViewers)*priority.countFactor)-float64(reserved.Count))
	}
	return room
}

// convertBitRate returns a limit in bytes a second. Zero gives infinity.
func convertBitRate(bitsPerSecond int64) float64 {
	if bitsPerSecond == 0 {
		return math.Inf(1)
	}
	return float64(bitsPerSecond) / 8
}
