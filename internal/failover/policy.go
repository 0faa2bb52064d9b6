package failover

import (
	"slices"
	"time"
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
	settleUntil time.Duration
	switchedAt  time.Duration
	healthyAt   time.Duration

	progress       map[Key]*progress
	streams        map[string]*stream
	isDisconnected bool
	isCorrupt      bool // the current parent sent a wrong segment since the last Update

	// overloadMargin is added to the timeouts for leaving a parent, for probing another and for isolation.
	overloadMargin   time.Duration
	silenceBackoff   int
	silenceBackoffAt time.Duration

	probeIndex    int
	probeUntil    time.Duration
	probeDuration time.Duration
}

// New returns a policy that has no parent yet.
func New(options Options) *Policy {
	policy := &Policy{options: options, progress: map[Key]*progress{}}
	policy.SetRanking(options.Ranking, options.LagTimeout)
	return policy
}

// SetRanking applies a reloaded cluster file. The node keeps its parent until a better one is connected.
func (p *Policy) SetRanking(names []string, lagTimeout time.Duration) {
	known := map[string]*parent{}
	for _, candidate := range slices.Concat(p.ranking, p.watched) {
		known[candidate.name] = candidate
	}
	p.options.LagTimeout, p.ranking = lagTimeout, nil
	for _, name := range names {
		if known[name] == nil {
			known[name] = &parent{name: name}
		}
		p.ranking = append(p.ranking, known[name])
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
	p.advanceClock(now)
	p.observeWatches(input.Watches)
	decision := Decision{Abandoned: p.measureLag(input.Heads), OverloadMargin: p.overloadMargin}
	if next, reason := p.chooseParent(input.Heads); next != nil {
		decision.Switch = p.switchTo(next, reason)
	}
	p.isCorrupt = false
	p.chooseWatches(p.hasStalledStream() || p.current != nil && !p.current.isReady && p.clock-p.current.readinessAt >= p.overloadMargin)

	if p.current != nil {
		decision.Parent = p.current.name
	}
	for _, watched := range p.watched {
		decision.Watches = append(decision.Watches, watched.name)
		if watched.isHealthy && watched == p.current {
			decision.Healthy = slices.Insert(decision.Healthy, 0, watched.name)
		} else if watched.isHealthy {
			decision.Healthy = append(decision.Healthy, watched.name)
		}
	}
	p.updateIsolation(&decision)
	return decision
}

func (p *Policy) advanceClock(now time.Time) {
	if !p.updatedAt.IsZero() {
		elapsed := now.Sub(p.updatedAt)
		p.clock += min(elapsed, maxClockStep)
		if elapsed > SilenceTimeout+UpdateInterval {
			p.resumeUntil, p.healthyAt = p.clock+connectTimeout, p.clock
			clear(p.progress)
		}
	}
	p.updatedAt = now
}

func (p *Policy) observeWatches(observations map[string]Observation) {
	p.overloadMargin = p.computeOverloadMargin(observations)
	isAnySlow := false
	for _, watched := range p.watched {
		margin := p.overloadMargin
		if watched == p.current && p.clock < p.settleUntil {
			margin = max(margin, SilenceTimeout)
		}
		isAnySlow = watched.observe(observations[watched.name], p.clock, p.silenceBackoff, margin, p.clock < p.resumeUntil) || isAnySlow
		if watched.isHealthy {
			p.healthyAt = p.clock
		}
	}
	switch {
	case isAnySlow:
		p.silenceBackoff, p.silenceBackoffAt = min(p.silenceBackoff+1, maxSilenceBackoff), p.clock
	case p.clock-p.silenceBackoffAt > silenceBackoffDuration:
		p.silenceBackoff, p.silenceBackoffAt = max(p.silenceBackoff-1, 0), p.clock
	}
}

// computeOverloadMargin returns a multiple of the second largest scheduling delay among the watched nodes.
// One node that lacks CPU time has failed, and its children leave it. If two do, a switch gains nothing,
// and its handshake and repeated fetches take more of their time.
func (p *Policy) computeOverloadMargin(observations map[string]Observation) time.Duration {
	var largest, second time.Duration
	for _, observation := range observations {
		delay := observation.Announcement.SchedulingDelay
		largest, second = max(largest, delay), max(second, min(largest, delay))
	}
	return min(second*overloadFactor, maxOverloadMargin)
}

// chooseParent returns the parent to switch to and why, or nil.
func (p *Policy) chooseParent(heads map[Key]Head) (*parent, Reason) {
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
	if holder := p.findBest(p.findLagHolders()); holder != nil {
		return holder, ReasonLag
	}
	switch {
	case !fallback.isReady:
		return nil, ""
	case p.current.observation.Announcement.Draining:
		return fallback, ReasonDraining
	case !p.current.isReady && p.clock-max(p.current.readinessAt, fallback.readinessAt, p.resumeUntil) > readinessTimeout+p.overloadMargin:
		return fallback, ReasonNotReady
	case !p.mayFailBack(fallback, heads):
		return nil, ""
	case !slices.Contains(p.ranking, p.current):
		return fallback, ReasonRemoved
	}
	return fallback, ReasonFailback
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
// everything that this node or any watch holds.
func (p *Policy) mayFailBack(candidate *parent, heads map[Key]Head) bool {
	rank, currentRank := slices.Index(p.ranking, candidate), slices.Index(p.ranking, p.current)
	if rank < 0 || currentRank >= 0 && rank > currentRank ||
		p.clock < max(max(candidate.readinessAt, p.switchedAt)+stableDuration, candidate.penaltyUntil)+p.options.FailbackJitter {
		return false
	}
	for key, head := range heads {
		offered, isOffered := candidate.getRange(key, head)
		for _, watched := range p.watched {
			if other, ok := watched.getRange(key, head); ok && (!isOffered || offered.Last < other.Last || offered.Last+1 < head.NextMSN) {
				return false
			}
		}
	}
	return true
}

func (p *Policy) switchTo(next *parent, reason Reason) *Switch {
	change := &Switch{To: next.name, Reason: reason}
	if p.current != nil {
		change.From = p.current.name
	}
	if reason.IsFailure() {
		p.settleUntil = p.clock + settleDuration
	}
	if reason == ReasonLag {
		p.current.penalize(p.clock)
	}
	for _, state := range p.streams {
		switch {
		case reason == ReasonLag && len(state.lag.holders) > 0:
			// If segments are still late after the switch, the cause may be the stream or this node's own link.
			state.lagBackoff = min(state.lagBackoff+1, maxLagBackoff)
		case reason != ReasonLag && reason != ReasonFailback:
			state.lagBackoff = 0 // The parent that was left explains the lateness.
		}
	}
	p.current, p.switchedAt = next, p.clock
	for _, state := range p.progress {
		state.heldByParent = nil
	}
	return change
}

// chooseWatches keeps the current parent and the ranking's prefix that contains two usable nodes. The
// unusable ones in it stay watched for failback. While isStalled, one further node is probed in rotation.
func (p *Policy) chooseWatches(isStalled bool) {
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
	probe := p.chooseProbe(rest, isStalled)
	for _, candidate := range rest {
		if candidate == p.current || candidate == probe {
			watch(candidate)
		}
	}
	if p.current != nil && !slices.Contains(p.watched, p.current) {
		watch(p.current)
	}
}

func (p *Policy) chooseProbe(candidates []*parent, isStalled bool) *parent {
	if !isStalled || len(candidates) == 0 {
		p.probeIndex, p.probeUntil, p.probeDuration = -1, 0, 0
		return nil
	}
	if p.clock >= p.probeUntil {
		// The duration covers one lag timeout, so that a probed node with a newer MSN becomes the parent.
		p.probeDuration = min(max(p.probeDuration*5/4, minProbeDuration), maxProbeDuration)
		lagBackoff := 0
		for _, state := range p.streams {
			lagBackoff = max(lagBackoff, state.lagBackoff)
		}
		p.probeIndex, p.probeUntil = p.probeIndex+1, p.clock+max(p.probeDuration, p.options.LagTimeout<<lagBackoff+connectTimeout)
	}
	return candidates[p.probeIndex%len(candidates)]
}
