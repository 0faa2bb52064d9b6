package admission

import (
	"math"
	"time"
)

const (
	// acknowledgementJitter is the error of the time at which Usage.BytesAcknowledged is sampled.
	acknowledgementJitter = 18 * time.Millisecond
	// The link is saturated when the transfers of viewers who were fast take saturatedTransferShare of real time.
	saturatedTransferShare = 0.45
	// Viewers who spread their requests evenly queue only when the link is nearly full. Behind a proxy, which
	// hides that queue, twice the usual transfer share plus transferShareNoise is therefore saturation too.
	transferShareNoise = 0.08
	// usualShareDrift lets the usual transfer share follow a slower audience, per second.
	usualShareDrift = 0.01
	// Evidence of saturation outweighs contrary evidence of saturationWeight times its duration, up to maxSaturationTime.
	saturationWeight  = 8
	maxSaturationTime = 10 * time.Minute
	// A link is busy while busyDownloadShare of the demand is downloading, apart from the first and last
	// rampTickCount ticks. The rate of a saturated, busy link is averaged over about busyTickCount ticks.
	busyDownloadShare            = 0.3
	rampTickCount, busyTickCount = 2, 10
	// Admission averages it again, over about smoothingTickCount ticks.
	smoothingTickCount = 24
	// A shared queue is saturation if it lasts more than rampTickCount ticks, or forms repeatedQueueCount times.
	repeatedQueueCount = 3
	// maxPeakError is the factor by which the highest of many measurements can exceed their mean.
	maxPeakError = 1.2
	// One burst of parts fits in a tick, whose noise would raise the capacity. A saturated link needs minSaturatedBurstShare of a second's bytes.
	minSaturatedBurstShare = 0.4
	// peakDecay multiplies the earlier peaks in each tick in which a saturated link has a queue.
	peakDecay = 0.997
)

// linkEstimator measures the path that all viewers share.
type linkEstimator struct {
	// meter holds what viewers have provably received. acknowledgementMeter bounds it, because a peer
	// that changes between nearby and distant may be counted twice.
	meter, acknowledgementMeter throughputMeter
	sendRateController
	// provenRate is a lower bound of the capacity, in bytes a second. It is the capacity while saturationTime is positive.
	provenRate     float64
	saturationTime time.Duration
	// smoothedRate is provenRate without the noise of a full link, whose peaks waiting joins would fill.
	smoothedRate float64
	// usualShare is the lowest recent Audience.TransferShare, if hasUsualShare.
	usualShare    float64
	hasUsualShare bool
	// bestTransferRate is the highest Audience.TransferRate.
	bestTransferRate float64
	// busyRate is the mean rate of the busy link over busyWeight ticks. busyStreak counts the latest ticks with many downloads.
	busyRate, busyWeight float64
	busyStreak           int
	// pendingRates holds the rates of the latest ticks, which count only if the link stays busy. 0 is no measurement.
	pendingRates [rampTickCount]float64
	// queuedStreak counts the latest ticks with a shared queue and a high rate.
	queuedStreak int
}

// addSample takes the increase of the transport's totals since previousTick.
func (e *linkEstimator) addSample(increase Usage, reservedRate float64, audience Audience, previousTick, now time.Time) {
	if e.busyStreak++; audience.DownloadingRate <= busyDownloadShare*audience.FastRate {
		e.busyStreak = 0
	}
	rate := float64(increase.BytesAcknowledged) / now.Sub(previousTick).Seconds()
	followsSendRate := e.gain < 1 && rate >= e.gain*e.provenRate && e.standingTickCount < standingTickLimit
	e.updateGain(rate, e.busyStreak > 0, increase.isCPUBound(now.Sub(previousTick)))
	if !audience.IsPlaying { // An encoder outage is no evidence that the link has room.
		e.gain = min(e.gain, 1)
	}
	if e.queuedStreak++; e.sharedDelay == 0 || rate < e.provenRate/2 {
		e.queuedStreak = 0
	}
	// A rate that the send rate may have held back cannot lower the capacity.
	hasShortfall := e.busyStreak > busyTickCount && e.recentRate*maxPeakError < e.provenRate
	mayBeWithheld := followsSendRate || !e.hasLongQueue() && !hasShortfall
	if e.isPacing() && mayBeWithheld && e.recentRate < e.provenRate || !audience.isDistant() {
		rate = 0
	}
	e.addBusyRate(rate)

	byteCount, startedAt, fetchedRate := float64(increase.BytesAcknowledged), previousTick.Add(-acknowledgementJitter), reservedRate*audience.FetchedShare
	e.meter.addBytes(byteCount*(1-audience.NearbyShare), startedAt, now)
	e.acknowledgementMeter.addBytes(byteCount, startedAt, now)
	if e.sharedDelay > 0 && e.isSaturated() { // The link is full now, so a higher rate in the past was an error of measurement.
		e.meter.scalePeaks(peakDecay)
	}
	burstShare := 1 - audience.LaterPartShare
	if e.isSaturated() {
		burstShare = max(burstShare, minSaturatedBurstShare)
	}
	e.provenRate = min(e.meter.measurePeakRate(fetchedRate, burstShare, now), e.acknowledgementMeter.measurePeakRate(fetchedRate, burstShare, now))
	if e.busyWeight == busyTickCount && (e.isPacing() || e.provenRate < maxPeakError*e.busyRate) {
		e.provenRate = e.busyRate
	} else if e.busyWeight == busyTickCount {
		e.busyRate = e.provenRate // The send rate had held the link back.
	}
	if e.isSaturated() && e.hasQueuedRecently() {
		e.smoothedRate += (e.provenRate - e.smoothedRate) / smoothingTickCount
	} else {
		e.smoothedRate = e.provenRate
	}
}

