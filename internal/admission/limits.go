package admission

import "math"

const (
	// Joins may fill joinShare of the measured capacity, switches switchShare, and viewers from other edges watchingShare, to
	// which an overloaded node also sheds. The rest absorbs errors of measurement, and lets viewers catch up after an interruption.
	joinShare, switchShare, watchingShare = 0.84, 0.85, 0.9

	// minReserveRatio is the least reserve above a configured limit. It holds sessions that return after a pause.
	minReserveRatio = 0.25
)

// Limits are the configured inputs of a Controller.
type Limits struct {
	// MaxViewers and MaxBitsPerSecond limit joins. Zero is no limit.
	MaxViewers       int
	MaxBitsPerSecond int64
	// InterfaceBitsPerSecond is an upper bound of the link's capacity. Zero is unknown.
	InterfaceBitsPerSecond int64
	// IsMeasured makes the measured capacities limit the reservations.
	IsMeasured bool
	// ReserveRatio is the audience that the node must be able to take over from failed edges, as a
	// ratio to its join limit. It is zero if there is no other edge.
	ReserveRatio float64
}

// priority holds the multiples of the configured limits and of the measured capacity that one class of requests may fill.
type priority struct {
	configuredFactor, measuredShare float64
}

func (l *Limits) getJoinPriority() priority {
	return priority{1, min(joinShare, watchingShare/(1+l.ReserveRatio))}
}

// getWatchingPriority doubles a small configured reserve, because some of a failed edge's backups may be down.
func (l *Limits) getWatchingPriority() priority {
	return priority{1 + max(l.ReserveRatio, min(2*l.ReserveRatio, 1), minReserveRatio), watchingShare}
}

// convertBitRate returns a limit in bytes a second. Zero gives infinity.
func convertBitRate(bitsPerSecond int64) float64 {
	if bitsPerSecond == 0 {
		return math.Inf(1)
	}
	return float64(bitsPerSecond) / 8
}
