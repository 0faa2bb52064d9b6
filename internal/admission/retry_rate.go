package admission

const (
	// joinCostBytes is the number of bytes whose sending costs as much CPU as a TLS handshake and a refusal.
	joinCostBytes = 1 << 20
	// Retries may take spareRetryShare of the CPU that no session has reserved, and at least minRetryShare of all.
	spareRetryShare, minRetryShare = 1.0 / 6, 0.05
	unmeasuredRetryRate            = 30
)

// GetRetryRate returns how many retries of refused joins a second the CPU can answer beside its sessions.
func (c *Controller) GetRetryRate() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.cpu.isMeasured() {
		return unmeasuredRetryRate
	}
	capacity := c.cpu.getCapacity()
	return max(spareRetryShare*(capacity-computeWork(c.reservations.sumDemand())), minRetryShare*capacity, joinCostBytes) / joinCostBytes
}
