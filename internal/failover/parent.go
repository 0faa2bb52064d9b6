package failover

import "time"

// parent is the policy's view of one node of the tier above. All times are on the policy's clock.
type parent struct {
	name        string
	observation Observation

	activeAt     time.Duration // when bytes last arrived, or the watch started
	timedOutAt   time.Duration // when failure was last empty
	isHealthy    bool          // connected and not silent
	failure      Reason        // empty while healthy or within the grace period
	isReady      bool          // healthy, announces readiness and is not draining
	readinessAt  time.Duration // when isReady last changed
	penalty      time.Duration
	penaltyUntil time.Duration
}

// startWatch resets everything but the penalty.
func (p *parent) startWatch(clock time.Duration) {
	*p = parent{name: p.name, penalty: p.penalty, penaltyUntil: p.penaltyUntil, activeAt: clock, readinessAt: clock}
}

// observe derives the parent's health, with the timeouts doubled backoff times. isResuming excuses a
// broken connection, because a parent closes the connection of a child that was paused. It reports
// whether the parent answered soon after a timeout.
func (p *parent) observe(observation Observation, clock time.Duration, backoff int, margin time.Duration, isResuming bool) (wasSlow bool) {
	if observation.Connected && (observation.ActivityCount != p.observation.ActivityCount || !p.observation.Connected) {
		wasSlow = p.failure != "" && !p.observation.Broken && clock-p.timedOutAt < 2*SilenceTimeout<<backoff
		p.activeAt = clock
	}
	if p.failure == "" {
		p.timedOutAt = clock
	}
	p.observation = observation
	p.isHealthy, p.failure = false, ""
	switch {
	case observation.Connected && clock-p.activeAt >= SilenceTimeout<<backoff+margin:
		p.failure = ReasonSilent
	case observation.Connected:
		p.isHealthy = true
	case isResuming:
	case observation.Broken || clock-p.activeAt >= connectTimeout<<backoff+margin:
		p.failure = ReasonConnection
	}
	if isReady := p.isHealthy && observation.Announcement.Ready && !observation.Announcement.Draining; isReady != p.isReady {
		p.isReady, p.readinessAt = isReady, clock
	}
	return wasSlow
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
