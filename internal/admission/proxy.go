package admission

import (
	"math"
	"time"
)

// A proxy acknowledges what it has not delivered, so TCP shows nothing of the path behind it. Only the players' next requests do.
// The rule is that joins may fill joinShare of the rate that viewers have provably received.
const (
	// assumedRate is the bytes a second that a node admits without proof.
	assumedRate = 25e6 / 8
	// minProofDuration is the shortest time over which a rate counts. A shaper's burst would inflate a shorter one.
	minProofDuration = 250 * time.Millisecond
	// A proof lasts about proofMemory, and refutedProofMemory while the viewers slow each other down.
	proofMemory, refutedProofMemory = 10 * time.Minute, 10 * time.Second
	// A path that is busy for over ContendedShare of the time has shown its limit. An audience whose own lines prove nothing
	// counts as keeping it just that busy, and thereby grows by a fifth at a time.
	ContendedShare = 0.6
	// The receipts of a burst that has queued miss a round trip of it, so the path carries up to receiptErrorRatio times their rate.
	receiptErrorRatio = 1.1
	// A join that brings the demand to probeShare of what the proof allows asks for a new one.
	probeShare = 0.85
	// TCP shows a full link to distant viewers within a second, so starting ones may add distantGrowthRatio of the demand without proof.
	distantGrowthRatio = 3
	// A declared bandwidth paces a surge until the audience is under twice its mean of the last surgeMemory.
	surgeMemory = 10 * time.Second
)

// Downloads describes the viewers' latest downloads, as far as their requests show when those ended. Rates are in bytes a second.
type Downloads struct {
	// PathRate is what the sessions need at the rates that the encoders produce at present. Only that can be proven.
	PathRate float64
	// CarriedRate is the PathRate during the downloads, divided by the share of the time for which they kept the path busy.
	// It is 0 if too few were timed. IsContended is true if that share exceeds ContendedShare, so that CarriedRate is a limit.
	CarriedRate float64
	IsContended bool
	// HasQueued is true if most of the downloads were slower than their own lines, and their players reported each end at once.
	// The path was then full during their burst, and the receipts show its rate.
	HasQueued bool
	// ReceivedShare is positive while the path makes viewers fall behind who kept up before. They all get that share of their demand.
	ReceivedShare float64
}

// proxyMeter measures the whole path to the viewers, from their receipts.
type proxyMeter struct {
	// provenRate is the highest rate of receipts, and recentRate that of a period that ends at the latest tick.
	provenRate, recentRate float64
	// carriedRate and isContended are those of the latest Downloads that had a CarriedRate.
	carriedRate float64
	isContended bool
	carriedAge  time.Duration
	// reservedRatio converts those rates into reserved ones.
	reservedRatio float64
	// lateRate is the reserved rate that the path carried when it last caused a lag, which ended onTimeDuration ago. It is 0 after recoveryTime.
	lateRate            float64
	lag, onTimeDuration time.Duration
	meanSessionCount    float64
	isDistant           bool
}

// addSample takes a tick of length elapsed, which is 0 after a pause of the ticks.
func (m *proxyMeter) addSample(receipts *byteLog, audience Audience, reserved Load, elapsed time.Duration, now time.Time) {
	downloads, memory := audience.Downloads, proofMemory
	m.isDistant, m.reservedRatio = audience.IsDistant, max(reserved.Watching.ByteRate/max(downloads.PathRate, 1), 1)
	m.meanSessionCount += (float64(reserved.Count) - m.meanSessionCount) * elapsed.Seconds() / surgeMemory.Seconds()
	if m.carriedAge += elapsed; downloads.CarriedRate > 0 && !audience.IsDistant {
		if downloads.HasQueued { // TCP shares a full path so unequally that a download's duration may overstate it. Receipts cannot.
			downloads.CarriedRate = min(downloads.CarriedRate, receiptErrorRatio*m.provenRate)
		}
		weight := 1.0
		if m.isContended { // Refused viewers would fill the highest of the measurements.
			weight = min(m.carriedAge.Seconds()/averagingTime.Seconds(), 0.5)
		}
		m.carriedRate += weight * (downloads.CarriedRate - m.carriedRate)
		m.isContended, m.carriedAge = m.isContended || downloads.IsContended, 0
	}
	// It ends once the downloads have long shown none, or its audience has left.
	if m.isContended = m.isContended && downloads.PathRate > 1.05*ContendedShare*m.carriedRate; m.isContended {
		memory = refutedProofMemory
	}
	m.updateLag(downloads.ReceivedShare, reserved.Watching.ByteRate, elapsed)
	if m.lag > 0 {
		m.provenRate = min(m.provenRate, m.lateRate/m.reservedRatio)
	}
	if m.lag > 0 || elapsed == 0 { // After a pause, the slots may be from an earlier cycle of the log.
		receipts.eraseOlderSlots(0, now)
	}
	receipts.eraseOlderSlots(maxReceiptAge, now)
	m.recentRate = receipts.computePeakRate(minProofDuration, now)
	m.provenRate = max(m.recentRate, m.provenRate*math.Exp(-elapsed.Seconds()/memory.Seconds()))
}

