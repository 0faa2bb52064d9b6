package routing

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxPlacementCount bounds the placements. Beyond it, sessions are still forwarded, but not always to the same edge.
	maxPlacementCount = 200_000
	// placementRetention is how long a placement outlasts the session's last request.
	placementRetention = 30 * time.Second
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

// placement is what an edge remembers about a session that it forwards, or that plays outside its home zone.
// Most players request the original URL again after a redirect, and must reach the same edge each time.
type placement struct {
	// target is zero while the session plays here.
	target, alternate EdgeID
	// lostTarget is the Target of a LostForward that arrived at lostAt.
	lostTarget  EdgeID
	lostAt      time.Time
	requestedAt time.Time
	homeward    returnState
}

// touchPlacement returns the placement of key, which it creates if necessary. The caller holds r.mu.
func (r *Router) touchPlacement(key uint64, now time.Time) *placement {
	if stored, exists := r.placements.Load(key); exists {
		stored.(*placement).requestedAt = now
		return stored.(*placement)
	}
	created := &placement{requestedAt: now}
	if r.placementCount < maxPlacementCount {
		r.placements.Store(key, created)
		r.placementCount++
	}
	return created
}

// expirePlacements applies placementRetention. The caller holds r.mu.
func (r *Router) expirePlacements(now time.Time) {
	for key, stored := range r.placements.Range {
		if now.Sub(stored.(*placement).requestedAt) > placementRetention {
			r.placements.Delete(key)
			r.placementCount--
		}
	}
}

// HasPlacement reports whether FindForward may succeed for key. It takes no lock and does not allocate.
func (r *Router) HasPlacement(key uint64) bool {
	_, exists := r.placements.Load(key)
	return exists
}

// FindForward returns the edge to which this one has forwarded session, unless it has failed or sent the session back.
func (r *Router) FindForward(session Session, reload Reload, now time.Time) (Hop, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	placed := r.touchPlacement(session.Key, now)
	target := r.byID[placed.target]
	isTargetHealthy := target != nil && target.load.IsHealthy
	canRedirect := isTargetHealthy && !slices.Contains(session.Via, target.id) && !session.Via.IsFinal()
	if !canRedirect || placed.homeward.detectEnd(reload, now) {
		placed.target, placed.homeward.redirects = 0, nil
		return Hop{}, false
	}
	return r.buildHop(target, session.Via), true
}

// ComputeForwardDelay returns how long an edge without room holds a session that came through via before it
// calls Forward. A third full edge shows that the figures are out of date.
func ComputeForwardDelay(via Via) time.Duration {
	if len(via) != maxHopCount-2 {
		return 0
	}
	return ExchangeInterval * 3 / 2
}

// Forward chooses another edge for a session that this one cannot serve, and remembers it for FindForward.
// isPlaying is true if the session has played here until now. It returns false if no edge has room.
func (r *Router) Forward(session Session, isPlaying bool, now time.Time) (Hop, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	target := r.chooseTarget(session, session.Via, isPlaying)
	if isPlaying {
		// Via describes how the session once came here. Those edges may have room again.
		if session.Via = r.truncateVia(session.Via); target == nil {
			target = r.chooseTarget(session, nil, isPlaying)
		}
	}
	if target == nil || session.Via.IsFinal() {
		return Hop{}, false
	}
	return r.recordForward(session, target, isPlaying, now), true
}

// recordForward counts session on target. The caller holds r.mu.
func (r *Router) recordForward(session Session, target *edgeState, isPlaying bool, now time.Time) Hop {
	placed := r.touchPlacement(session.Key, now)
	placed.target, placed.alternate = target.id, r.findAlternate(session).id
	target.countSentViewer()
	if isPlaying {
		r.departures.present++
	}
	hop := r.buildHop(target, session.Via)
	hop.placement = placed
	return hop
}

// truncateVia returns the Via of a new move of a session that came here through via. It keeps only the entry.
func (r *Router) truncateVia(via Via) Via {
	if len(via) == 0 || via[0] == r.self.id {
		return nil
	}
	return via[:1]
}

