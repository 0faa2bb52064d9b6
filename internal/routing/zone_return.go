package routing

import "time"

const (
	// returnDelay is how long a session plays on an edge before it may return. By then the
	// failure that displaced it is in the reports.
	returnDelay = 3 * time.Second
	// maxRecoveryDelay limits the wait for an edge that was down. After a longer outage, clients have closed their old connections.
	maxRecoveryDelay = 15 * time.Second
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
	// isSteered is true if the player follows content steering.
	isSteered bool
	// isDisabled is true if the player came back at once from target, that of the latest redirect, which has not been down since.
	isDisabled bool
	target     EdgeID
	// playingSince is the start of the present series of reloads, which ends at lastReloadAt. returnAt is its earliest return.
	playingSince, lastReloadAt, returnAt time.Time
	// checkedTarget is the edge whose reachability the previous reload began to check, or 0.
	checkedTarget EdgeID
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

// recordRedirect begins an optional move with the redirect of reload to target.
func (s *returnState) recordRedirect(target EdgeID, reload Reload, now time.Time) {
	*s = returnState{
		target:           target,
		redirects:        map[uint64]returnRedirect{reload.PlaylistHash: {now, reload.LastMSN}},
		shortestDuration: reload.SegmentDuration, attemptCount: s.attemptCount + 1,
	}
}

// detectEnd reports whether reload ends a return, because the player asks for a playlist that it was redirected
// from. If it does so at once, it cannot reach the target, or it would need both edges for every reload.
func (s *returnState) detectEnd(reload Reload, now time.Time) bool {
	if s.redirects == nil {
		return false
	}
	previous, isRepeated := s.redirects[reload.PlaylistHash]
	hasReloadedElsewhere := reload.AwaitedMSN > previous.lastMSN+3
	switch {
	case !isRepeated:
		s.redirects[reload.PlaylistHash], s.shortestDuration = returnRedirect{now, reload.LastMSN}, min(s.shortestDuration, reload.SegmentDuration)
		return len(s.redirects) > maxReturnedPlaylistCount
	case !hasReloadedElsewhere && !reload.IsOverdue && isContinuous(previous.sentAt, now, s.shortestDuration):
		s.isDisabled = true
	case reload.AwaitedMSN > previous.lastMSN+1: // The player has received segments from the target.
		s.attemptCount = 0
	case reload.IsOverdue:
		s.attemptCount--
	}
	return true
}

// ReturnHome chooses a better edge for a session that plays here, and remembers it for FindForward: one in its
// home zone, or one that is independent of its alternate. isReachable confirms the choice, and must not block.
func (r *Router) ReturnHome(session Session, reload Reload, isReachable func(Edge) bool, now time.Time) (Hop, bool) {
	s, placed := r.current.Load(), r.placements.lockPlacement(session.Key, now)
	defer placed.mu.Unlock()
	state, alternate := &placed.zoneReturn, s.findAlternate(session)
	if !isContinuous(state.lastReloadAt, now, reload.SegmentDuration) {
		// The delay doubles, because a player that comes back late may have waited for a long timeout.
		state.playingSince, state.returnAt = now, now.Add(returnDelay<<state.attemptCount)
	}
	// A player reuses its old connection, on which TCP doubles the time between retransmissions. That may stay silent
	// for as long again as the outage, which began a player's timeout before the session came here.
	if recoveredAt := now.Add(min(now.Sub(state.playingSince)+returnDelay, maxRecoveryDelay)); alternate != s.self && !s.getLoad(alternate).IsHealthy && recoveredAt.After(state.returnAt) {
		state.returnAt = recoveredAt
	}
	state.isDisabled = state.isDisabled && s.getLoad(s.findEdge(state.target)).IsHealthy
	if state.lastReloadAt = now; state.isSteered || state.isDisabled || reload.IsOverdue || now.Before(state.returnAt) {
		return Hop{}, false
	}
	// The check of an edge costs it a handshake too, so it counts as the arrival. Its next reload has the result.
	target, checkedID := s.edgesByID[state.checkedTarget], state.checkedTarget
	if state.checkedTarget = 0; target == nil || !s.getLoad(target).IsHealthy {
		if target = r.chooseReturnTarget(s, session); target == nil {
			return Hop{}, false
		}
		s.sent.byEdge[target.index].increment()
	}
	if !isReachable(*target) {
		if checkedID == 0 {
			state.checkedTarget = target.ID
		}
		return Hop{}, false
	}
	state.recordRedirect(target.ID, reload, now)
	return r.recordForward(s, placed, session, target, true), true
}

// chooseReturnTarget returns the edge to which session should move, or nil. In the zone of its alternate that
// is only the alternate itself: after the failure of any other edge there, the player would try the same zone again.
func (r *Router) chooseReturnTarget(s *snapshot, session Session) *Edge {
	// Nothing forces a return, so only a session that occupies the reserve here may use that of its target. Those that
	// have left no longer count, or each return into a reserve would cause several more.
	mayUseReserve := s.own.JoinRoom+r.departures.getSum() < 0
	computePenalty := func(edge *Edge, load Load) penalty {
		room := load.JoinRoom
		if mayUseReserve {
			room = load.SessionRoom
		} else if !s.views[edge.zone.index].hasSpareRoom {
			return penaltyIneligible
		}
		// Every edge outside the zone may hold such sessions.
		return penaltyIneligible.selectIf(!r.canSendSession(s, edge, load, room, max(len(s.edgesByID)-len(edge.zone.edges), 1)))
	}
	alternate, z := s.findAlternate(session), s.findZone(session.HomeZone)
	isAway := z != nil && z.zone != s.self.zone && (z.hasSpareRoom || mayUseReserve && z.SessionRoom > 0)
	isBesideAlternate := alternate.zone == s.self.zone && s.findEntry(session).zone != s.self.zone
	if isAway && z.zone != alternate.zone {
		target, _ := r.chooseEdge(s, z.zone, computePenalty)
		return target
	} else if (isAway || isBesideAlternate) && computePenalty(alternate, s.estimateLoad(alternate)) == 0 {
		return alternate
	}
	return nil
}

// ShouldSteerHere reports whether a player that plays from the other listed edge should return to this one:
// only this one is in homeZone, and it has room for joins.
func (r *Router) ShouldSteerHere(homeZone ZoneID, other EdgeID) bool {
	s, own := r.current.Load(), r.GetOwnLoad()
	return s.self.ZoneID == homeZone && s.findEdge(other).zone != s.self.zone && own.JoinRoom > 0 && s.getOwnZone().hasSpareRoom
}
