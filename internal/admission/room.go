package admission

import "math"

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

// IsReserveExceeded reports whether the sessions need more than arriving viewers may fill, so that those with a Claim.ReclaimableRate must step down.
func (c *Controller) IsReserveExceeded() bool {
	priority := c.limits.Load().getWatchingPriority()
	priority.countFactor, priority.mayReclaim = math.Inf(1), false
	return c.countRoom(c.reserved.load(), Demand{}, priority) < 0
}
