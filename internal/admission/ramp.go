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
	silenceTimeout = 400 * time.Millisecond
	// congestionRetention is how long slow startups keep the ramp from probing above the proven throughput.
	congestionRetention = 2 * time.Minute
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
	// The remaining fields hold what Tick has not collected yet.
	outcome       startupOutcome
	transferTime  time.Duration
	transferCount int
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
		isOverdue := now.Sub(s.activatedAt) > 4*duration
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
	statistics.transferWeight += float64(s.rate) * float64(s.startup.transferCount)
	statistics.weightedTransferShare += float64(s.rate) * s.startup.transferTime.Seconds() / duration.Seconds()
	s.startup.outcome, s.startup.transferTime, s.startup.transferCount = startupUnfinished, 0, 0
}

// startupStatistics sums the startups' events. Transfers are weighted by their sessions' rates.
type startupStatistics struct {
	caughtUpCount, silentCount            float64
	transferWeight, weightedTransferShare float64
}

// ramp holds what the node has learned from recent startups.
type ramp struct {
	recent    startupStatistics // exponentially decayed
	updatedAt time.Time
	// lowestTransferShare is the lowest mean startup transfer time, in segment durations, since the node was last empty.
	lowestTransferShare float64
	// congestedDemand is the demand at which startups became slow. It applies until congestedUntil.
	congestedDemand float64
	congestedUntil  time.Time
}

func (r *ramp) update(now time.Time, latest *startupStatistics, isSynchronized bool, demand float64) {
	decay := math.Exp(-max(now.Sub(r.updatedAt), 0).Seconds() / 2)
	r.updatedAt = now
	r.recent.caughtUpCount = r.recent.caughtUpCount*decay + latest.caughtUpCount
	r.recent.silentCount = r.recent.silentCount*decay + latest.silentCount
	decay = math.Pow(decay, 4)
	r.recent.transferWeight = r.recent.transferWeight*decay + latest.transferWeight
	r.recent.weightedTransferShare = r.recent.weightedTransferShare*decay + latest.weightedTransferShare
	if demand == 0 {
		r.lowestTransferShare, r.congestedUntil = 0, time.Time{}
	}
	// Polling viewers cause no burst, so the length of the burst shows a full link too late. A new
	// viewer downloads without pause and gets just the spare bandwidth, so startups slow down early.
	if latest.transferWeight > 0 {
		share := r.recent.weightedTransferShare / r.recent.transferWeight
		r.lowestTransferShare = min(cmp.Or(r.lowestTransferShare, share), share)
		if share > max(0.5, 3*r.lowestTransferShare) && now.After(r.congestedUntil) {
			r.congestedDemand, r.congestedUntil = demand, now.Add(congestionRetention)
		}
	}
	if isSynchronized {
		r.congestedUntil = time.Time{}
	}
}

// isRampOpen reports whether one more session may start now. A starting session counts twice,
// because it downloads faster than it plays. The caller holds c.mu.
func (c *Controller) isRampOpen(now time.Time) bool {
	demand := c.demand.Load() + c.joinRate
	if float64(demand+c.startingDemand.Load()+c.joinRate) <= provenShare*c.throughput.measurePeak(now) {
		return true
	}
	if now.Before(c.ramp.congestedUntil) && float64(demand) > c.ramp.congestedDemand {
		return false
	}
	// Clients that only join, or fetch one segment, can never prove a throughput.
	if recent := &c.ramp.recent; recent.silentCount > 2*recent.caughtUpCount+minStartingCount/2 {
		return true
	}
	startingCount := c.startingCount.Load()
	return startingCount < minStartingCount+(c.viewerCount.Load()-startingCount)/16
}
