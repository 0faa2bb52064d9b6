package admission

import "time"

const (
	// A node that has measured nothing starts minViewerCount sessions at once, and one more for each
	// initialJoinInterval of the round trip, up to maxInitialCount.
	initialJoinInterval = 2 * time.Millisecond
	maxInitialCount     = 24
	// Reservations may take provenShare of the link's proven rate. A join that has just arrived gets
	// initialWaitFactor of that, so that the last step of a surge is small.
	provenShare, initialWaitFactor = 0.8, 0.85
	// A full link shows within a second. The limit rises by waitingGrowth for each further second that a
	// join has waited, because it is then the viewers' own lines that prove little.
	waitingGrowth = 0.2
	// householdTransferShare is the Audience.TransferShare of ordinary lines on an idle link.
	householdTransferShare = 0.08
	// stillPictureShare of the proven rate is the most that viewers can fetch while their burst is too short to prove more.
	stillPictureShare = 0.34
	// probeShareGrowth is added to provenShare in each second in which joins wait, unless the sessions
	// that are starting already probe the link, or transfers are nearly slow enough to show saturation.
	probeShareGrowth, maxProbeTransferShare = 0.1, 0.3
	// Transfers have slowed down when their rate is below slowedRateShare of its best.
	slowedRateShare = 0.75
	// Evidence is recent for evidenceTickCount ticks, which include a burst of 1 s segments.
	evidenceTickCount = 12
	significantGrowth = 1.1
	// unprovenGrowth multiplies an audience without fast viewers whenever it has been observed.
	unprovenGrowth = 4
)

// slowStart paces joins until the link has been saturated, so that reservations do not outrun the evidence.
type slowStart struct {
	// limit is the bytes a second that may be reserved until the next tick. hasDeferredJoin is true if a join has needed more.
	limit           float64
	hasDeferredJoin bool
	probeShare      float64
	// growthPerSecond is waitingGrowth, scaled for a still picture, or 0 at the first sign of a queue.
	growthPerSecond float64
	// extraWaitSeconds postpones that growth. Under a still picture, only the next burst of all viewers shows a full link.
	extraWaitSeconds float64
	// The proven rate last grew by significantGrowth, to grownRate, stagnantTickCount ticks ago.
	grownRate         float64
	stagnantTickCount int
	// hiddenQueueTickCount counts down from the signs of a queue behind a proxy. They add up while the proven rate stagnates.
	hiddenQueueTickCount int
}

// admitJoin reports whether join may add to reservedRate now.
func (s *slowStart) admitJoin(join Join, reservedRate float64) bool {
	initialCount := min(minViewerCount+int(join.RoundTripTime/initialJoinInterval), maxInitialCount)
	waitSeconds := join.WaitTime.Seconds()
	waitFactor := min(initialWaitFactor+waitingGrowth*waitSeconds, 1) + s.growthPerSecond*max(waitSeconds-1-s.extraWaitSeconds, 0)
	fits := reservedRate+join.Demand.ByteRate <= max(waitFactor*s.limit, float64(initialCount)*join.Demand.ByteRate)
	s.hasDeferredJoin = s.hasDeferredJoin || !fits
	return fits
}

// updateLimit allows provenShare of the proven rate, and more for the three kinds of audience that prove less than they reserve.
func (s *slowStart) updateLimit(reservations *reservationList, link *linkEstimator, audience Audience) {
	reservedRate := reservations.sumSessionDemand().ByteRate

	// Viewers who spread their requests evenly prove only what they use, so the limit rises slowly until they queue.
	s.probeShare = min(s.probeShare, max(reservedRate/max(link.provenRate, 1)-provenShare+probeShareGrowth/2, 0))
	isSteady := audience.IsPlaying && reservations.isSettled()
	// Behind a proxy, slower transfers are the only sign of a queue.
	if s.hiddenQueueTickCount--; !audience.isDistant() && audience.TransferShare >= link.usualShare+transferShareNoise &&
		audience.TransferRate < slowedRateShare*link.bestTransferRate {
		s.hiddenQueueTickCount = min(max(s.hiddenQueueTickCount+saturationWeight, evidenceTickCount), int(maxSaturationTime/TickInterval))
	}
	mayHideQueue := s.hiddenQueueTickCount > 0
	if s.hasDeferredJoin && isSteady && !mayHideQueue && audience.TransferShare < maxProbeTransferShare {
		s.probeShare += probeShareGrowth * TickInterval.Seconds()
	}
	s.limit, s.hasDeferredJoin, s.growthPerSecond = link.provenRate*(provenShare+s.probeShare), false, 0

	if s.stagnantTickCount++; link.provenRate >= significantGrowth*s.grownRate || link.isSaturated() {
		s.grownRate, s.stagnantTickCount = link.provenRate, 0
		s.hiddenQueueTickCount = min(s.hiddenQueueTickCount, evidenceTickCount)
	}

	// A still picture cannot prove its declared rate, least of all over slow lines.
	if share := audience.FetchedShare; share > 0 && !link.hasQueuedRecently() {
		s.limit = max(s.limit, stillPictureShare*link.provenRate/share)
		if !mayHideQueue && (audience.isDistant() || s.stagnantTickCount < evidenceTickCount) {
			s.growthPerSecond = waitingGrowth * max(min(audience.TransferShare/householdTransferShare, 1/share), 1)
			// The limit at MaxJoinDelay stays the same, because slow lines need it.
			growthSeconds, remainingShare := MaxJoinDelay.Seconds()-1, min(max(share, stillPictureShare), 1)
			s.extraWaitSeconds, s.growthPerSecond = growthSeconds*(1-remainingShare), s.growthPerSecond/remainingShare
		}
	}

	// Clients that are idle, or slower than playback, prove nothing.
	if audience.FastCount == 0 {
		s.limit = max(s.limit, unprovenGrowth*audience.UnprovenShare*reservedRate/initialWaitFactor)
	}
}
