package failover

import (
	"math"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
)

// Policy holds one node's choice of parent. It is not safe for concurrent use.
type Policy struct {
	options Options
	ranking []*parent
	watched []*parent // in the order of ranking; a parent that a reload removed comes last
	current *parent

	// clock counts the time for which this node has been running. The fields below are its values.
	clock       time.Duration
	updatedAt   time.Time
	resumeUntil time.Duration
	switchedAt  time.Duration
	contactAt   time.Duration // when a watched node was last heard
	// originContactAt is when a watched node last led to a ready origin, and lackedOriginAt when none did.
	originContactAt, lackedOriginAt time.Duration
	// newSegmentAt is when a highestEnd last rose, other than from 0.
	newSegmentAt time.Duration
	// announcedAt is when the newest message on a healthy watch was sent. Without a healthy watch it equals clock.
	announcedAt time.Duration
	// availableAt is the estimated time since which a parent has held a record that this Update first sees announced.
	availableAt time.Duration
	// deliveredDueAt is the latest time at which a record became due that has since arrived.
	deliveredDueAt time.Duration

	progress       map[Key]*progress
	streams        map[string]*stream
	isDisconnected bool
	isCorrupt      bool // the current parent sent a wrong segment since the last Update

	// carriedByteRate is the highest rate of all streams with which the node has been current.
	carriedByteRate int64

	// overloadMargin is added to the timeouts for leaving a parent, for probing another and for isolation.
	overloadMargin time.Duration
	// lateness is the decaying maximum of Input.Lateness.
	lateness time.Duration

	// certainAt is the last time at which no stream was stalled, or a parent covered its upper tier.
	certainAt     time.Duration
	probeIndex    int
	probeUntil    time.Duration
	probeDuration time.Duration
}

// New returns a policy that has no parent yet.
func New(options Options) *Policy {
	policy := &Policy{options: options, progress: map[Key]*progress{}, streams: map[string]*stream{}}
	policy.SetRanking(options.Ranking, options.Depth)
	return policy
}

// SetRanking applies a reloaded cluster file. The node keeps its parent until a better one is connected.
func (p *Policy) SetRanking(names []string, depth int) {
	parentsByName := map[string]*parent{}
	for _, candidate := range slices.Concat(p.ranking, p.watched) {
		parentsByName[candidate.name] = candidate
	}
	p.options.Depth, p.ranking = depth, nil
	for _, name := range names {
		if parentsByName[name] == nil {
			parentsByName[name] = &parent{name: name}
		}
		p.ranking = append(p.ranking, parentsByName[name])
	}
}

// ReportCorruption records that the named node sent a wrong segment.
func (p *Policy) ReportCorruption(name string) {
	for _, watched := range p.watched {
		if watched.name == name {
			watched.penalize(p.clock)
			p.isCorrupt = p.isCorrupt || watched == p.current
		}
	}
}

// Update returns the decision for input at time now.
func (p *Policy) Update(now time.Time, input Input) Decision {
	step := p.advanceClock(now, input.Lateness)
	p.observeWatches(input.Watches)
	p.updateAnnouncementTimes()
	decision := Decision{OverloadMargin: p.overloadMargin, NextUpdate: peer.HeartbeatInterval}
	p.measureProgress(input.Heads, step, &decision)
	p.checkBackfillDeadlines()
	if next, reason := p.chooseParent(); next != nil {
		decision.Switch = p.switchTo(next, reason)
	}
	p.isCorrupt = false
	p.chooseWatches(p.needsProbe())
	decision.CoversUpperTier = p.coversUpperTier()

	if p.current == nil || !p.current.isReady || p.clock-p.current.activeAt > peer.HeartbeatInterval+UpdateInterval {
		decision.NextUpdate = min(decision.NextUpdate, UpdateInterval)
	}
	if p.current != nil {
		decision.Parent = p.current.name
		decision.FailoverMargin = max(p.overloadMargin, p.current.observation.Announcement.FailoverMargin)
	}
	for _, watched := range p.watched {
		decision.Watches = append(decision.Watches, watched.name)
		if watched.isHealthy && watched == p.current {
			decision.Healthy = slices.Insert(decision.Healthy, 0, watched.name)
		} else if watched.isHealthy {
			decision.Healthy = append(decision.Healthy, watched.name)
		}
	}
	p.updateIsolation(&decision, input.LocalFault)
	return decision
}

// advanceClock adds the time since the last update in which the node was running, and returns it.
func (p *Policy) advanceClock(now time.Time, lateness time.Duration) (step time.Duration) {
	if !p.updatedAt.IsZero() {
		elapsed := now.Sub(p.updatedAt)
		lateness = max(lateness, elapsed-peer.HeartbeatInterval, 0)
		step = max(elapsed-lateness, 0)
		p.clock += step
		p.lateness = time.Duration(float64(p.lateness) * math.Exp2(-float64(step)/float64(latenessHalfLife)))
		if lateness < pauseThreshold {
			p.lateness = max(p.lateness, lateness)
		} else {
			p.resumeUntil, p.contactAt = p.clock+connectTimeout, p.clock
			clear(p.progress)
		}
	}
	p.updatedAt = now
	return step
}

func (p *Policy) observeWatches(observations map[string]Observation) {
	p.updateOverloadMargin(observations)
	for _, watched := range p.watched {
		wasHealthy := watched.isHealthy
		watched.observe(observations[watched.name], p.clock, p.overloadMargin, p.clock < p.resumeUntil)
		if wasHealthy || watched.isHealthy {
			p.contactAt = max(p.contactAt, watched.activeAt)
		}
	}
}

