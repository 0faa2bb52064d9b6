package routing

import (
	"slices"
	"time"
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

// Forward chooses another edge for a session that this one cannot serve, and remembers it for FindForward.
// isPlaying is true if the session has played here until now. It returns false if no edge has room.
func (r *Router) Forward(session Session, isPlaying bool, now time.Time) (Hop, bool) {
	return r.forwardTo(session, isPlaying, now, (*snapshot).isOnTime, func(*snapshot, *Edge) bool { return true })
}

// GetMoveDelay returns how long a late edge must wait for reports that are as new as its own first sign of lateness.
// The first update after that sign has sent this edge's report, and the next one has received those of the same time.
func (r *Router) GetMoveDelay(now time.Time) time.Duration {
	if s := r.current.Load(); len(s.edgesByID) > 1 {
		return s.onTimeAt.Add(2*ExchangeInterval + ExchangeInterval/10).Sub(now)
	}
	return 0
}

// MoveExcess is Forward for a session that a late edge cannot keep, but could step down. It never chooses a slow edge, so
// nobody is passed around, and prefers join room in any zone, because an edge in its reserve has little slack. The reserve
// covers one edge of a zone. If several are slow, they move sessions only while the network has join room for all of them.
func (r *Router) MoveExcess(session Session, isPlaying bool, now time.Time) (Hop, bool) {
	s := r.current.Load()
	isOnOtherHost := func(s *snapshot, edge *Edge) bool { return s.hasSlack(edge) && edge.Host != s.self.Host }
	hasFewArrivals := func(s *snapshot, edge *Edge) bool {
		return isOnOtherHost(s, edge) && (edge.zone != s.self.zone || s.sentCounts[edge.index].Load() < maxArrivalCount)
	}
	filters := []edgeFilter{hasFewArrivals, isOnOtherHost, (*snapshot).hasSlack}
	// If several edges and a fifth of the network are slow, the cause may be common, and the others must first have served a burst and reported it.
	isInDoubt := s.network.slowCount > 1 && 5*s.network.slowCount >= s.network.healthyCount && now.Sub(s.onTimeAt) < silenceTimeout+reportDelay &&
		!s.isOnlyOwnHostSlow()
	if isAlone := s.views[s.self.zone.index].slowCount == 0; isInDoubt || !isAlone && s.network.joinRoom <= 0 {
		return Hop{}, false
	} else if isAlone {
		filters = append(filters, (*snapshot).isOnTime)
	}
	return r.forwardTo(session, isPlaying, now, filters...)
}

// isOnlyOwnHostSlow reports whether the other slow edges all share this edge's machine, and an edge of another machine is healthy.
func (s *snapshot) isOnlyOwnHostSlow() bool {
	var host zoneTotals
	for _, edge := range s.edgesByID {
		if edge.Host == s.self.Host && edge != s.self {
			host.addLoad(s.getLoad(edge))
		}
	}
	return host.slowCount == s.network.slowCount && host.healthyCount < s.network.healthyCount
}

// SendBack returns a session for which no edge has room to its Primary, if that is slow and so has probably moved it.
func (r *Router) SendBack(session Session) (Hop, bool) {
	s := r.current.Load()
	primary := s.findEdge(session.Primary)
	return s.buildHop(primary, session.Via[:min(len(session.Via), maxHopCount-1)]), s.getLoad(primary).IsSlow
}

// edgeFilter reports whether an edge with room for a session is a suitable target.
type edgeFilter func(*snapshot, *Edge) bool

func (s *snapshot) isOnTime(edge *Edge) bool { return !s.getLoad(edge).IsSlow }

// hasSlack reports whether edge is on time, and both it and its zone would be within their join limits with one more viewer.
func (s *snapshot) hasSlack(edge *Edge) bool {
	return s.views[edge.zone.index].joinRoom > 0 && s.isOnTime(edge) && s.getLoad(edge).JoinRoom > 0 && s.estimateFill(edge) <= 1
}

// forwardTo is Forward to an edge that the earliest possible one of filters accepts.
func (r *Router) forwardTo(session Session, isPlaying bool, now time.Time, filters ...edgeFilter) (Hop, bool) {
	s := r.current.Load()
	for _, filter := range filters {
		target := r.chooseSessionTarget(s, session, session.Via, isPlaying, filter)
		// Via may describe how the session once came here, and those edges may have room again. After a forward delay, their reports show that.
		if target == nil && session.Via != nil && (isPlaying || session.Via.GetForwardDelay() > 0) {
			target = r.chooseSessionTarget(s, session, nil, isPlaying, filter)
		}
		if target != nil && (isPlaying || !session.Via.IsFinal()) {
			placed := r.placements.lockPlacement(session.Key, now)
			defer placed.mu.Unlock()
			return r.recordForward(s, placed, session, target, isPlaying), true
		}
	}
	return Hop{}, false
}

// recordForward sends session to target. isPlaying is true if it has played here until now.
func (r *Router) recordForward(s *snapshot, placed *placement, session Session, target *Edge, isPlaying bool) Hop {
	placed.target, placed.alternate, placed.wasForwarded = target.ID, s.findAlternate(session).ID, true
	if isPlaying {
		r.departureCounts[0].Add(1)
		session.Via = s.restartVia(session)
	}
	return s.sendViewer(target, session.Via)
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

// chooseSessionTarget returns an edge with room in the best zone that is not in excluded, or nil.
func (r *Router) chooseSessionTarget(s *snapshot, session Session, excluded Via, isPlaying bool, filter edgeFilter) *Edge {
	entry, alternate := s.findEntry(session), s.findAlternate(session)
	zones := r.rankZones(s, func(z *zoneView) (rank, room int) {
		switch {
		case z.zone == alternate.zone && z.zone != entry.zone && session.Backup != 0:
			rank = -2 // One failure would take both the session's edge and its alternate. It may also have happened already.
		case isPlaying || len(session.Via) == 0 || session.Via.GetForwardDelay() > 0:
			rank = measureProximity(s.self.Zone, z.name)
		case z.zone == entry.zone:
			rank = -1 // A second full edge shows that the zone fills faster than it reports.
		}
		return rank, z.sessionRoom
	})
	// A session that plays from its alternate's machine has no backup, so every other edge is preferred.
	for _, isIndependent := range []func(*Edge) bool{
		func(edge *Edge) bool { return edge.Host != alternate.Host }, func(edge *Edge) bool { return edge != alternate }, func(*Edge) bool { return true },
	} {
		for _, z := range zones {
			if target := r.chooseEdge(s, z.zone, func(edge *Edge, load Load) bool {
				return load.SessionRoom > 0 && filter(s, edge) && isIndependent(edge) && edge.URL != s.self.URL && !slices.Contains(excluded, edge.ID)
			}); target != nil {
				return target
			}
		}
	}
	return nil
}
