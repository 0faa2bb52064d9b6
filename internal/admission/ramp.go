package admission

import (
	"cmp"
	"math"
	"time"
)

const (
	// minStartingCount is the number of sessions that may start at once on a node without measurements.
	minStartingCount = 4
	// provenShare is the part of the proven throughput that joins may fill before the load is measured.
	provenShare = 0.75
	// silenceTimeout ends the startup of a session that has nothing in flight and makes no request.
	silenceTimeout = 350 * time.Millisecond
	// maxStartupDurations ends the startup of a session that does not reach the live edge.
	maxStartupDurations = 4
	// congestionRetention ends a congestion that no fast startup has ended.
	congestionRetention = 5 * time.Minute
	// Startups whose mean transfer takes less than fastShare of a segment duration show spare
	// bandwidth. More than slowShare may show congestion. One transfer counts as at most maxShare.
	fastShare, slowShare, maxShare = 0.06, 0.12, 1
	// surgeRetention is how long a surge lasts after the ramp last deferred a join.
	surgeRetention = 10 * time.Second
	// minTransferCount is the least number of startup transfers that the mean covers.
	minTransferCount = 8
)

// startupOutcome tells how a startup ended.
type startupOutcome int

const (
	startupUnfinished startupOutcome = iota
	// startupCaughtUp: the viewer confirmed at least one transfer.
	startupCaughtUp
	// startupSilent: the viewer left or does not read, so it tells nothing about the node.
	startupSilent
)

// startup is the period in which a new session downloads segments as fast as it can.
type startup struct {
	isRunning   bool
	isConfirmed bool
	// hasReachedLiveEdge is true once the viewer has requested the newest segment.
	hasReachedLiveEdge bool
	// The remaining fields hold what Tick has not collected yet.
	outcome                       startupOutcome
	transferShares, transferCount float64
}

func (s *Session) beginStartup() {
	s.startup = startup{isRunning: true}
	s.controller.startingCount.Add(1)
	s.controller.startingDemand.Add(s.rate)
}

func (s *Session) finishStartup(outcome startupOutcome) {
	if s.startup.isRunning {
		s.startup.isRunning, s.startup.outcome = false, outcome
		s.controller.startingCount.Add(-1)
		s.controller.startingDemand.Add(-s.rate)
	}
}

// tickStartup ends a startup that is overdue, and adds its measurements to statistics.
func (s *Session) tickStartup(now time.Time, duration time.Duration, statistics *startupStatistics) {
	if s.startup.isRunning {
		isOverdue := now.Sub(s.activatedAt) > maxStartupDurations*duration
		if s.transfer.responseCount > 0 {
			isOverdue = isOverdue || now.Sub(s.transfer.startedAt) > max(3*duration/2, time.Second)
		} else if !s.startup.isConfirmed {
			isOverdue = now.Sub(s.lastActiveAt) > silenceTimeout
		} else {
			isOverdue = isOverdue || now.Sub(s.lastActiveAt) > 3*duration/2
		}
		if isOverdue && s.startup.isConfirmed {
			s.finishStartup(startupCaughtUp)
		} else if isOverdue {
			s.finishStartup(startupSilent)
		}
	}
	switch s.startup.outcome {
	case startupCaughtUp:
		statistics.caughtUpCount++
	case startupSilent:
		statistics.silentCount++
	}
	statistics.transferCount += s.startup.transferCount
	statistics.transferWeight += float64(s.rate) * s.startup.transferCount
	statistics.weightedShares += float64(s.rate) * s.startup.transferShares
	s.startup.outcome, s.startup.transferShares, s.startup.transferCount = startupUnfinished, 0, 0
}

// startupStatistics sums the startups' events. Transfers are weighted by their sessions' rates.
type startupStatistics struct {
	caughtUpCount, silentCount                    float64
	transferCount, transferWeight, weightedShares float64
}

// ramp holds what the node has learned from recent startups.
//
// A new viewer downloads without pause and gets just the spare bandwidth. Slow startups therefore
// show a full link even if the viewers poll, which causes no burst, or if a proxy hides the link.
type ramp struct {
	recent    startupStatistics // exponentially decayed
	updatedAt time.Time
	// share is the recent mean startup transfer in segment durations, and lowestShare its minimum
	// in the present surge.
	share, lowestShare float64
	deferredAt         time.Time

	// While a congestion lasts, the link's capacity is taken to be congestedRate, the highest proven
	// throughput. steadyDemand is the demand without starting sessions when the congestion began.
	congestedUntil              time.Time
	congestedRate, steadyDemand float64
}

func (r *ramp) update(now time.Time, latest *startupStatistics, steadyDemand, provenRate float64, isEmpty bool) {
	if isEmpty {
		*r = ramp{}
		return
	}
	decay := math.Exp(-max(now.Sub(r.updatedAt), 0).Seconds() / 2)
	r.updatedAt = now
	r.recent.caughtUpCount = r.recent.caughtUpCount*decay + latest.caughtUpCount
	r.recent.silentCount = r.recent.silentCount*decay + latest.silentCount
	if latest.transferWeight > 0 {
		decay = minTransferCount / (minTransferCount + latest.transferCount)
		r.recent.transferWeight = r.recent.transferWeight*decay + latest.transferWeight
		r.recent.weightedShares = r.recent.weightedShares*decay + latest.weightedShares
		r.share = r.recent.weightedShares / r.recent.transferWeight
		r.lowestShare = min(cmp.Or(r.lowestShare, r.share), r.share)
		isCongested := r.isCongested(now)
		if !isCongested && now.Sub(r.deferredAt) > surgeRetention {
			r.lowestShare = r.share
		}
		// Distant viewers are slow too, but they are as slow alone as in a surge.
		if r.share < max(fastShare, 1.5*r.lowestShare) {
			r.congestedUntil = time.Time{}
		} else if r.share > max(slowShare, 3*r.lowestShare) && !isCongested {
			r.congestedUntil, r.congestedRate, r.steadyDemand = now.Add(congestionRetention), 0, steadyDemand
		}
	}
	r.congestedRate = max(r.congestedRate, provenRate)
	if r.isCongested(now) {
		r.deferredAt = now // The probe after a congestion is compared with the startups before it.
	}
}

func (r *ramp) isCongested(now time.Time) bool { return now.Before(r.congestedUntil) }

// limitCapacity returns the capacity that the startups imply, which is infinite without congestion.
// A viewer who leaves may always be replaced, so that a fast startup can end a false alarm.
func (r *ramp) limitCapacity(now time.Time, joinUtilization float64) float64 {
	if r.isCongested(now) {
		return max(r.congestedRate, r.steadyDemand/joinUtilization)
	}
	return math.Inf(1)
}

// isRampOpen reports whether one more session may start now. A starting session counts twice,
// because it downloads faster than it plays. The caller holds c.mu.
func (c *Controller) isRampOpen(now time.Time) bool {
	demand := c.demand.Load() + c.joinRate
	if float64(demand+c.startingDemand.Load()+c.joinRate) <= provenShare*c.throughput.measurePeak(now) {
		return true
	}
	// Clients that only join, or fetch one segment, can never prove a throughput.
	if recent := &c.ramp.recent; c.ramp.share < slowShare && recent.silentCount > 2*recent.caughtUpCount+minStartingCount/2 {
		return true
	}
	startingCount := c.startingCount.Load()
	if startingCount < minStartingCount+(c.viewerCount.Load()-startingCount)/16 {
		return true
	}
	c.ramp.deferredAt = now
	return false
}
