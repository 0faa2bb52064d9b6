package failover

import (
	"slices"
	"time"
)

// stream holds what the policy decides for each followed stream by itself, so that a stream which
// cannot be fetched changes neither the timeouts nor the playlists of the others.
type stream struct {
	lag streamLag // of the present Update

	lagBackoff int
	lateAt     time.Duration
	isIsolated bool
	// hasSlowLink is true if a body arrived too slowly during the present isolation.
	hasSlowLink bool
}

// isTimely reports whether the stream shows that the parent and the link to it work.
func (s *stream) isTimely() bool { return s.lag.isAdvancing && !s.isIsolated }

// updateIsolation sets the three fields of decision that describe isolation. It reads decision.Healthy.
func (p *Policy) updateIsolation(decision *Decision) {
	hasHealthyParent := len(decision.Healthy) > 0
	timeout := isolationTimeout
	if slices.ContainsFunc(p.watched, func(watched *parent) bool { return watched.observation.Reconnecting }) {
		// A host without the process refuses at once. One that has just restarted it has a queue of handshakes.
		timeout = behindTimeout
	}
	p.isDisconnected = p.clock-p.healthyAt > timeout+p.overloadMargin || p.isDisconnected && !hasHealthyParent
	hasSlowLink := false
	for name, state := range p.streams {
		// Isolation ends only when the stream has caught up with a healthy parent.
		state.isIsolated = p.isDisconnected || state.lag.isBehind || state.isIsolated && (!hasHealthyParent || state.lag.isCatchingUp)
		state.hasSlowLink = state.isIsolated && (state.hasSlowLink || state.lag.isReceivingSlowly)
		hasSlowLink = hasSlowLink || state.hasSlowLink
		if state.isIsolated {
			if decision.IsolatedStreams == nil {
				decision.IsolatedStreams = map[string]bool{}
			}
			decision.IsolatedStreams[name] = true
		}
	}
	decision.Disconnected = p.isDisconnected
	decision.Isolated = p.isDisconnected || hasSlowLink || len(decision.IsolatedStreams) > 0 && !p.hasTimelyStream()
}

func (p *Policy) hasTimelyStream() bool {
	for _, state := range p.streams {
		if state.isTimely() {
			return true
		}
	}
	return false
}
