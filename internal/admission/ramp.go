package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// minStartingCount is the number of sessions that may start at once on a node without measurements.
	minStartingCount = 4
	// provenShare is the part of the proven throughput that joins may fill before the load is measured.
	provenShare = 0.75
	// silenceTimeout ends the startup of a session that has nothing in flight and makes no request.
	silenceTimeout = 350 * time.Millisecond
	// silentGrowthFactor sessions may start for each one that has recently been silent.
	silentGrowthFactor = 4
	// maxStartupDurations, in segment durations, ends the startup of a session that does not reach the live edge.
	maxStartupDurations = 4
	// A startup transfer is fast from this multiple of the highest rendition's rate.
	fastStartupFactor = 4
	windowRetention   = time.Second
	// Up to a proven throughput of smallLinkFactor times the highest rendition's rate, one doubling can
	// overrun the link. The window is then at most the number of sessions that this throughput gives
	// minStartupFactor times that rate. Distant viewers spend their startup in round trips and prove less,
	// so that number is added once more for each nearbyStartDelay from their join to their first segment.
	smallLinkFactor  = 32
	minStartupFactor = 2.5
	nearbyStartDelay = 75 * time.Millisecond
	// outcomeRetention is the time constant with which the ramp forgets how startups ended.
	outcomeRetention = 2 * time.Second
	// No session starts while TLS handshakes wait longer than maxHandshakeDelay: it would take the CPU
	// from them for good, and they would time out without an answer. A queue that lasts longer than
	// maxHandshakeSurge is a flood, which must not keep the node empty.
	maxHandshakeDelay = 250 * time.Millisecond
	maxHandshakeSurge = 10 * time.Second
)

// startup is the period in which a new session downloads segments as fast as it can.
type startup struct {
	isRunning     bool
	isDownloading bool
	// isConfirmed is true once the viewer has confirmed a transfer. A startup that ends without is
	// silent: the viewer left or does not read, and told nothing about the node.
	isConfirmed bool
	// firstThroughput is that of the first confirmed transfer, in bytes a second, until Tick collects it.
	firstThroughput float64
	// startDelay is the time from the activation to the first segment's request, until Tick collects it.
	startDelay time.Duration
	// concurrency is the number of downloading startups when the present transfer began. fastConcurrency
	// is the highest concurrency of a fast transfer that Tick has not collected.
	concurrency, fastConcurrency int64
}

// beginStartup is called with controller.mu held.
func (s *Session) beginStartup() {
	s.startup = startup{isRunning: true}
	s.controller.startingCount.Add(1)
	s.controller.startingDemand.Add(s.rate)
	s.controller.ramp.started = append(s.controller.ramp.started, s)
}

func (s *Session) finishStartup() {
	if s.startup.isRunning {
		s.startup.isRunning = false
		s.controller.startingCount.Add(-1)
		if s.startup.isDownloading {
			s.controller.downloadingCount.Add(-1)
		}
		s.controller.startingDemand.Add(-s.rate)
	}
}

func (s *Session) beginStartupTransfer(now time.Time) {
	if !s.startup.isDownloading {
		s.startup.isDownloading, s.startup.startDelay = true, now.Sub(s.activatedAt)
		s.controller.downloadingCount.Add(1)
	}
	s.startup.concurrency = s.controller.downloadingCount.Load()
}

// confirmStartupTransfer records a transfer that the viewer confirmed without delay.
func (s *Session) confirmStartupTransfer(throughput float64) {
	if !s.startup.isConfirmed {
		s.startup.firstThroughput = throughput
	}
	// Where every viewer has a slow link, a transfer is fast if it is nearly as fast as any before.
	highestRate, highestThroughput := float64(s.controller.highestRate.Load()), float64(s.controller.highestThroughput.Load())
	if throughput >= min(fastStartupFactor*highestRate, max(0.75*highestThroughput, 1.2*highestRate)) {
		s.startup.fastConcurrency = max(s.startup.fastConcurrency, s.startup.concurrency)
	}
}

// tickStartup ends a startup that is overdue and adds its measurements to statistics. It
// reports whether it has ended. recentThroughput is that of other startups, or 0.
func (s *Session) tickStartup(now time.Time, recentThroughput float64, statistics *startupStatistics) (hasEnded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	duration := cmp.Or(s.duration, time.Second)
	timeout := silenceTimeout
	if s.startup.isDownloading && recentThroughput > 0 {
		// A proxy may still be sending what the socket has accepted.
		timeout = max(timeout, time.Duration(10*float64(s.transfer.byteCount)/recentThroughput*float64(time.Second)))
	}
	idleTime := now.Sub(s.lastActiveAt)
	if s.startup.isRunning && idleTime > timeout && s.transfer.responseCount == 0 && !(s.startup.isConfirmed && s.transfer.isAtLiveEdge) {
		s.startup.isConfirmed = false // The viewer left before the live edge.
		s.finishStartup()
	} else if now.Sub(s.activatedAt) > maxStartupDurations*duration || idleTime > max(3*duration/2, time.Second) {
		s.finishStartup()
	}
	if s.startup.firstThroughput > 0 {
		statistics.throughputs = append(statistics.throughputs, s.startup.firstThroughput)
	}
	if s.startup.startDelay > 0 {
		statistics.startDelays = append(statistics.startDelays, s.startup.startDelay)
	}
	statistics.fastConcurrency = max(statistics.fastConcurrency, s.startup.fastConcurrency)
	s.startup.firstThroughput, s.startup.startDelay, s.startup.fastConcurrency = 0, 0, 0
	if !s.startup.isRunning && s.startup.isConfirmed {
		statistics.confirmedCount++
	} else if !s.startup.isRunning {
		statistics.silentCount++
		if s.startup.isDownloading {
			statistics.departedCount++
		}
	}
	return !s.startup.isRunning
}

