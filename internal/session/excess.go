package session

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// ShouldMove reports whether the session should use another edge if one has room: the node is late, or has
// found its limit between the session's join and its first request.
func (s *Session) ShouldMove() bool {
	return s.getAction() != admission.ActionNone || s.table.controller.IsOverbooked() && s.IsJoining()
}

// ReserveLowestRendition activates a session whose playlist no edge had room for, if it fits with its lowest
// rendition once others step down too. It reports whether it did.
func (s *Session) ReserveLowestRendition(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	claim := admission.Claim{Demand: s.reserved.MinDemand}
	if s.isActive || s.isRemoved.Load() || !s.table.controller.AdmitLowest(claim, s.hasMoved && s.playedRendition != "") {
		return false
	}
	s.activate(&s.reserved, claim, now)
	s.isArriving, s.hasOnlyLowest, s.played.presentAt = false, true, now
	return true
}

func (s *Session) mustStepDown() bool {
	return s.hasOnlyLowest || s.getAction() == admission.ActionStepDown || s.mustReturnReserve()
}

func (s *Session) getAction() admission.Action { return admission.Action(s.action.Load()) }

// markExcess selects the newest of sessions, which holds the oldest first, until they cover excess. It clears the other marks.
// Sessions with a fixed rendition follow all others.
func markExcess(sessions []*Session, excess admission.Excess) {
	markSessions(sessions, false, &excess)
	markSessions(sessions, true, &excess)
}

func markSessions(sessions []*Session, hasFixedRendition bool, excess *admission.Excess) {
	for _, session := range slices.Backward(sessions) {
		session.mu.Lock()
		if session.isActive && session.hasFixedRendition.Load() == hasFixedRendition {
			session.action.Store(int32(excess.SelectAction(session.claim, session.reserved.MinDemand)))
		}
		session.mu.Unlock()
	}
}

// expireMarks takes the sessions of a node that has been on time for age. The marked ones no longer step down, but still move
// at their next reload. Otherwise the newest would stay in place of older ones that reloaded earlier. It reports whether any mark remains.
func expireMarks(sessions []*Session, age time.Duration) (hasMarks bool) {
	for _, session := range sessions {
		session.mu.Lock()
		action := admission.ActionNone
		if session.getAction() != admission.ActionNone && age < session.reserved.Duration {
			action, hasMarks = admission.ActionMove, true
		}
		session.action.Store(int32(action))
		session.mu.Unlock()
	}
	return hasMarks
}
