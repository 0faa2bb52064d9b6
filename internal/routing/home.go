package routing

import (
	"slices"
	"time"
)

const (
	// returnDelay is how long a session plays outside its home zone before it may return. By then the
	// failure that displaced it is in the reports.
	returnDelay = 3 * time.Second
	// returnRetryDelay follows a return that failed. The viewer's own path to its zone is the likely cause.
	returnRetryDelay = 5 * time.Minute
	// returnReserveShare of the home zone's reserve is open to sessions that occupy the reserve here. Otherwise
	// the last of them would compete with joins for the last room.
	returnReserveShare = 0.1
)

// Reload describes a media playlist request.
type Reload struct {
	// URLHash is equal for two requests with the same path and query.
	URLHash uint64
	// IsBlocking is true if the request names an MSN.
	IsBlocking      bool
	SegmentDuration time.Duration
}

// returnState is the progress of a session's return to its home zone.
type returnState struct {
	// isSteered is true if the player follows content steering, which then replaces the redirect.
	isSteered bool
	// allowedAt is zero until the session plays here.
	allowedAt     time.Time
	isRedirecting bool
	lastURLHash   uint64
	lastReloadAt  time.Time
}

// isInterrupted reports whether more time has passed since the previous reload than playback permits.
func (s *returnState) isInterrupted(reload Reload, now time.Time) bool {
	return now.Sub(s.lastReloadAt) > 3*reload.SegmentDuration
}

// detectFailure reports whether the previous redirect to the home zone has failed: the player comes back late,
// or repeats its request without the pause of a poll. A return is optional, so it must never strand a viewer.
func (s *returnState) detectFailure(reload Reload, now time.Time) bool {
	if !s.isRedirecting {
		return false
	}
	isRetry := reload.URLHash == s.lastURLHash && (reload.IsBlocking || now.Sub(s.lastReloadAt) < reload.SegmentDuration/3)
	hasFailed := isRetry || s.isInterrupted(reload, now)
	// A player that keeps the redirected URL comes back only after a later failure. Its return had succeeded.
	if hasFailed && reload.URLHash == s.lastURLHash {
		s.allowedAt = now.Add(returnRetryDelay)
	} else if hasFailed {
		s.allowedAt = now.Add(returnDelay)
	}
	s.lastURLHash, s.lastReloadAt = reload.URLHash, now
	return hasFailed
}

// ReturnHome chooses an edge in the home zone of a session that plays here, if that zone has room for joins
// again, and remembers it for FindForward. isReachable confirms the choice, and must not block.
func (r *Router) ReturnHome(session Session, reload Reload, isReachable func(Edge) bool, now time.Time) (Hop, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := &r.touchPlacement(session.Key, now).homeward
	if earliest := now.Add(returnDelay); state.isInterrupted(reload, now) && state.allowedAt.Before(earliest) {
		state.allowedAt = earliest
	}
	state.lastURLHash, state.lastReloadAt = reload.URLHash, now
	zoneIndex := slices.IndexFunc(r.zones, func(zone *zoneState) bool { return zone.id == session.HomeZone })
	if zoneIndex < 0 || state.isSteered || now.Before(state.allowedAt) || !r.hasReturnBudget(r.zones[zoneIndex]) {
		return Hop{}, false
	}
	home, alternate := r.zones[zoneIndex], r.findAlternate(session)
	candidates := slices.DeleteFunc(slices.Clone(home.edges), func(edge *edgeState) bool { return edge.estimateSessionRoom() <= 0 })
	if len(candidates) == 0 {
		return Hop{}, false
	} else if len(candidates) > 1 {
		candidates = slices.DeleteFunc(candidates, func(edge *edgeState) bool { return edge == alternate })
	}
	target := chooseInTurn(candidates, alternate)
	if !isReachable(target.Edge) {
		return Hop{}, false
	}
	r.returnBudgets[home]--
	state.isRedirecting, session.Via = true, nil
	return r.recordForward(session, target, true, now), true
}

// hasReturnBudget reports whether this edge may send one more session to home. Every edge outside a zone sees the
// same room in it, so each takes an equal share per reportDelay, rounded at random. The caller holds r.mu.
func (r *Router) hasReturnBudget(home *zoneState) bool {
	if _, exists := r.returnBudgets[home]; !exists && home != r.self.zone {
		outsideCount, sessionRoom := len(r.edges)-len(home.edges), 0
		for _, edge := range home.edges {
			if r.self.load.JoinRoom < 0 {
				sessionRoom += edge.load.SessionRoom
			}
		}
		r.returnBudgets[home] = (home.joinRoom + int(returnReserveShare*float64(sessionRoom)) + r.random.IntN(outsideCount)) / outsideCount
	}
	return r.returnBudgets[home] > 0
}

// RecordSteering notes that the player of the session with key follows content steering.
func (r *Router) RecordSteering(key uint64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.zones) > 1 {
		r.touchPlacement(key, now).homeward.isSteered = true
	}
}

// ShouldSteerHere reports whether a player that plays from the other listed edge should return to this one:
// only this one is in homeZone, and it has room for joins.
func (r *Router) ShouldSteerHere(homeZone ZoneID, other EdgeID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	edge := r.byID[other]
	return edge != nil && r.self.zone.id == homeZone && edge.zone != r.self.zone && r.self.load.JoinRoom > 0 && r.self.zone.joinRoom > 0
}
