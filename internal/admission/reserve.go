package admission

import "math"

// measuredReserveRatio multiplies a measured reserve. The excess fits in the slack above it, and covers the error of the
// measurement. A configured limit has no slack.
const measuredReserveRatio = 1.25

// Resources is an amount of each resource that limits a node: its viewer count, its link's bytes a second, and its CPU's work a second.
type Resources struct{ ViewerCount, ByteRate, WorkRate float64 }

// CountFitting returns how many times demand fits in r. It may be infinite.
func (r Resources) CountFitting(demand Resources) float64 {
	return min(r.ViewerCount/max(demand.ViewerCount, 1), r.ByteRate/max(demand.ByteRate, 1), r.WorkRate/max(demand.WorkRate, 1))
}

// GetReserve returns what viewers from other edges may use beyond the join limit. A resource without a known limit is infinite.
func (c *Controller) GetReserve() Resources {
	m := c.getMeasurements()
	limits, demand, linkRate, workRate := &m.Limits, m.computeMeanDemand(), math.Inf(1), math.Inf(1)
	if limits.IsMeasured && m.Load.Count >= minViewerCount && demand.computeWork() > 0 {
		linkRate, workRate = m.Budget.LinkRate, m.Budget.Cores*demand.computeWork()/m.Budget.Costs.computeCores(demand)
	}
	join, watching := m.getJoinPriority(), limits.getWatchingPriority()
	reserve := Resources{math.Inf(1), math.Inf(1), measuredReserveRatio * (watching.measuredShare - join.measuredShare) * workRate}
	if limits.MaxViewers > 0 {
		reserve.ViewerCount = math.Ceil(float64(limits.MaxViewers) * (watching.countFactor - join.countFactor))
	}
	configuredRate := convertBitRate(limits.MaxBitsPerSecond)
	if joinLimit := min(join.rateFactor*configuredRate, join.measuredShare*linkRate); !math.IsInf(joinLimit, 1) {
		reserve.ByteRate = min(watching.rateFactor*configuredRate-joinLimit, measuredReserveRatio*(watching.measuredShare*linkRate-joinLimit))
	}
	return reserve
}

// GetViewerDemand returns the Resources of one viewer, by which Status counts its room.
func (c *Controller) GetViewerDemand() Resources {
	m := c.getMeasurements()
	demand := m.computeMeanDemand()
	return Resources{1, demand.ByteRate, demand.computeWork()}
}
