package admission

import "time"

// MinPauseDuration is the time between two ticks from which the process counts as having been paused.
const MinPauseDuration = 4 * TickInterval

// NearbyRoundTripTime separates peers on the node's own network from others. See Audience.NearbyShare.
const NearbyRoundTripTime = time.Millisecond

// Usage holds the transport's measurements.
type Usage struct {
	// These fields are totals since the start. RequestCount covers only the requests of sessions.
	BytesSent, BytesAcknowledged, RequestCount int64
	// BusyTime grows by one second per second when every worker is busy. SessionlessTime is its part for
	// clients that have not been admitted, which the transport serves last.
	BusyTime, SessionlessTime time.Duration

	// HandshakeDelay is the present wait of the oldest queued TLS handshake.
	HandshakeDelay time.Duration
}

func (u Usage) subtractTotals(earlier Usage) Usage {
	return Usage{
		BytesSent: u.BytesSent - earlier.BytesSent, BytesAcknowledged: u.BytesAcknowledged - earlier.BytesAcknowledged,
		RequestCount: u.RequestCount - earlier.RequestCount,
		BusyTime:     u.BusyTime - earlier.BusyTime, SessionlessTime: u.SessionlessTime - earlier.SessionlessTime,
	}
}

// isCPUBound reports whether sessions kept the workers busy during elapsed, for an increase of the totals.
func (u Usage) isCPUBound(elapsed time.Duration) bool {
	return u.BusyTime-u.SessionlessTime > elapsed*85/100
}

// Audience describes a sample of the sessions at one tick.
type Audience struct {
	// ResumedAt is the first tick after the latest pause of the process, or zero.
	ResumedAt time.Time
	// BufferShare is the mean of the players' buffers, as a share of the three segments that they hold back.
	BufferShare float64
	// LaterPartShare is the fraction of each second's demand that is in parts after the first, and so in later bursts.
	LaterPartShare float64
	// HasRequestedSegments is true if any session has requested a segment recently, and IsPlaying if most have.
	HasRequestedSegments, IsPlaying bool
	// NearbyShare is the share of the demand of peers on the node's own network. Such a peer may be a
	// proxy that acknowledges what it has not delivered, so only its later requests prove a transfer.
	NearbyShare float64
	// FetchedShare is the ratio of the fetched to the reserved bytes, among the sessions that have
	// received a segment or have fallen silent. UnprovenShare is the share of all demand of those among
	// them that have never been fast.
	FetchedShare, UnprovenShare float64
	// FastCount and FastRate are the number and the demand of the sessions that have once received a
	// segment in half of its duration. Of that demand, DownloadingRate has a response in progress,
	// SlowRate now takes longer than half, and LateRate is falling behind playback.
	FastCount                                     int
	FastRate, DownloadingRate, SlowRate, LateRate float64
	// TransferShare is the mean share of real time that their transfers would take at the reserved
	// rates, without the round trips.
	TransferShare float64
	// TransferRate is the mean bytes a second of the recently completed transfers.
	TransferRate float64
}

func (a *Audience) isDistant() bool { return a.NearbyShare < 0.5 }

// ConfirmTransfer records that a nearby peer has proven the receipt of byteCount bytes that it requested at requestedAt.
func (c *Controller) ConfirmTransfer(byteCount int, requestedAt, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.link.meter.addBytes(float64(byteCount), requestedAt, now)
}

// AddQueueingDelay records by how much a peer's round-trip time exceeded minRoundTripTime at the end of a transfer.
func (c *Controller) AddQueueingDelay(delay, minRoundTripTime time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.link.addDelay(delay, minRoundTripTime, c.tickedAt)
}

// Tick updates the capacities, and sheds the newest sessions if the node has lost capacity that it
// had reserved. It returns the bytes a second at which the transport should start responses, or 0 for no limit.
func (c *Controller) Tick(now time.Time, usage Usage, audience Audience) (sendRate int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	increase, previousTick := usage.subtractTotals(c.usage), c.tickedAt
	c.usage, c.tickedAt, c.deferredDemand = usage, now, Demand{}
	if previousTick.IsZero() {
		return 0
	}
	if c.resumedAt = audience.ResumedAt; c.resumedAt.Equal(now) {
		c.overload, c.link.busyStreak = overloadDetector{}, 0
	}
	hasResumed := now.Sub(c.resumedAt) >= resumptionTime
	if c.link.hasQueuedRecently() {
		audience.NearbyShare = 0 // TCP sees the bottleneck, so no proxy hides it.
	}
	isSettled := c.reservations.isSettled()
	if c.reservations.Len() == 0 || isSettled && !c.wasSettled { // A connection's first bytes cost twice the CPU.
		c.cpu.reduceWeight()
	}
	c.wasSettled = isSettled
	// The first ticks after a pause include what peers acknowledged during it.
	if audience.HasRequestedSegments && now.Sub(c.resumedAt) >= MinPauseDuration {
		c.isAudienceDistant = audience.isDistant()
		if hasResumed && audience.IsPlaying { // The requests during an encoder outage tell nothing about the cost of bytes.
			c.cpu.addSample(increase, audience, now.Sub(previousTick))
		}
		c.link.addSample(increase, c.reservations.sumDemand().ByteRate, audience, previousTick, now)
	}
	if hasResumed {
		c.shedLostCapacity(audience, now)
	}

	reserved := c.reservations.sumDemand()
	c.link.updateSaturation(reserved.ByteRate, audience, c.cpu.wasBoundRecently() && c.isAudienceDistant)
	c.slowStart.updateLimit(&c.reservations, &c.link, audience)
	c.surge.addSample(increase.SessionlessTime, usage.HandshakeDelay, now.Sub(previousTick))
	if c.fullTime += TickInterval; c.countMeasuredRoom(reserved, c.joinDemand, c.getJoinPriority().measuredShare) >= meanJoinShare || !isSettled {
		c.fullTime = 0
	}
	c.isConstrained.Store(c.countMeasuredRoom(reserved, Demand{}, 0.5) < 0 || reserved.ByteRate > convertBitRate(c.limits.MaxBitsPerSecond)/2)
	return int64(c.computeSendRate(audience))
}

// computeSendRate returns the bytes a second at which responses should start, or 0 for no limit.
func (c *Controller) computeSendRate(audience Audience) float64 {
	link := &c.link
	if !c.limits.IsMeasured || !link.hasQueuedRecently() {
		return 0
	}
	if !link.isSaturated() && !link.hasHadLongQueue && link.sharedDelay == 0 {
		return 0
	}
	rate := link.computeSendRate(link.getPacedCapacity())
	// A viewer with one segment of buffer cannot wait for a gradual drain. The queue of nearby peers drains within a tick.
	if link.hasLongQueue() && !c.reservations.isSettled() && link.nearbyDelay == 0 {
		rate = min(rate, drainGain*link.provenRate)
	}
	// Only a long queue justifies sending less than the viewers play. Even then, a lower bound lets the
	// measurement recover quickly from a link that delivered nothing.
	minRate := c.reservations.sumDemand().ByteRate * audience.FetchedShare / watchingShare
	if link.hasLongQueue() {
		minRate *= drainGain
	}
	return max(rate, minRate)
}
