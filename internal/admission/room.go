package admission

// HasRoomForSmallerJoin reports whether the node is full for the demand of its latest join, but not for every demand.
func (c *Controller) HasRoomForSmallerJoin() bool {
	return c.GetStatus().IsFull && c.countRoom(c.reserved.load(), Demand{}, c.limits.Load().getJoinPriority()) >= 1
}

// HasRoomForSwitch reports whether a switch that adds increase to a session's demand would fit.
func (c *Controller) HasRoomForSwitch(increase Demand) bool {
	reserved := c.reserved.load()
	reserved.watching = reserved.watching.add(increase)
	return c.countRoom(reserved, increase, c.limits.Load().getSwitchPriority(switchShare)) >= 0
}
