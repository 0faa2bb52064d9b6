package admission

// HasRoomForSmallerJoin reports whether the node is full for the demand of its latest join, but not for every demand.
func (c *Controller) HasRoomForSmallerJoin() bool {
	return c.GetStatus().IsFull && c.countRoom(c.reserved.load(), Demand{}, c.limits.Load().getJoinPriority()) >= 1
}
