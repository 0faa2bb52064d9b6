package routing

import "time"

const (
	// returnDelay is how long a session plays on an edge before it may return. By then the
	// failure that displaced it is in the reports.
	returnDelay = 3 * time.Second
	// maxRecoveryDelay limits delayReturns. After a longer outage, clients have closed their old connections.
	maxRecoveryDelay = 15 * time.Second
	// returnReserveShare of the home zone's reserve is open to sessions that occupy the reserve here. Otherwise
	// the last of them would compete with joins for the last room.
	returnReserveShare = 0.1
	// maxReturnedPlaylistCount bounds the memory of one return.
	maxReturnedPlaylistCount = 32
)

// Reload describes a media playlist request.
type Reload struct {
	// PlaylistHash is equal for two requests for the same media playlist.
	PlaylistHash    uint64
	SegmentDuration time.Duration
	// LastMSN is the playlist's last MSN on this edge. AwaitedMSN is 0 unless the reload blocks.
	LastMSN, AwaitedMSN uint64
	// IsOverdue is true if the playlist's next segment is late, as in an encoder outage. Players then time out on every edge.
	IsOverdue bool
}

// returnRedirect is the time of one playlist's redirect, and the Reload.LastMSN at that time.
type returnRedirect struct {
	sentAt  time.Time
	lastMSN uint64
}

// returnState is the progress of a session's return by redirect.
type returnState struct {
	// isDisabled is true if the player follows content steering, or has come back after a redirect.
	isDisabled bool
	// playingSince is the start of the present series of reloads, which ends at lastReloadAt.
	playingSince, lastReloadAt time.Time
	// redirects holds the redirect of each Reload.PlaylistHash. It is nil without a return.
	redirects map[uint64]returnRedirect
	// shortestDuration is the least Reload.SegmentDuration among them. A player reloads that playlist most often.
	shortestDuration time.Duration
	// attemptCount is the number of returns since the last that succeeded, without those that an outage of the stream ended.
	attemptCount int
}

// isContinuous reports whether a reload at now can belong to the same playback as one at previous.
func isContinuous(previous, now time.Time, segmentDuration time.Duration) bool {
	return now.Sub(previous) <= 3*segmentDuration
}

// detectEnd reports whether reload ends a return, because the player asks for a playlist that it was redirected
// from. If it does so at once, it cannot reach the target, or it would need both edges for every reload.
func (s *returnState) detectEnd(reload Reload, now time.Time) bool {
	if s.redirects == nil {
		return false
	}
	previous, isRepeated := s.redirects[reload.PlaylistHash]
	switch {
	case !isRepeated:
		s.redirects[reload.PlaylistHash], s.shortestDuration = returnRedirect{now, reload.LastMSN}, min(s.shortestDuration, reload.SegmentDuration)
		return len(s.redirects) > maxReturnedPlaylistCount
	case !reload.IsOverdue && isContinuous(previous.sentAt, now, s.shortestDuration):
		s.isDisabled = true
	case reload.AwaitedMSN > previous.lastMSN+1: // The player has received segments from the target.
		s.attemptCount = 0
	case reload.IsOverdue:
		s.attemptCount--
	}
	return true
}

// delayReturns sets acceptsReturnsAt for an edge that was down from healthyAt until now. A player reuses its
// old connection, on which TCP doubles the time between retransmissions. That may stay silent for as long again as the outage.
func (e *edgeState) delayReturns(now time.Time) {
	outageDuration := now.Sub(e.healthyAt) + silenceTimeout
	e.acceptsReturnsAt = now.Add(max(min(outageDuration, maxRecoveryDelay), e.acceptsReturnsAt.Sub(now)))
}

// ReturnHome chooses a better edge for a session that plays here, and remembers it for FindForward: one in its
// home zone, or one that is independent of its alternate. isReachable confirms the choice, and must not block.
func (r *Router) ReturnHome(session Session, reload Reload, isReachable func(Edge) bool, now time.Time) (Hop, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := &r.touchPlacement(session.Key, now).homeward
	if !isContinuous(state.lastReloadAt, now, reload.SegmentDuration) {
		state.playingSince = now
	}
	// The delay doubles, because a player that comes back late may have waited for a long timeout.
	if state.lastReloadAt = now; state.isDisabled || reload.IsOverdue || now.Sub(state.playingSince) < returnDelay<<state.attemptCount {
		return Hop{}, false
	}
	target := r.chooseReturnTarget(session)
	if target == nil || !isReachable(target.Edge) {
		return Hop{}, false
	}
	r.returnBudgets[target.zone]--
	*state = returnState{
		redirects:        map[uint64]returnRedirect{reload.PlaylistHash: {now, reload.LastMSN}},
		shortestDuration: reload.SegmentDuration, attemptCount: state.attemptCount + 1,
	}
	session.Via = r.truncateVia(session.Via)
	return r.recordForward(session, target, true, now), true
}

// chooseReturnTarget returns the edge to which session should move, or nil. In the zone of its alternate that
// is only the alternate itself: after the failure of any other edge there, the player would try the
// same zone again. The caller holds r.mu.
func (r *Router) chooseReturnTarget(session Session) *edgeState {
	alternate := r.findAlternate(session)
	isBesideAlternate := len(r.zones) > 1 && alternate != r.self && alternate.zone == r.self.zone
	hasEnteredElsewhere := r.findEntry(session).zone != r.self.zone
	for _, zone := range r.zones {
		isHome := zone.id == session.HomeZone && zone != r.self.zone
		sharesZone := zone == r.self.zone && isBesideAlternate && hasEnteredElsewhere
		if !isHome && !sharesZone || !r.hasReturnBudget(zone) {
			continue
		}
		candidates := listEdges([]*zoneState{zone}, func(edge *edgeState) bool {
			isAvailable := edge.estimateSessionRoom() > 0 && !r.updatedAt.Before(edge.acceptsReturnsAt)
			return isAvailable && (zone != alternate.zone || edge == alternate)
		})
		if len(candidates) > 0 {
			return chooseInTurn(candidates, alternate)
		}
	}
	return nil
}

// hasReturnBudget reports whether this edge may send one more session to zone. Every edge outside a zone sees the
// same room in it, so each takes an equal share per reportDelay, rounded at random. The caller holds r.mu.
func (r *Router) hasReturnBudget(zone *zoneState) bool {
	if _, exists := r.returnBudgets[zone]; !exists {
		outsideCount, sessionRoom := len(r.edges)-len(zone.edges), 0
		for _, edge := range zone.edges {
			if r.self.load.JoinRoom < 0 {
				sessionRoom += edge.load.SessionRoom
			}
		}
		r.returnBudgets[zone] = (zone.joinRoom + int(returnReserveShare*float64(sessionRoom)) + r.random.IntN(outsideCount)) / outsideCount
	}
	return r.returnBudgets[zone] > 0
}

// RecordSteering notes that the player of the session with key follows content steering.
func (r *Router) RecordSteering(key uint64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.zones) > 1 {
		r.touchPlacement(key, now).homeward.isDisabled = true
	}
}

// ShouldSteerHere reports whether a player that plays from the other listed edge should return to this one:
// only this one is in homeZone, and it has room for joins.
func (r *Router) ShouldSteerHere(homeZone ZoneID, other EdgeID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	edge := r.byID[other]
	isOtherInAnotherZone := edge != nil && edge.zone != r.self.zone
	hasJoinRoom := r.self.load.JoinRoom > 0 && r.self.zone.joinRoom > 0
	return r.self.zone.id == homeZone && isOtherInAnotherZone && hasJoinRoom
}
