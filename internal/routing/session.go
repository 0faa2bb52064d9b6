package routing

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

const (
	// These bound the share of the other edges that may be slow while an edge moves its excess.
	maxSlowShareForFirstMove, maxSlowShareForLaterMove = 0.5, 0.25
	// Edges that have stepped their viewers down are on time again, so the cause of a common slowdown outlasts their reports of it.
	commonSlowdownMemory = 30 * time.Second
)

// Session describes the session of a media playlist request.
type Session struct {
	// Key is a hash of the token.
	Key uint64
	// Primary and Backup are the edges that the multivariant playlist lists. Backup is zero if it lists only one.
	Primary, Backup EdgeID
	HomeZone        ZoneID
	Via             Via
}

// FindForward returns the edge to which this one has forwarded session, unless it has failed or sent the session back.
func (r *Router) FindForward(session Session, reload Reload, now time.Time) (Hop, bool) {
	s, placed := r.current.Load(), r.placements.lockPlacement(session.Key, now)
	defer placed.mu.Unlock()
	target := s.findEdge(placed.target)
	if placed.zoneReturn.redirects != nil { // An optional move redirects each playlist once, so it cannot loop.
		session.Via = s.restartVia(session)
	}
	canRedirect := s.getLoad(target).IsHealthy && !slices.Contains(session.Via, target.ID) && !session.Via.IsFinal()
	if !canRedirect || placed.zoneReturn.detectEnd(reload, now) {
		placed.target, placed.zoneReturn.redirects = 0, nil
		return Hop{}, false
	}
	return s.buildHop(target, session.Via), true
}

// Move is the request of a session that has a reason to leave this edge.
type Move struct {
	Reason admission.MoveReason
	// IsPlaying is true if the session has played here until now.
	IsPlaying bool
	// Reload and IsReachable are the arguments of ReturnHome.
	Reload      Reload
	IsReachable func(Edge) bool
}

// Move chooses the edge on which session continues, or returns false if it stays. Call FindForward first.
func (r *Router) Move(session Session, move Move, now time.Time) (Hop, bool) {
	switch move.Reason {
	case admission.MoveNone:
		return Hop{}, false
	case admission.MoveOverloaded:
		return r.MoveExcess(session, move.IsPlaying, now)
	case admission.MoveDisplaced:
		return r.ReturnHome(session, move.Reload, move.IsReachable, now)
	}
	hop, exists := r.Forward(session, move.IsPlaying, now)
	if !exists && move.Reason == admission.MoveMisdirected && len(session.Via) > 0 && !session.Via.IsFinal() {
		s := r.current.Load()
		sender := s.findEdge(session.Via[len(session.Via)-1]) // Via then keeps it from choosing this edge again.
		return s.buildHop(sender, session.Via), s.getLoad(sender).IsHealthy
	}
	return hop, exists
}

// Forward chooses another edge for a session that this one cannot serve, and remembers it for FindForward.
// isPlaying is true if the session has played here until now. It returns false if no edge has room.
func (r *Router) Forward(session Session, isPlaying bool, now time.Time) (Hop, bool) {
	return r.forwardSession(session, isPlaying, true, now)
}

// MoveExcess is Forward for a session that an overloaded edge could also keep. It returns false unless an edge that is on time
// can pay for the arrival, so the move never adds more work than it removes.
func (r *Router) MoveExcess(session Session, isPlaying bool, now time.Time) (Hop, bool) {
	if !r.MayMoveExcess(session, now) {
		return Hop{}, false
	}
	return r.forwardSession(session, isPlaying, false, now)
}

// MayMoveExcess reports whether session is likely to be served better by an edge that is reported on time. If much of the network
// is slow, the rest probably shares the cause. A session that has moved already needs fewer slow edges, for longer.
func (r *Router) MayMoveExcess(session Session, now time.Time) bool {
	s := r.current.Load()
	// The first update after this edge slowed down has sent its report, and the next has received those of the same time.
	if now.Sub(s.onTimeAt) <= 2*ExchangeInterval {
		return false
	}
	if hasMoved := len(session.Via) > 0 || session.Primary != s.self.ID; !hasMoved {
		return !s.exceedsSlowShare(maxSlowShareForFirstMove)
	}
	return !s.exceedsSlowShare(maxSlowShareForLaterMove) && now.Sub(s.commonSlowdownAt) > commonSlowdownMemory
}

func (s *snapshot) exceedsSlowShare(share float64) bool {
	return float64(s.others.SlowCount) > share*float64(s.others.HealthyCount)
}