// findEntry returns the listed edge whose variants the player has selected. The caller holds r.mu.
func (r *Router) findEntry(session Session) *edgeState {
	if len(session.Via) == 0 {
		return r.self
	}
	return cmp.Or(r.byID[session.Via[0]], r.self)
}

// findAlternate returns the listed edge that the player turns to after a failure, or this edge if there is none.
func (r *Router) findAlternate(session Session) *edgeState {
	for _, id := range []EdgeID{session.Backup, session.Primary} {
		if edge := r.byID[id]; edge != nil && edge != r.findEntry(session) {
			return edge
		}
	}
	return r.self
}

// rankZone returns the preference for zone as the target of session. Higher is better. The caller holds r.mu.
func (r *Router) rankZone(zone *zoneState, session Session, isPlaying bool) int {
	isVisited := func(id EdgeID) bool { return r.byID[id] != nil && r.byID[id].zone == zone }
	switch {
	case zone == r.findAlternate(session).zone && zone != r.findEntry(session).zone && session.Backup != 0:
		return -2 // One failure would take both the session's edge and its alternate. It may also have happened already.
	case isPlaying || len(session.Via) == 0:
		return measureProximity(r.self.Zone, zone.name)
	case zone == r.self.zone || slices.ContainsFunc(session.Via, isVisited):
		return -1 // A second full edge shows that zones fill faster than they report, so any other zone is better.
	}
	return 0
}

// chooseTarget returns an edge with room in the best zone that is not in excluded, or nil. The caller holds r.mu.
func (r *Router) chooseTarget(session Session, excluded Via, isPlaying bool) *edgeState {
	alternate := r.findAlternate(session)
	zoneGroups := r.groupZones(func(zone *zoneState) int { return r.rankZone(zone, session, isPlaying) })
	hasRoom := func(edge *edgeState) bool {
		return edge.load.SessionRoom > 0 && edge.URL != r.self.URL && !slices.Contains(excluded, edge.id)
	}
	// A session that plays from its alternate's machine has no backup, so every other edge is preferred.
	for _, isEligible := range []func(*edgeState) bool{
		func(edge *edgeState) bool {
			return hasRoom(edge) && edge.estimateSessionRoom() > 0 && edge.Host != alternate.Host
		},
		func(edge *edgeState) bool {
			return hasRoom(edge) && edge.estimateSessionRoom() > 0 && edge != alternate
		},
		func(edge *edgeState) bool { return hasRoom(edge) && edge.estimateSessionRoom() > 0 },
		hasRoom,
	} {
		for _, zones := range zoneGroups {
			if candidates := listEdges(zones, isEligible); len(candidates) > 0 && len(session.Via) > 0 {
				return candidates[r.drawByRoom(candidates, func(load Load) int { return load.SessionRoom })]
			} else if len(candidates) > 0 {
				return chooseInTurn(candidates, alternate)
			}
		}
	}
	return nil
}

// chooseInTurn returns the next of candidates for a session with the given alternate. It uses an edge's
// reserve only if no candidate is below its join limit.
func chooseInTurn(candidates []*edgeState, alternate *edgeState) *edgeState {
	if belowLimit := slices.DeleteFunc(slices.Clone(candidates), func(edge *edgeState) bool { return edge.estimateJoinRoom() <= 0 }); len(belowLimit) > 0 {
		candidates = belowLimit
	}
	alternate.nextTargetIndex++
	return candidates[alternate.nextTargetIndex%len(candidates)]
}

// HasHealthyEdge reports whether another edge is healthy, and whether such an edge has a URL of its own.
func (r *Router) HasHealthyEdge() (exists, canRedirect bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, edge := range r.edges[1:] {
		if edge.load.IsHealthy {
			exists, canRedirect = true, canRedirect || edge.URL != r.self.URL
		}
	}
	return exists, canRedirect
}