// startupStatistics sums one tick's startup events.
type startupStatistics struct {
	confirmedCount, silentCount, departedCount float64
	throughputs                                []float64
	startDelays                                []time.Duration
	fastConcurrency                            int64
}

// ramp limits the sessions that start at once. Controller.mu guards it, except for running.
type ramp struct {
	// started holds the sessions that Tick has not yet moved to running.
	started, running []*Session
	// confirmedCount and silentCount are the recent startups, exponentially decayed. departedCount is
	// the part of silentCount that had fetched a segment.
	confirmedCount, silentCount, departedCount float64
	updatedAt, deferredAt                      time.Time
	// window is the number of sessions that may start at once until windowExpiresAt.
	window          int64
	windowExpiresAt time.Time
	// startDelays holds those of the latest sessions, and startDelay is their median.
	startDelays []time.Duration
	startDelay  time.Duration
	// handshakesKeptUpAt is the latest tick with a short handshake queue.
	handshakesKeptUpAt time.Time
}

// tickStartups visits every starting session. The caller does not hold c.mu.
func (c *Controller) tickStartups(now time.Time) (statistics startupStatistics) {
	c.mu.Lock()
	c.ramp.running, c.ramp.started = append(c.ramp.running, c.ramp.started...), nil
	recentThroughput := c.congestion.recentRate
	c.mu.Unlock()
	c.ramp.running = slices.DeleteFunc(c.ramp.running, func(session *Session) bool { return session.tickStartup(now, recentThroughput, &statistics) })
	return statistics
}

func (r *ramp) update(now time.Time, latest *startupStatistics, handshakeDelay time.Duration) {
	if handshakeDelay <= maxHandshakeDelay {
		r.handshakesKeptUpAt = now
	}
	decay := math.Exp(-max(now.Sub(r.updatedAt), 0).Seconds() / outcomeRetention.Seconds())
	r.confirmedCount, r.silentCount = r.confirmedCount*decay+latest.confirmedCount, r.silentCount*decay+latest.silentCount
	r.departedCount, r.updatedAt = r.departedCount*decay+latest.departedCount, now
	if len(latest.startDelays) > 0 {
		r.startDelays = append(r.startDelays, latest.startDelays...)
		r.startDelays = r.startDelays[max(len(r.startDelays)-startupSampleCount, 0):]
		r.startDelay = slices.Sorted(slices.Values(r.startDelays))[len(r.startDelays)/2]
	}
	// A transfer that was fast beside n other startups shows that twice as many would still keep up.
	if window := 2 * latest.fastConcurrency; window >= r.window || now.After(r.windowExpiresAt) {
		r.window, r.windowExpiresAt = window, now.Add(windowRetention)
	}
}

// isRampOpen reports whether one more session may start now. The caller holds c.mu.
func (c *Controller) isRampOpen(now time.Time) bool {
	if surgeTime := c.ramp.updatedAt.Sub(c.ramp.handshakesKeptUpAt); surgeTime > 0 && surgeTime < maxHandshakeSurge {
		return false
	}
	// A starting session counts three times, because it downloads three segments at once.
	demand, provenRate := float64(c.demand.Load()), c.throughput.measurePeak(now)
	if demand+float64(2*c.startingDemand.Load()+3*c.joinRate) <= provenShare*provenRate {
		return true
	}
	isCongested := now.Before(c.congestion.congestedUntil)
	// On a full link, startups need spare bandwidth to catch up, so the last viewers enter one by one.
	if startingDemand := float64(c.startingDemand.Load()); isCongested && startingDemand > 0 &&
		demand+2*startingDemand > c.capacity.rate {
		return false
	}
	// Clients that only join, or fetch one segment, can never prove a throughput. Those that have fetched
	// nothing may merely be late, so they open the ramp step by step.
	startingCount, minSilentCount := c.startingCount.Load(), 2*c.ramp.confirmedCount+minStartingCount/2
	if !isCongested && (c.ramp.departedCount > minSilentCount ||
		c.ramp.silentCount > minSilentCount && float64(startingCount) < silentGrowthFactor*c.ramp.silentCount) {
		return true
	}
	// Otherwise a few sessions at a time probe for more. Viewers whose own links are slow prove little
	// each, so their number doubles as long as they are not slowed down.
	canFewFillLink := 8*c.congestion.highestRate > provenRate && (isCongested || c.congestion.hasLocalViewers(float64(c.highestRate.Load())))
	// One transfer can be fast by chance, so the window must agree with what all of them have proven.
	startupRate := min(minStartupFactor*float64(c.highestRate.Load()), c.congestion.highestRate/2) // Their own links may be slow.
	provenCount := provenRate / startupRate * (1 + c.ramp.startDelay.Seconds()/nearbyStartDelay.Seconds())
	mayBeSmallLink := provenRate < smallLinkFactor*float64(c.highestRate.Load())
	isInWindow := startingCount < c.ramp.window && (!mayBeSmallLink || float64(startingCount) < provenCount) && demand < 1.6*provenRate && c.congestion.slowdown < 3 && !canFewFillLink
	if isInWindow || startingCount < minStartingCount+(c.viewerCount.Load()-startingCount)/16 {
		return true
	}
	c.ramp.deferredAt = now
	return false
}