// chooseParent returns the parent to switch to and why, or nil.
func (p *Policy) chooseParent() (*parent, Reason) {
	if p.current == nil {
		// Wait for the best-ranked node that has not failed, so that a healthy tree starts as it is ranked.
		for _, candidate := range p.watched {
			if candidate.failure == "" && !candidate.isHealthy {
				return nil, ""
			}
			if candidate.isHealthy && !candidate.observation.Announcement.Draining {
				return candidate, ReasonStart
			}
		}
		return nil, ""
	}
	fallback := p.findBest(p.watched)
	switch {
	case fallback == nil:
		return nil, ""
	case p.current.failure != "":
		return fallback, p.current.failure
	case p.isCorrupt:
		return fallback, ReasonCorrupt
	}
	betterNodes := slices.DeleteFunc(slices.Clone(p.watched), func(watched *parent) bool { return !watched.isBetter })
	if better := p.findBest(betterNodes); better != nil && p.clock >= p.resumeUntil {
		if p.clock-p.current.activeAt >= minDeadline-UpdateInterval {
			return better, ReasonSilent
		}
		return better, ReasonLag
	}
	switch {
	case !fallback.isReady:
		return nil, ""
	case p.current.observation.Announcement.Draining:
		return fallback, ReasonDraining
	case !p.current.isReady && fallback.isAhead && p.hasIsolatedStream():
		return fallback, ReasonNotReady // Viewers would get 503 throughout readinessTimeout.
	case !p.current.isReady && p.clock-max(p.current.readinessAt, fallback.readinessAt, p.resumeUntil) > readinessTimeout+p.overloadMargin:
		return fallback, ReasonNotReady
	case !p.mayFailBack(fallback):
		return nil, ""
	case !slices.Contains(p.ranking, p.current):
		return fallback, ReasonRemoved
	}
	return fallback, ReasonFailback
}

func (p *Policy) hasIsolatedStream() bool {
	for _, state := range p.streams {
		if state.isIsolated {
			return true
		}
	}
	return false
}

// findBest returns the best-ranked healthy candidate other than the current parent. It prefers one
// that is ready, then one without a penalty.
func (p *Policy) findBest(candidates []*parent) *parent {
	var best *parent
	bestScore := 0
	for _, candidate := range candidates {
		if candidate == p.current || !candidate.isHealthy {
			continue
		}
		score := 1
		if candidate.isReady {
			score += 2
		}
		if !candidate.isPenalized(p.clock) {
			score++
		}
		if score > bestScore {
			best, bestScore = candidate, score
		}
	}
	return best
}

// mayFailBack reports whether candidate outranks the current parent, is stable, and holds
// everything that a watched node has held for minDeadline.
func (p *Policy) mayFailBack(candidate *parent) bool {
	rank, currentRank := slices.Index(p.ranking, candidate), slices.Index(p.ranking, p.current)
	outranksCurrent := rank >= 0 && (currentRank < 0 || rank <= currentRank)
	stableAt := max(candidate.readinessAt, p.switchedAt) + stableDuration
	if !outranksCurrent || p.clock < max(stableAt, candidate.penaltyUntil)+p.options.FailbackJitter {
		return false
	}
	if currentRank >= 0 && p.clock < candidate.pausedAt+stableDuration {
		return false // Pauses below SilenceTimeout do not change its readiness.
	}
	for key, state := range p.progress {
		if state.stream.lag.isLate && currentRank >= 0 {
			return false // The search for a better parent is still running.
		}
		requiredEnd := max(state.announcedEnd, state.head.NextMSN)
		if p.clock-state.highestEndAt < minDeadline || requiredEnd > state.highestEnd {
			requiredEnd-- // With many streams, some announcement is always on its way.
		}
		if offered, isOffered := candidate.getRange(key, state.head); state.announcedEnd > 0 && (!isOffered || offered.Last+1 < requiredEnd) {
			return false
		}
	}
	return true
}

func (p *Policy) switchTo(next *parent, reason Reason) *Switch {
	change := &Switch{To: next.name, Reason: reason}
	if p.current != nil {
		change.From = p.current.name
	}
	hasMissedDeadline := reason == ReasonLag || reason == ReasonSilent && p.current.isHealthy
	if hasMissedDeadline {
		p.current.penalize(p.clock)
	}
	if reason == ReasonSilent {
		p.current.isSilent = true
	}
	for _, state := range p.streams {
		switch {
		case hasMissedDeadline && state.lag.isOverdue:
			state.backoff = min(state.backoff*backoffFactor, maxBackoff)
		case p.current != nil && p.current.failure != "":
			state.backoff = backoffFactor // The parent that was left explains any lateness so far.
		}
	}
	p.current, p.switchedAt = next, p.clock
	return change
}

// chooseWatches keeps the current parent, the sources of running fetches, and the ranking's prefix that contains two usable nodes. The
// unusable ones in it stay watched for failback. While needsProbe, one further node is probed in rotation.
func (p *Policy) chooseWatches(needsProbe bool) {
	previous := p.watched
	p.watched = nil
	watch := func(candidate *parent) {
		if !slices.Contains(previous, candidate) {
			candidate.startWatch(p.clock)
		}
		p.watched = append(p.watched, candidate)
	}
	prefixLength := 0
	for usableCount := 0; usableCount < 2 && prefixLength < len(p.ranking); prefixLength++ {
		watch(p.ranking[prefixLength])
		if p.ranking[prefixLength].isUsable(p.clock) {
			usableCount++
		}
	}
	rest := p.ranking[prefixLength:]
	probe := p.chooseProbe(rest, needsProbe)
	for _, candidate := range rest {
		if candidate == p.current || candidate == probe || candidate.isSource {
			watch(candidate)
		}
	}
	for _, removed := range previous {
		if (removed == p.current || removed.isSource) && !slices.Contains(p.watched, removed) {
			watch(removed)
		}
	}
}
