package admission

// partShare is the fraction of the CPU's capacity for joins that may be reserved when a join gets parts. The
// rest holds about twice as many viewers of whole segments.
const partShare = 0.75

// HasRoomForParts reports whether a new viewer may have demand, that of a viewer of parts.
func (c *Controller) HasRoomForParts(demand Demand) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	priority, reserved := c.getJoinPriority(), c.reservations.sumDemand()
	joinCapacity := priority.measuredShare * c.cpu.getCapacity()
	// A configured limit may end the joins before they need the rest.
	finalDemand := reserved.add(demand, max(meanJoinShare*c.countConfiguredRoom(demand, priority), 1))
	hasRoom := computeWork(reserved.add(demand, 1)) <= partShare*joinCapacity || computeWork(finalDemand) <= joinCapacity
	return hasRoom || !c.limits.IsMeasured || c.reservations.Len() < minViewerCount
}
