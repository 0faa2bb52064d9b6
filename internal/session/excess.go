package session

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// GetMoveReason returns why the node's capacity requires the session to use another edge, if one can take it.
func (s *Session) GetMoveReason() admission.MoveReason {
	isSelected := s.getAction() != admission.ActionNone
	switch {
	case (isSelected || s.table.controller.IsOverbooked()) && s.IsJoining():
		return admission.MoveFull
	case isSelected:
		return admission.MoveOverloaded
	}
	return admission.MoveNone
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

const sheddingRankCount = 3

// getSheddingRank puts the viewers of whole segments first, whose buffers cover a move, and those who cannot step down last.
func (s *Session) getSheddingRank() int {
	switch {
	case s.hasFixedRendition.Load():
		return 2
	case s.usesParts.Load():
		return 1
	}
	return 0
}

// markExcess applies shedding to the newest sessions, and clears the marks of the previous Tick that it no longer needs.
// They go in the order of getSheddingRank.
func (t *Table) markExcess(shedding admission.Shedding) {
	var marked []*Session
	t.markCount++
	for rank := range sheddingRankCount {
		for _, session := range slices.Backward(t.sessions.visited) {
			if shedding.IsComplete() {
				break
			}
			session.mu.Lock()
			if session.isActive && session.getSheddingRank() == rank {
				session.action.Store(int32(shedding.SelectAction(session.claim, session.reserved.MinDemand)))
				session.markCount, marked = t.markCount, append(marked, session)
			}
			session.mu.Unlock()
		}
	}
	for _, session := range t.marked {
		if session.markCount != t.markCount {
			session.action.Store(int32(admission.ActionNone))
		}
	}
	t.marked = marked
}
