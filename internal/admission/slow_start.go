package admission

import "time"

const (
	// A node that has measured nothing starts minViewerCount sessions at once, and one more for each
	// initialJoinInterval of the round trip, up to maxInitialCount.
	initialJoinInterval = 2 * time.Millisecond
	maxInitialCount     = 24
	// Reservations may always take provenShare of the link's proven rate.
	provenShare = 0.8
	// The limit rises by waitingGrowth for each second after the first that a distant join has waited.
	// A full link would have shown its queue by then, so it is the viewers' lines that prove little.
	waitingGrowth = 0.15
	// stillPictureShare of the proven rate is what a burst of small segments must leave unused to prove more.
	stillPictureShare = 0.34
	// evidenceTickCount ticks include a burst of 1 s segments, and so the effect of every earlier join.
	evidenceTickCount = 12
	maxExtrapolation  = 3
	// probeShareGrowth is added to provenShare in each second in which joins wait, unless the sessions
	// that are starting already probe the link, or transfers are nearly slow enough to show saturation.
	probeShareGrowth                             = 0.1
	maxProbeStartingShare, maxProbeTransferShare = 0.25, 0.35
	// unprovenGrowth multiplies an audience without fast viewers whenever it has been observed.
	unprovenGrowth = 4
)

// slowStart paces joins until the link has been saturated, so that reservations do not outrun the evidence.
type slowStart struct {
	// limit is the bytes a second that may be reserved until the next tick. hasDeferredJoin is true if a join has needed more.
	limit           float64
	hasDeferredJoin bool
	probeShare      float64
	// growthPerSecond is waitingGrowth, scaled for a still picture, or 0 after a queue.
	growthPerSecond float64
	// reservedRates holds the reservations at the latest ticks, the oldest first.
	reservedRates [evidenceTickCount]float64
}

// admitJoin reports whether join may add to reservedRate now.
func (s *slowStart) admitJoin(join Join, reservedRate float64) bool {
	initialCount := min(minViewerCount+int(join.RoundTripTime/initialJoinInterval), maxInitialCount)
	limit := s.limit
	if join.RoundTripTime >= NearbyRoundTripTime {
		limit *= 1 + s.growthPerSecond*max(join.WaitTime.Seconds()-1, 0)
	}
	fits := reservedRate+join.Demand.ByteRate <= max(limit, float64(initialCount)*join.Demand.ByteRate)
	s.hasDeferredJoin = s.hasDeferredJoin || !fits
	return fits
}

// updateLimit allows provenShare of the proven rate, and more for the three kinds of audience that prove less than they reserve.
func (s *slowStart) updateLimit(reservations *reservationList, link *linkEstimator, audience Audience) {
	reservedRate, provenRate := reservations.sumDemand().ByteRate, link.provenRate
	observedRate := min(s.reservedRates[0], reservedRate)
	copy(s.reservedRates[:], s.reservedRates[1:])
	s.reservedRates[evidenceTickCount-1] = reservedRate

	// Viewers who spread their requests evenly prove only what they use, so the limit rises slowly until they queue.
	s.probeShare = min(s.probeShare, max(reservedRate/max(provenRate, 1)-provenShare+probeShareGrowth/2, 0))
	isSteady := audience.IsPlaying && reservations.totals[PhaseStarting].ByteRate < maxProbeStartingShare*reservedRate
	if s.hasDeferredJoin && isSteady && audience.TransferShare < maxProbeTransferShare {
		s.probeShare += probeShareGrowth * TickInterval.Seconds()
	}
	s.limit, s.hasDeferredJoin = provenRate*(provenShare+s.probeShare), false

	// A still picture cannot prove its declared rate, but the time of its bursts shows how many more fit.
	if s.growthPerSecond = 0; audience.FetchedShare > 0 && !link.hasQueuedRecently() {
		s.growthPerSecond = waitingGrowth * min(1/audience.FetchedShare, maxExtrapolation)
		fullRate := provenRate / audience.FetchedShare
		growth := min(saturatedTransferShare/(max(audience.TransferShare-link.usualShare, 0)+transferShareNoise), maxExtrapolation)
		s.limit = max(s.limit, stillPictureShare*fullRate, min(growth*observedRate, provenShare*fullRate))
	}
	// Clients that are idle, or slower than playback, prove nothing.
	if audience.FastCount == 0 {
		s.limit = max(s.limit, unprovenGrowth*audience.UnprovenShare*reservedRate)
	}
}
