package failover

import (
	"time"

	"github.com/segrelay/segrelay/internal/peer"
)

// parent is the policy's view of one node of the tier above. All times are on the policy's clock.
type parent struct {
	name        string
	observation Observation

	activeAt     time.Duration // when bytes last arrived, or the watch started
	pausedAt     time.Duration // when a heartbeat was last overdue by minDeadline
	isSilent     bool          // it missed a deadline without sending anything, and has sent nothing since
	isHealthy    bool          // connected and not silent
	failure      Reason        // empty while healthy or within the grace period
	isReady      bool          // healthy, announces readiness and is not draining
	readinessAt  time.Duration // when isReady last changed
	penalty      time.Duration
	penaltyUntil time.Duration
	// ownTransfer measures the link from the parent, and upperTransfer the links above it.
	ownTransfer, upperTransfer transfer

	// The remaining fields describe the present Update.
	newByteCount, newProgressBytes int64
	isSource                       bool // a fetch of a next record is running at it
	isAhead                        bool // it could replace the source of a due record
	isBetter                       bool // it could replace the parent for an overdue record
}

// startWatch resets everything but the penalty.
func (p *parent) startWatch(clock time.Duration) {
	*p = parent{name: p.name, penalty: p.penalty, penaltyUntil: p.penaltyUntil, activeAt: clock, readinessAt: clock}
}

// observe derives the parent's health, with margin added to the timeouts. isResuming excuses a
// broken connection, because a parent closes the connection of a child that was paused.
func (p *parent) observe(observation Observation, clock, margin time.Duration, isResuming bool) {
	previous := p.observation
	p.observation, p.newByteCount, p.newProgressBytes = observation, 0, 0
	if observation.Connected && previous.Connected {
		p.newByteCount = max(int64(observation.ByteCount-previous.ByteCount), 0)
		p.newProgressBytes = max(observation.Announcement.ProgressBytes-previous.Announcement.ProgressBytes, 0)
	}
	if observation.Connected && (observation.ByteCount != previous.ByteCount || !previous.Connected) {
		p.activeAt, p.isSilent = max(p.activeAt, clock-observation.IdleTime), false
	} else if p.isHealthy && !observation.Connected {
		p.activeAt = clock // The end of the connection has just arrived.
	}
	if observation.Connected && clock-p.activeAt > peer.HeartbeatInterval+minDeadline {
		p.pausedAt = clock
	}
	p.isHealthy, p.failure, p.isSource, p.isAhead, p.isBetter = false, "", false, false, false
	switch {
	case observation.Connected && clock-p.activeAt >= SilenceTimeout+margin:
		if p.failure = ReasonSilent; p.isSilent {
			p.penalty, p.penaltyUntil = 0, 0 // The watch shows this failure, so it will show the recovery too.
		}
	case observation.Connected && p.isSilent:
		p.failure = ReasonSilent
	case observation.Connected:
		p.isHealthy = true
	case isResuming:
	case observation.Broken || clock-p.activeAt >= connectTimeout+margin:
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
