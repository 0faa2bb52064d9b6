package datagram

import (
	"math"
	"time"
)

// Media comes in bursts, so the sender looks for the rate at which a burst passes without a queue, not for a window.
// It measures trains: packets sent without a pause. Loss alone does not lower the rate unless it exceeds what repair
// symbols are meant for. See journal/design/tree/long-links.md.

// Rates are in bytes per second.
const (
	minRate, initialRate, maxRate = 1e6 / 8, 10e6 / 8, 1e9 / 8

	// The path is congested if consecutive trains build a queue of maxQueueLength, or one loses more than
	// maxRandomLoss of its packets and a burst of maxRandomLossBurst.
	maxQueueLength     = 20 * time.Millisecond
	maxRandomLoss      = 0.1
	maxRandomLossBurst = 8
	// Bulk TCP flows keep a queue that rises and falls whatever this sender does, and yielding to each rise would starve
	// the stream. Beside them and below minHeadroom times the mean rate, a queue counts only if it also stretches a train by maxStretch.
	minHeadroom, maxStretch = 4, 0.4
	meanRateTimeConstant    = 4 * time.Second
	// minTrainLength packets are needed to measure a rate. A shorter train counts only if the rate limited it.
	minTrainLength = 32
	// timingError is added to the duration of a train, because network cards and timers deliver packets in batches.
	timingError = 500 * time.Microsecond

	// After congestion the rate is drainFactor times what the path delivered. Its growth per round trip then
	// rises to maxGrowth in growthStepCount steps, so that it stays near that rate for most of the time.
	drainFactor     = 0.9
	maxGrowth       = 0.25
	growthStepCount = 8

	// The pacer saves up for pacingQuantum, which covers the resolution of timers, or for TCP's initial window.
	pacingQuantum = 2 * time.Millisecond
	minBurstSize  = 10 * maxPacketSize
)

// train is the sender's record of packets sent without a pause.
type train struct {
	firstSentAt, lastSentAt time.Duration
	sentCount, byteCount    int
	// isPaced is true if the rate delayed one of the packets.
	isPaced bool
	// followsPrevious is true if no pause separates the train from the one before.
	followsPrevious bool
	// isCalibration is true for padding that was sent at once, to measure the path before it carries media.
	isCalibration bool
	report        trainReport
}

// getDeliveryRate returns the rate at which the train arrived.
func (t *train) getDeliveryRate() float64 {
	duration := t.lastSentAt - t.firstSentAt + t.report.queueGrowth + timingError
	return float64(t.byteCount) * float64(t.report.packetCount) / float64(t.sentCount) / duration.Seconds()
}

// getStretch returns the share of the train's arrival time that a queue added.
func (t *train) getStretch() float64 {
	return float64(t.report.queueGrowth) / float64(t.lastSentAt-t.firstSentAt+t.report.queueGrowth+timingError)
}

func (t *train) hasExcessLoss() bool {
	return float64(t.sentCount-t.report.packetCount) > maxRandomLoss*float64(t.sentCount)+maxRandomLossBurst
}

// rateController sets the rate from the trains' reports, and paces packets with a token bucket.
type rateController struct {
	rate                 float64
	changedAt, reducedAt time.Duration
	// growthStep counts the increases since the last congestion, up to growthStepCount.
	growthStep int
	queue      queueEstimate
	hadQueue   bool // the last judged train built a queue

	// meanRate is that of the packets, pauses included, at refilledAt.
	meanRate   float64
	tokens     float64 // in bytes; a packet may be sent unless it is negative
	refilledAt time.Duration
}

func newRateController() rateController {
	return rateController{rate: initialRate, growthStep: growthStepCount}
}

// observeTrain takes the trains in the order in which they were sent.
func (c *rateController) observeTrain(observed *train, now time.Duration) {
	if c.queue.observeTrain(observed); observed.isCalibration {
		if c.growthStep == growthStepCount {
			c.setRate(max(c.rate, drainFactor*observed.getDeliveryRate()), now)
		}
		return
	}
	if observed.sentCount < minTrainLength && !observed.isPaced {
		return
	}
	queueShare := float64(c.queue.addedLength) / float64(maxQueueLength)
	if c.queue.isShared(now) && c.rate < minHeadroom*c.meanRate {
		queueShare = min(queueShare, observed.getStretch()/maxStretch)
	}
	hadQueue, usedPresentRate := c.hadQueue, observed.firstSentAt >= c.changedAt
	hasQueue := queueShare > 1 && observed.sentCount >= minTrainLength // A shorter train's rate is that of the jitter.
	c.hadQueue = hasQueue
	switch {
	case hasQueue && hadQueue:
		c.reduceRate(drainFactor*observed.getDeliveryRate(), now)
	case hasQueue, observed.hasExcessLoss() && observed.firstSentAt >= c.reducedAt:
		// The cause may be a single delay or a short outage, which says nothing about the path's rate.
		c.reduceRate(max(drainFactor*observed.getDeliveryRate(), c.rate/2), now)
	case observed.isPaced && usedPresentRate && queueShare < 0.5:
		c.growthStep = min(c.growthStep+1, growthStepCount)
		progress := float64(c.growthStep) / growthStepCount
		c.setRate(c.rate*(1+maxGrowth*progress*progress), now)
	}
}

func (c *rateController) reduceRate(rate float64, now time.Duration) {
	c.growthStep, c.queue.addedLength, c.reducedAt = 0, 0, now
	c.setRate(min(rate, c.rate), now)
}

func (c *rateController) setRate(rate float64, now time.Duration) {
	c.refill(now)
	c.rate, c.changedAt = min(max(rate, minRate), maxRate), now
}

func (c *rateController) refill(now time.Duration) {
	c.tokens = min(c.tokens+c.rate*(now-c.refilledAt).Seconds(), max(c.rate*pacingQuantum.Seconds(), minBurstSize))
	c.meanRate *= math.Exp(-float64(now-c.refilledAt) / float64(meanRateTimeConstant))
	c.refilledAt = now
}

// getSendTime returns the time from which the next packet may be sent.
func (c *rateController) getSendTime() time.Duration {
	if c.tokens >= 0 {
		return c.refilledAt
	}
	// Waiting for half a quantum lets packets share a system call.
	return c.refilledAt + max(time.Duration(-c.tokens/c.rate*float64(time.Second)), pacingQuantum/2)
}

func (c *rateController) spend(byteCount int, now time.Duration) {
	c.refill(now)
	c.tokens -= float64(byteCount)
	c.meanRate += float64(byteCount) / meanRateTimeConstant.Seconds()
}