func (r *Router) forwardSession(session Session, isPlaying, isRequired bool, now time.Time) (Hop, bool) {
	if !isPlaying && session.Via.IsFinal() {
		return Hop{}, false
	}
	s := r.current.Load()
	entry, alternate := s.findEntry(session), s.findAlternate(session)
	// Via may describe how the session once came here, and those edges may have room again. After a forward delay, their reports show that.
	hasCurrentReports := isPlaying || len(session.Via) == 0 || session.Via.GetForwardDelay() > 0
	// The other senders are the slow edges, and those that have begun to drain since this one did.
	senderCount := 1 + s.others.SlowCount + max(s.lastHealthy.otherCount-s.others.HealthyCount, 0)
	computePenalty := func(edge *Edge, load Load) penalty {
		isVisited := slices.Contains(session.Via, edge.ID)
		if load.SessionRoom <= 0 || edge.URL == s.self.URL || isVisited && !hasCurrentReports {
			return penaltyIneligible
		}
		sum := penaltySlow.selectIf(load.IsSlow) | penaltyVisited.selectIf(isVisited) |
			penaltyAlternate.selectIf(edge == alternate) | penaltyAlternateHost.selectIf(edge.Host == alternate.Host)
		isAffordable := r.canSendSession(s, edge, load, load.SessionRoom, senderCount)
		if isRequired {
			return sum | penaltyAboveRate.selectIf(!isAffordable)
		}
		usesReserve := load.JoinRoom <= 0 || s.estimateFill(edge) > 1
		return sum | penaltySlow.selectIf(!isAffordable) | penaltyReserve.selectIf(usesReserve) | penaltyOwnHost.selectIf(edge.Host == s.self.Host)
	}
	var best *Edge
	bestPenalty, bestOrder := penaltySlow, 0.0
	if isRequired {
		bestPenalty = penaltyIneligible
	}
	for _, z := range r.rankZones(s, func(z *zoneView) (rank, room int) {
		switch {
		case z.zone == alternate.zone && z.zone != entry.zone && session.Backup != 0:
			rank = -2 // One failure would take both the session's edge and its alternate. It may also have happened already.
		case hasCurrentReports:
			rank = measureProximity(s.self.Zone, z.name)
		case z.zone == entry.zone:
			rank = -1 // A second full edge shows that the zone fills faster than it reports.
		}
		return rank, z.SessionRoom
	}) {
		// If no zone can pay for the arrival, each takes a share in proportion to its room.
		target, targetPenalty := r.chooseEdge(s, z.zone, computePenalty)
		if targetPenalty < bestPenalty || targetPenalty == penaltyAboveRate && z.order < bestOrder {
			best, bestPenalty, bestOrder = target, targetPenalty, z.order
		}
		if bestPenalty == 0 {
			break
		}
	}
	if best == nil {
		return Hop{}, false
	}
	placed := r.placements.lockPlacement(session.Key, now)
	defer placed.mu.Unlock()
	s.sent.byEdge[best.index].increment()
	return r.recordForward(s, placed, session, best, isPlaying), true
}

// SendBack returns a session for which no edge has room to its Primary, if that is slow and so has probably moved it.
func (r *Router) SendBack(session Session) (Hop, bool) {
	s := r.current.Load()
	primary := s.findEdge(session.Primary)
	return s.buildHop(primary, session.Via[:min(len(session.Via), maxHopCount-1)]), s.getLoad(primary).IsSlow
}

// recordForward sends session to target. isPlaying is true if it has played here until now.
func (r *Router) recordForward(s *snapshot, placed *placement, session Session, target *Edge, isPlaying bool) Hop {
	placed.target, placed.alternate, placed.wasForwarded = target.ID, s.findAlternate(session).ID, true
	if isPlaying {
		r.departures.increment()
		session.Via = s.restartVia(session)
	}
	return s.buildHop(target, session.Via)
}

// restartVia returns the Via with which a session that has played here moves. It keeps only the entry.
func (s *snapshot) restartVia(session Session) Via {
	if entry := s.findEntry(session); entry != s.self {
		return Via{entry.ID}
	}
	return nil
}

// findEntry returns the listed edge whose variants the player has selected.
func (s *snapshot) findEntry(session Session) *Edge {
	if len(session.Via) == 0 {
		return s.self
	}
	return s.findEdge(session.Via[0])
}

// findAlternate returns the listed edge that the player turns to after a failure, or this edge if there is none.
func (s *snapshot) findAlternate(session Session) *Edge {
	for _, id := range []EdgeID{session.Backup, session.Primary} {
		if edge := s.edgesByID[id]; edge != nil && edge != s.findEntry(session) {
			return edge
		}
	}
	return s.self
}
