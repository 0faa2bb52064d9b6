package admission

// SetFixedDemand reserves demand for clients that have no session, in place of the previous amount.
func (c *Controller) SetFixedDemand(demand Demand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reservations.fixedDemand = demand
}
