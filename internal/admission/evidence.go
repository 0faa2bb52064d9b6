package admission

import (
	"math"
	"time"
)

// A capacity is measured only after the audience has used it, and never behind a proxy, so a surge could exceed it first.
// A join therefore also needs evidence of room: a rate that viewers have provably received, or few unconfirmed joins before it.
const (
	// assumedRate is the bytes a second that a node admits without evidence.
	assumedRate = 25e6 / 8
	// Beyond the proven rate, unconfirmed joins may add nearbyGrowthRatio of the demand. They may add distantGrowthRatio
	// if TCP reaches the viewers, because the node then finds a full link within a second, and controls its queue.
	nearbyGrowthRatio, distantGrowthRatio = 0.25, 3
	// minEvidenceDuration is the shortest time over which a rate counts. A shaper's burst would inflate a shorter one.
	minEvidenceDuration = 250 * time.Millisecond
	// The first minViewerCount viewers wait at most smallAudienceHoldDuration, in which the very first show the rates of their own lines.
	smallAudienceHoldDuration = 500 * time.Millisecond
	// provenShare of a full path's rate shows in the receipts, which take a round trip.
	provenShare = 0.93
)

// RecordReceipt records that a viewer has received byteCount bytes, which the node began to send at startedAt.
func (c *Controller) RecordReceipt(byteCount int, startedAt, now time.Time) {
	if now.Sub(startedAt) < maxReceiptAge {
		c.receipts.addBytes(int64(byteCount), startedAt)
	}
}

// evidence is what the viewers' receipts show of the whole path, the CPU included.
type evidence struct {
	// provenRate is a lower bound of the path's bytes a second. recentRate is that of a period that ends at the latest tick.
	provenRate, recentRate float64
	isDistant              bool
	contention             contention
	probed                 probedCapacity
}

// addSample takes a tick of length elapsed, which is 0 after a pause of the ticks.
func (e *evidence) addSample(receipts *byteLog, audience Audience, demandRate float64, elapsed time.Duration, now time.Time) {
	if elapsed == 0 {
		receipts.eraseOlderSlots(0, now) // They may be from an earlier cycle of the log.
	}
	receipts.eraseOlderSlots(maxReceiptAge, now)
	e.recentRate, e.isDistant = receipts.computePeakRate(minEvidenceDuration, now), audience.IsDistant
	e.provenRate = max(e.recentRate, e.provenRate*math.Exp(-elapsed.Seconds()/retestInterval.Seconds()))
	e.probed.addSample(audience, demandRate, elapsed)
	if e.provenRate <= assumedRate || demandRate <= assumedRate/2 {
		e.contention = contention{}
	} else if audience.IsPlaying { // An encoder outage neither confirms nor refutes it.
		e.contention.addSample(audience.Downloads, e.provenRate, demandRate, elapsed)
	}
}

// getRateLimit returns the capacity for joins and switches in bytes a second, or infinity if the path has not been full.
func (e *evidence) getRateLimit() float64 {
	if e.probed.isLimit {
		return e.probed.rate
	} else if e.contention.holdDuration <= 0 {
		return math.Inf(1)
	}
	return e.provenRate / provenShare
}

// AddUnconfirmedRate changes the sum of the measured rates of the joins whose effect on the node is not known yet.
func (c *Controller) AddUnconfirmedRate(byteRate int64) { c.unconfirmedRate.Add(byteRate) }

// LacksEvidence reports whether a join with claim fits in the known limits, but must wait for evidence of room.
// measuredRate is the part of its byte rate that the encoder produces at present, and thus the only part that viewers can prove.
func (c *Controller) LacksEvidence(claim Claim, measuredRate float64, heldDuration time.Duration) bool {
	m, evidence := c.getMeasurements(), &c.latest.Load().evidence
	limits, reserved := &m.Limits, m.Load
	reserved.Count, reserved.Joining = reserved.Count+1, reserved.Joining.add(claim.Demand)
	isSmall := reserved.Count <= 2 || reserved.Count <= minViewerCount && heldDuration >= smallAudienceHoldDuration
	if !limits.needsEvidence() || isSmall || c.countRoom(reserved, claim.Demand, m.getJoinPriority()) < 0 {
		return false
	}
	scale, unconfirmedRate := measuredRate/max(claim.Demand.ByteRate, 1), float64(c.unconfirmedRate.Load())
	totalRate := scale * reserved.sumDemand().ByteRate
	isProven, confirmedRate := totalRate <= joinShare*evidence.provenRate, max(totalRate-unconfirmedRate, 0)
	if evidence.isDistant {
		return !isProven && heldDuration < MaxJoinDelay && unconfirmedRate > distantGrowthRatio*(confirmedRate+3*assumedRate)
	}
	// A proxy serves a player that fills its buffer like any other, so such a player counts twice.
	isProven = isProven && totalRate+unconfirmedRate <= evidence.provenRate
	isProbed := reserved.Count <= minProbedViewerCount || evidence.probed.allowsDemand(scale*reserved.sumExpectedDemand().ByteRate)
	return !isProven && totalRate > assumedRate && (unconfirmedRate > nearbyGrowthRatio*confirmedRate || !isProbed)
}

// needsEvidence is false if the operator has stated how much fits.
func (l *Limits) needsEvidence() bool {
	return l.IsMeasured && l.MaxViewers == 0 && l.MaxBitsPerSecond == 0
}
