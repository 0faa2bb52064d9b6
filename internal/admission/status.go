package admission

import "math"

const (
	// MaxHeadroom is the headroom of a node that knows of no limit.
	MaxHeadroom = 100_000

	// Up to busyShare of its capacity, a node stays within its join limit if it loses half of its CPU.
	busyShare = joinShare / 2

	// joinCostBytes is the number of bytes whose sending costs as much CPU as a TLS handshake and a refusal.
	joinCostBytes = 1 << 20
	// Retries may take retryShare of the CPU, or come at unmeasuredRetryRate.
	retryShare          = 0.05
	unmeasuredRetryRate = 30
)

// Status is a snapshot of a controller.
type Status struct {
	Viewers int `json:"viewers"`
	// Headroom is the number of further joins that are expected to fit, at most MaxHeadroom.
	Headroom int `json:"headroom"`
	// JoinRoom is like Headroom, but negative while the reserve is in use. SessionRoom is the number of
	// further sessions from other edges that are expected to fit.
	JoinRoom    int `json:"-"`
	SessionRoom int `json:"-"`
	// BusyRange is the number of sessions that fit between busyShare of the measured capacity and the join limit.
	BusyRange int `json:"-"`
	// IsFull is true if joins are refused.
	IsFull bool `json:"full"`
	// IsLate is true while the node cannot keep up with its sessions. It then has no room of either kind.
	IsLate bool `json:"late"`
	// IsSlow is true from the first sign of lateness until slowRetention after its end.
	IsSlow bool `json:"-"`
	// Utilization is the reserved share of the CPU's or the link's capacity, whichever is greater.
	Utilization         float64 `json:"utilization"`
	DemandBitsPerSecond int64   `json:"demand_bits_per_second"`
	// HasHandshakeQueue is true while clients connect faster than the CPU can answer.
	HasHandshakeQueue bool `json:"-"`
	// LinkBitsPerSecond is the link's measured capacity, or 0 if the link has not been saturated.
	LinkBitsPerSecond int64 `json:"-"`
}

// GetStatus returns the present state. It takes no lock.
func (c *Controller) GetStatus() Status {
	limits, capacity, reserved, joinDemand := c.limits.Load(), c.capacity.Load(), c.reserved.load(), *c.joinDemand.Load()
	demand, meanDemand := reserved.sumDemand(), c.computeMeanDemand(reserved)
	countRoom := func(demand Demand, priority priority) int {
		return int(math.Floor(min(c.countRoom(reserved, demand, priority), MaxHeadroom)))
	}
	status := Status{
		Viewers:             reserved.count,
		JoinRoom:            countRoom(meanDemand, limits.getJoinPriority()),
		SessionRoom:         max(countRoom(meanDemand, limits.getWatchingPriority()), 0),
		IsFull:              countRoom(joinDemand, limits.getJoinPriority()) < 1,
		IsLate:              capacity.isLate,
		IsSlow:              capacity.isSlow,
		HasHandshakeQueue:   capacity.hasHandshakeQueue,
		Utilization:         capacity.computeUtilization(demand),
		DemandBitsPerSecond: int64(math.Round(8 * demand.ByteRate)),
	}
	status.BusyRange = max(status.JoinRoom-countRoom(meanDemand, priority{1, 1, busyShare, true, false}), 0)
	if capacity.isLinkMeasured {
		status.LinkBitsPerSecond = int64(8 * capacity.linkRate)
	}
	if status.IsFull {
		status.JoinRoom = min(status.JoinRoom, 0)
	} else {
		status.JoinRoom = max(status.JoinRoom, 1)
		status.Headroom = status.JoinRoom
	}
	return status
}

// GetRetryRate returns how many retries of refused joins a second the CPU can answer beside its sessions.
func (c *Controller) GetRetryRate() float64 {
	capacity := c.capacity.Load()
	if math.IsInf(capacity.workRate, 1) || c.reserved.count.Load() < minViewerCount {
		return unmeasuredRetryRate
	}
	return max(retryShare*capacity.workRate/joinCostBytes, 1)
}