// addBusyRate takes the rate of one tick, or 0, and counts the one from rampTickCount ticks ago.
func (e *linkEstimator) addBusyRate(rate float64) {
	rate, e.pendingRates = e.pendingRates[0], [rampTickCount]float64{e.pendingRates[1], rate}
	if e.busyStreak <= 2*rampTickCount || rate == 0 || !e.isSaturated() {
		return
	}
	e.busyWeight = min(e.busyWeight+1, busyTickCount)
	if e.busyRate += (rate - e.busyRate) / e.busyWeight; e.busyWeight == busyTickCount {
		e.resetPeaks(e.busyRate)
	}
}

// updateSaturation decides whether provenRate is the capacity. With wasCPUBound, the CPU explains slow transfers, and only a queue counts.
func (e *linkEstimator) updateSaturation(reservedRate float64, audience Audience, wasCPUBound bool) {
	threshold := max(saturatedTransferShare, e.usualShare+saturatedTransferShare/2)
	if e.hasUsualShare && !audience.isDistant() && reservedRate*audience.FetchedShare > provenShare*e.provenRate {
		threshold = min(threshold, 2*e.usualShare+transferShareNoise)
	}
	isSlow, isFast := audience.TransferShare >= threshold && !wasCPUBound, audience.TransferShare < threshold-transferShareNoise
	hasQueued := e.queuedStreak > rampTickCount || e.sharedDelay > 0 && e.queueCount >= repeatedQueueCount
	switch isSignificant := audience.FastCount >= minViewerCount; {
	// A link that has proven far more than is reserved does not explain slow transfers.
	case isSignificant && (isSlow || hasQueued) && reservedRate >= saturatedTransferShare*e.provenRate:
		e.saturationTime = min(e.saturationTime+saturationWeight*TickInterval, maxSaturationTime)
	case audience.IsPlaying && !e.hasQueuedRecently() && (isFast || wasCPUBound):
		if e.saturationTime = max(e.saturationTime-TickInterval, 0); e.saturationTime == 0 {
			e.busyWeight = 0
		}
	}
	if audience.FastCount >= minViewerCount/2 {
		e.bestTransferRate = max(e.bestTransferRate, audience.TransferRate)
	}
	if !e.isSaturated() {
		e.usualShare += usualShareDrift * TickInterval.Seconds()
	}
	if audience.FastCount >= minViewerCount/2 && (!e.hasUsualShare || audience.TransferShare < e.usualShare) {
		e.usualShare, e.hasUsualShare = audience.TransferShare, true
	}
}

func (e *linkEstimator) resetPeaks(rate float64) {
	e.meter.resetPeaks(rate)
	e.acknowledgementMeter.resetPeaks(rate)
}

// resetCapacity replaces all earlier evidence: the link is saturated at rate.
func (e *linkEstimator) resetCapacity(rate float64) {
	e.resetPeaks(rate)
	e.provenRate, e.smoothedRate, e.busyRate = rate, rate, rate
	e.saturationTime = max(e.saturationTime, saturationWeight*TickInterval)
}

// getPacedCapacity returns the base of the send rate. Bursts that are too short for a busy rate prove
// only a lower bound, which the send rate must not turn into an upper one.
func (e *linkEstimator) getPacedCapacity() float64 {
	if e.busyWeight == 0 && e.busyStreak <= rampTickCount && !e.hasLongQueue() {
		return maxPeakError * e.provenRate
	}
	return e.provenRate
}

// isPacing reports whether the send rate is too near the capacity to let a higher one show.
func (e *linkEstimator) isPacing() bool { return e.hasQueuedRecently() && e.gain < maxPeakError }

func (e *linkEstimator) isSaturated() bool { return e.saturationTime > 0 && e.provenRate > 0 }

// getCapacity returns bytes a second, or infinity if the link has not been saturated.
func (e *linkEstimator) getCapacity() float64 {
	if !e.isSaturated() {
		return math.Inf(1)
	}
	return e.smoothedRate
}