// updateLag takes Downloads.ReceivedShare. Those viewers have been falling behind for two downloads, so the lag starts at lateLag.
func (m *proxyMeter) updateLag(receivedShare, reservedRate float64, elapsed time.Duration) {
	if receivedShare > 0 && receivedShare < sustainableShare {
		m.lag = max(m.lag+time.Duration((1-sustainableShare*receivedShare)*float64(elapsed)), lateLag)
		if m.onTimeDuration = 0; m.lateRate == 0 || receivedShare*reservedRate > m.lateRate || m.lag <= lateLag {
			m.lateRate = receivedShare * reservedRate
		}
	} else if m.lag, m.onTimeDuration = 0, m.onTimeDuration+elapsed; m.onTimeDuration >= recoveryTime {
		m.lateRate = 0
	}
}

// getProvenRate returns the best lower bound of the path's bytes a second.
func (m *proxyMeter) getProvenRate() float64 {
	return max(m.provenRate, m.carriedRate, assumedRate/joinShare)
}

// getLinkRates returns the limits of Measurements.Budget and JoinBudget. A mere lower bound limits neither.
func (m *proxyMeter) getLinkRates() (rate, joinRate float64) {
	rate, joinRate = math.Inf(1), math.Inf(1)
	if m.lateRate > 0 {
		rate = max(m.lateRate, m.recentRate*m.reservedRatio)
	}
	if m.isContended {
		joinRate = m.getProvenRate() * m.reservedRatio
	}
	return rate, min(rate, joinRate)
}

// computeSurgeRate returns the capacity that a configured bandwidth implies, in bytes a second, while most of the audience behind
// a proxy is new, and otherwise 0. The proxy would share its rate equally, so first segments would delay the second ones of playing viewers.
func (m *proxyMeter) computeSurgeRate(limits *Limits, reserved Load) int64 {
	if limits.MaxBitsPerSecond == 0 || m.isDistant || float64(reserved.Count) <= 2*m.meanSessionCount {
		return 0
	}
	return int64(max(convertBitRate(limits.MaxBitsPerSecond), reserved.Watching.ByteRate) / joinShare)
}

// RecordReceipt records that a viewer has received byteCount bytes, which the node began to send at startedAt.
func (c *Controller) RecordReceipt(byteCount int, startedAt, now time.Time) {
	if now.Sub(startedAt) < maxReceiptAge {
		c.receipts.addBytes(int64(byteCount), startedAt)
	}
}

// CheckProof reports whether a join with claim fits in the known limits but must wait for proof of room, and whether such joins
// need a new proof soon. With it, the sessions would need pathRate, and the starting ones startingRate of that.
func (c *Controller) CheckProof(claim Claim, pathRate, startingRate float64, heldDuration time.Duration) (mustWait, needsProof bool) {
	m, proxy := c.getMeasurements(), &c.latest.Load().proxy
	if isDeclared := m.Limits.MaxViewers > 0 || m.Limits.MaxBitsPerSecond > 0; isDeclared || !m.Limits.IsMeasured {
		return false, false
	}
	m.Load.Count, m.Load.Joining = m.Load.Count+1, m.Load.Joining.add(claim.Demand)
	// The first viewers wait only until the very first have shown the rates of their own lines.
	isSmall := m.Load.Count <= 2 || m.Load.Count <= minViewerCount && heldDuration >= MaxJoinDelay/2
	if isSmall || c.countRoom(m.Load, claim.Demand, m.getJoinPriority()) < 0 {
		return false, proxy.isContended
	}
	allowedRate := joinShare * proxy.getProvenRate()
	if proxy.isDistant {
		isSurge := startingRate > distantGrowthRatio*(pathRate-startingRate+3*assumedRate)
		return isSurge && pathRate > allowedRate && heldDuration < MaxJoinDelay, false
	}
	return pathRate > allowedRate, pathRate > probeShare*allowedRate
}
