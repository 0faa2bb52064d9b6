package failover

import "time"

// parent is the policy's view of one node of the tier above. All times are on the policy's clock.
type parent struct {
	name        string
	observation Observation

	activeAt     time.Duration // when bytes last arrived
	graceUntil   time.Duration // until then, a watch that is not connected has not failed
	isHealthy    bool          // connected and not silent
	failure      Reason        // empty while healthy or within the grace period
	isReady      bool          // healthy, announces readiness and is not draining
	readinessAt  time.Duration // when isReady last changed
	penalty      time.Duration
	penaltyUntil time.Duration
}

// startWatch resets everything but the penalty.
func (p *parent) startWatch(clock time.Duration) {
	*p = parent{name: p.name, penalty: p.penalty, penaltyUntil: p.penaltyUntil, graceUntil: clock + connectTimeout, readinessAt: clock}
}

// observe derives the parent's health. isResuming extends the grace period to a broken connection,
// because a parent closes the connection of a child that was paused.
func (p *parent) observe(observation Observation, clock time.Duration, isResuming bool) {
	if observation.ActivityCount != p.observation.ActivityCount || !p.observation.Connected {
		p.activeAt = clock
	}
	p.observation = observation
	p.isHealthy, p.failure = false, ""
	switch {
	case observation.Connected && clock-p.activeAt >= SilenceTimeout:
		p.failure = ReasonSilent
	case observation.Connected:
		p.isHealthy = true
	case isResuming:
	case observation.Broken || clock >= p.graceUntil:
		p.failure = ReasonConnection
	}
	if isReady := p.isHealthy && observation.Announcement.Ready && !observation.Announcement.Draining; isReady != p.isReady {
		p.isReady, p.readinessAt = isReady, clock
	}
}

// penalize doubles the penalty, unless the last one ended more than maxPenalty ago.
func (p *parent) penalize(clock time.Duration) {
	if clock-p.penaltyUntil > maxPenalty {
		p.penalty = 0
	}
	p.penalty = min(max(2*p.penalty, minPenalty), maxPenalty)
	p.penaltyUntil = clock + p.penalty
}

func (p *parent) isPenalized(clock time.Duration) bool { return clock < p.penaltyUntil }

// isUsable reports whether the parent counts as one of the two that a node must watch.
func (p *parent) isUsable(clock time.Duration) bool {
	return p.failure == "" && !p.observation.Announcement.Draining && !p.isPenalized(clock)
}
