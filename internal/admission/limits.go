package admission

import "math"

const (
	// Joins may fill joinShare of the measured capacity, and viewers from other edges watchingShare. Switches may fill
	// switchShare, to which step-downs also reduce the load. The rest is slack: a shared CPU's speed varies by a fifth
	// within seconds, and viewers must catch up after an interruption. What needs more slack still, because the
	// player's buffer is short, may fill shortBufferShare: a join for parts, and a switch during the startup.
	shortBufferShare, joinShare, switchShare, watchingShare = 0.68, 0.73, 0.8, 0.9

	// minReserveRatio is the least reserve above a configured limit. It holds sessions that return after a pause.
	minReserveRatio = 0.25
)

// Limits are the configured inputs of a Controller.
type Limits struct {
	// MaxViewers and MaxBitsPerSecond limit joins. Zero is no limit.
	MaxViewers       int
	MaxBitsPerSecond int64
	// InterfaceBitsPerSecond is the speed that the network adapters report. Zero is unknown.
	InterfaceBitsPerSecond int64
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

func (l *Limits) getJoinPriority() priority {
	return priority{1, 1, l.excludeReserve(joinShare), true, false}
}

// excludeReserve lowers measuredShare, if necessary, so that the viewers of a failed edge fit above it.
func (l *Limits) excludeReserve(measuredShare float64) float64 {
	return min(measuredShare, watchingShare/(1+l.ReserveRatio))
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
func (l *Limits) getSwitchPriority(measuredShare float64) priority {
	priority := l.getChangePriority(l.excludeReserve(measuredShare))
	priority.rateFactor /= l.computeReserveFactor()
	return priority
}

// countRoom returns how many more sessions with demand the configured limits allow beside reserved.
func (l *Limits) countRoom(reserved totals, demand Demand, priority priority) float64 {
	room := (convertBitRate(l.MaxBitsPerSecond)*priority.rateFactor - reserved.sumDemand().ByteRate) / max(demand.ByteRate, 1)
	if l.MaxViewers > 0 {
		room = min(room, math.Ceil(float64(l.MaxViewers)*priority.countFactor)-float64(reserved.count))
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
