package admission

import "math"

// Status is a snapshot of a controller.
type Status struct {
	Viewers int `json:"viewers"`
	// Headroom is the number of further joins that are expected to fit, at most MaxHeadroom.
	Headroom int `json:"headroom"`
	// JoinRoom is like Headroom, but negative while the reserve is in use. SessionRoom is the number of
	// further sessions from other edges that are expected to fit.
	JoinRoom    int `json:"-"`
	SessionRoom int `json:"-"`
	// IsFull is true if joins are refused without delay.
	IsFull bool `json:"full"`
	// Utilization is the reserved share of the CPU's or the link's capacity, whichever is greater.
	Utilization         float64 `json:"utilization"`
	DemandBitsPerSecond int64   `json:"demand_bits_per_second"`
	// HasHandshakeQueue is true while clients connect faster than the CPU can answer.
	HasHandshakeQueue bool `json:"-"`
	// LinkBitsPerSecond is the link's measured capacity, or 0 if the link has not been saturated.
	LinkBitsPerSecond int64 `json:"-"`
}

// GetStatus returns the present state.
func (c *Controller) GetStatus() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	priority, reserved := c.getJoinPriority(), c.reservations.sumDemand()
	meanDemand := c.joinDemand
	if viewerCount := c.reservations.Len(); viewerCount >= minViewerCount {
		meanDemand = Demand{}.add(reserved, 1/float64(viewerCount))
	}
	roundRoom := func(room float64) int { return int(math.Floor(min(room, MaxHeadroom))) }
	status := Status{
		Viewers:             c.reservations.Len(),
		JoinRoom:            roundRoom(c.countRoom(meanDemand, priority)),
		SessionRoom:         max(roundRoom(c.countRoom(meanDemand, c.limits.getWatchingPriority())), 0),
		IsFull:              c.countConfiguredRoom(c.joinDemand, priority) < 1 || c.fullTime >= minFullTime || c.isRecovering(),
		HasHandshakeQueue:   c.surge.queueTime > 0,
		Utilization:         c.computeUtilization(reserved),
		DemandBitsPerSecond: int64(math.Round(8 * reserved.ByteRate)),
	}
	if c.link.isSaturated() {
		status.LinkBitsPerSecond = int64(8 * c.link.provenRate)
	}
	if status.IsFull {
		status.JoinRoom = min(status.JoinRoom, 0)
	} else {
		status.JoinRoom = max(status.JoinRoom, 1) // The lack of room has not lasted long enough to be certain.
		status.Headroom = status.JoinRoom
	}
	return status
}
