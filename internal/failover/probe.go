package failover

import (
	"slices"
	"time"
)

// A stream usually stalls at its source, for every node at once. A probe costs a TLS handshake, so a whole tier must not
// start one. Only the highest tier that may find a better parent searches, and the tiers below it wait.

// needsProbe reports whether the node should watch a further parent, in rotation.
func (p *Policy) needsProbe() bool {
	hasUnreadyParent := p.current != nil && !p.current.isReady && p.clock-p.current.readinessAt >= p.overloadMargin
	isInDoubt := p.hasStalledStream() && !p.hasCoveringParent()
	if !isInDoubt {
		p.certainAt = p.clock
	}
	// The tier below the origins watches all of them, so the search begins in the next. A takeover ends a stall meanwhile.
	delay := time.Duration(max(p.options.Depth-2, 0)) * (minProbeDuration + p.options.FailbackJitter)
	return hasUnreadyParent || isInDoubt && p.clock-p.certainAt >= delay
}

func (p *Policy) hasCoveringParent() bool {
	return slices.ContainsFunc(p.watched, func(watched *parent) bool { return watched.isReady && watched.observation.Announcement.CoversUpperTier })
}

// coversUpperTier reports whether this node gets, or will find with its probes, whatever the tier above holds. A node
// that it cannot reach may be running, and may have the stream from an origin that no other reaches.
func (p *Policy) coversUpperTier() bool {
	return p.hasCoveringParent() || !slices.ContainsFunc(p.watched, func(watched *parent) bool { return watched.failure != "" })
}

func (p *Policy) chooseProbe(candidates []*parent, needsProbe bool) *parent {
	if !needsProbe || len(candidates) == 0 {
		p.probeIndex, p.probeUntil, p.probeDuration = -1, 0, 0
		return nil
	}
	// A probed node that is ahead stays until the record arrives or its deadline passes.
	if p.clock >= p.probeUntil && (p.probeIndex < 0 || !candidates[p.probeIndex%len(candidates)].isAhead) {
		p.probeDuration = min(max(p.probeDuration*5/4, minProbeDuration), maxProbeDuration)
		p.probeIndex, p.probeUntil = p.probeIndex+1, p.clock+p.probeDuration
	}
	return candidates[p.probeIndex%len(candidates)]
}
