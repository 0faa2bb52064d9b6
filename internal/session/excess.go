package session

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// excessAction is what a late node asks of one of its newest sessions.
type excessAction = int32

const (
	actionNone excessAction = iota
	// actionMove sends the session to another edge if one has room.
	actionMove
	// actionStepDown also refuses all but its lowest rendition while it stays.
	actionStepDown
)

// ShouldMove reports whether the session should use another edge if one has room: the node is late, or has
// found its limit between the session's join and its first request.
func (s *Session) ShouldMove() bool {
	return s.action.Load() != actionNone || s.table.controller.IsOverbooked() && s.IsJoining()
}

// ReserveLowestRendition activates a session whose playlist no edge had room for, if it fits with its lowest
// rendition once others step down too. It reports whether it did.
func (s *Session) ReserveLowestRendition(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	claim := admission.Claim{Demand: s.reserved.MinDemand}
	if s.isActive || s.isRemoved.Load() || !s.table.controller.AdmitLowest(claim) {
		return false
	}
	s.activate(s.reserved, claim, now)
	s.isArriving, s.hasOnlyLowest = false, true
	return true
}

func (s *Session) mustStepDown() bool { return s.hasOnlyLowest || s.action.Load() == actionStepDown }

// markExcess selects the newest of sessions, which holds the oldest first, until they cover excess. It clears the other marks.
func markExcess(sessions []*Session, excess admission.Excess) {
	moving, steppingDown := excess, excess
	for _, session := range slices.Backward(sessions) {
		action := actionNone
		session.mu.Lock()
		if session.isActive && moving.Exists() {
			action = actionMove
		}
		if session.isActive && excess.MayStepDown && steppingDown.Exists() {
			action = actionStepDown
		}
		if action != actionNone && !session.claim.IsJoining {
			moving.Remove(session.claim.Demand)
			steppingDown.Remove(session.claim.Demand.Subtract(session.reserved.MinDemand))
		}
		session.action.Store(action)
		session.mu.Unlock()
	}
}
