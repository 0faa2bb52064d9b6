package admission

// partShare is the fraction of the CPU's capacity for joins that may be reserved when a join gets parts. The
// rest holds about twice as many viewers of whole segments.
const partShare = 0.75

// HasRoomForParts reports whether a new viewer may have demand, that of a viewer of parts.
func (c *Controller) HasRoomForParts(demand Demand) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.limits.IsMeasured || c.reservations.Len() < minViewerCount ||
		computeWork(c.reservations.sumDemand().add(demand, 1)) <= partShare*c.limits.getJoinPriority().measuredShare*c.cpu.getCapacity()
}
