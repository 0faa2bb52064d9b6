package admission

import (
	"math"
	"time"
)

const (
	// acknowledgementJitter is the error of the time at which Usage.BytesAcknowledged is sampled.
	acknowledgementJitter = 10 * time.Millisecond
	// The link is saturated when the transfers of viewers who were fast take saturatedTransferShare of
	// real time, and clearly is not below unsaturatedTransferShare.
	saturatedTransferShare, unsaturatedTransferShare = 0.45, 0.2
	// Evidence of saturation outweighs contrary evidence of saturationWeight times its duration, up to maxSaturationTime.
	saturationWeight  = 8
	maxSaturationTime = 10 * time.Minute

	// Until the link has been saturated, reservations may take provenShare of its proven rate, or the
	// bytes that viewers really fetch actualShare of it. A still picture cannot prove its declared rate.
	provenShare, actualShare = 0.8, 0.38
	// probeShareGrowth is added to provenShare in each second in which joins wait and transfers stay
	// fast. An audience that spreads its requests evenly proves no more than it uses.
	probeShareGrowth = 0.1
	// An audience without fast viewers proves nothing. It grows by this factor whenever it has been observed.
	unprovenGrowth = 4
	// A node that has measured nothing starts minViewerCount sessions at once, and one more for each
	// initialJoinInterval of the round trip, up to maxInitialCount.
	initialJoinInterval = 2 * time.Millisecond
	maxInitialCount     = 24

	// sendWindowTime of the link's capacity is the target for the bytes that the sockets hold.
	sendWindowTime = 200 * time.Millisecond
)

// linkEstimator measures the path that all viewers share.
type linkEstimator struct {
	meter throughputMeter
	// provenRate is a lower bound of the capacity, in bytes a second. It is the capacity while saturationTime is positive.
	provenRate     float64
	saturationTime time.Duration
	// probeShare is the present addition to provenShare. hasDeferredJoin is true if a join has needed more since the last tick.
	probeShare      float64
	hasDeferredJoin bool
	// joinLimit is the bytes a second that may be reserved until the next tick, if the capacity is unknown.
	joinLimit float64
}

// addSample takes the bytes that peers have acknowledged since previousTick.
func (e *linkEstimator) addSample(acknowledgedBytes int64, audience Audience, previousTick, now time.Time) {
	e.meter.addBytes(float64(acknowledgedBytes)*(1-audience.NearbyShare), previousTick.Add(-acknowledgementJitter), now)
	e.provenRate = e.meter.measurePeakRate(now)
}

// updateSaturation decides whether provenRate is the capacity, and sets joinLimit.
func (e *linkEstimator) updateSaturation(reservedRate float64, audience Audience) {
	// A link that has proven far more than is reserved does not explain slow transfers.
	isSlow := audience.TransferShare >= saturatedTransferShare
	if isSlow && audience.FastCount >= minViewerCount && reservedRate >= saturatedTransferShare*e.provenRate {
		e.saturationTime = min(e.saturationTime+saturationWeight*TickInterval, maxSaturationTime)
	} else if audience.IsPlaying && audience.TransferShare < unsaturatedTransferShare {
		e.saturationTime = max(e.saturationTime-TickInterval, 0)
	}
	if !e.hasDeferredJoin || reservedRate < actualShare*e.provenRate {
		e.probeShare = min(e.probeShare, max(reservedRate/max(e.provenRate, 1)-provenShare, 0))
	} else if audience.IsPlaying && !isSlow {
		e.probeShare = min(e.probeShare, max(reservedRate/max(e.provenRate, 1)-provenShare, 0)+probeShareGrowth) + probeShareGrowth*TickInterval.Seconds()
	}
	e.hasDeferredJoin = false
	e.joinLimit = e.provenRate * (provenShare + e.probeShare)
	if audience.FetchedShare > 0 {
		e.joinLimit = max(e.joinLimit, e.provenRate*actualShare/audience.FetchedShare)
	}
	if audience.FastCount == 0 {
		e.joinLimit = max(e.joinLimit, unprovenGrowth*audience.UnprovenShare*reservedRate)
	}
}

// resetCapacity replaces all earlier evidence: the link is saturated at rate.
func (e *linkEstimator) resetCapacity(rate float64) {
	e.meter.resetPeaks(rate)
	e.provenRate, e.saturationTime = rate, max(e.saturationTime, saturationWeight*TickInterval)
}

func (e *linkEstimator) isSaturated() bool { return e.saturationTime > 0 && e.provenRate > 0 }

// getCapacity returns bytes a second, or infinity if the link has not been saturated.
func (e *linkEstimator) getCapacity() float64 {
	if !e.isSaturated() {
		return math.Inf(1)
	}
	return e.provenRate
}

// paceJoin reports whether join may add to reservedRate now, so that reservations do not outrun the evidence.
func (e *linkEstimator) paceJoin(join Join, reservedRate float64) bool {
	initialCount := min(minViewerCount+int(join.RoundTripTime/initialJoinInterval), maxInitialCount)
	fits := e.isSaturated() || reservedRate+join.Demand.ByteRate <= max(e.joinLimit, float64(initialCount)*join.Demand.ByteRate)
	e.hasDeferredJoin = e.hasDeferredJoin || !fits
	return fits
}

// computeSendRate returns the bytes a second at which the transport should start responses on a saturated
// link. The queue then forms in the transport, which serves it by deadline, and not in the network.
// The rate is up to twice the capacity while the sockets hold little, so that a higher capacity shows.
func (e *linkEstimator) computeSendRate(unacknowledgedBytes int64) float64 {
	return e.provenRate + max(e.provenRate-float64(unacknowledgedBytes)/sendWindowTime.Seconds(), 0)
}
