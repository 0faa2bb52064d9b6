package session

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

const (
	// A join that requests nothing, or whose peer reads nothing, for unusedJoinTimeout holds back no other.
	unusedJoinTimeout = 700 * time.Millisecond
	// distantStartTime is the time within which TCP shows that the segments of distant viewers have filled the link.
	distantStartTime = 450 * time.Millisecond
)

// pathShare is a session's part in Table.pathRate and Table.startingRate.
type pathShare struct {
	rate, startingRate int64
	// highestRate is the measured rate of the stream's highest rendition at the join, or 0 once the session has started.
	highestRate float64
}

// ShouldHoldJoin reports whether a join with highest, as in Join, must wait until earlier ones have shown that there is room.
func (t *Table) ShouldHoldJoin(highest *Media, heldDuration time.Duration) bool {
	claim := admission.Claim{Demand: highest.Demand, IsJoining: true}
	pathRate, startingRate := float64(t.pathRate.Load()), float64(t.startingRate.Load())
	mustWait, needsProof := t.controller.CheckProof(claim, pathRate, startingRate, heldDuration)
	if needsProof {
		t.needsProof.Store(true)
	}
	return mustWait
}

// ComputeJoinDelay returns when to examine a join again that has been held for heldDuration. It is not positive if the join must be refused.
func ComputeJoinDelay(heldDuration time.Duration) time.Duration {
	return min(admission.TickInterval, admission.MaxJoinDelay-heldDuration)
}

func (m *Media) getMeasuredRate() float64 { return cmp.Or(m.MeasuredRate, m.Demand.ByteRate) }

// updatePathShare follows the session's state. A proxy shares its rate equally among the downloads, and a starting player
// downloads without a break, so it takes as much as a viewer of the highest rendition.
func (s *Session) updatePathShare(now time.Time) {
	t, share := &s.transfers, &s.pathShare
	age, startTime := now.Sub(s.startedAt), 2*s.reserved.Duration
	if t.isDistant() {
		startTime = distantStartTime
	}
	if hasFilledBuffer := s.receipts.hasReceived && !s.isStarting; hasFilledBuffer || age > startTime {
		share.highestRate = 0
	}
	isUnused := t.requestedAt.IsZero() || !s.receipts.hasReceived && t.openCount > 0 && !t.isDistant()
	rate, startingRate := int64(max(s.reserved.getMeasuredRate(), share.highestRate)), int64(share.highestRate)
	if !s.isActive || isUnused && now.Sub(s.lastActiveAt) > unusedJoinTimeout {
		rate, startingRate = 0, 0
	}
	if change := rate - share.rate; float64(max(change, -change)) > rateTolerance*float64(rate) {
		share.rate = rate
		s.table.pathRate.Add(change)
	}
	if startingRate != share.startingRate {
		s.table.startingRate.Add(startingRate - share.startingRate)
		share.startingRate = startingRate
	}
}
