package routing

import "time"

// An edge rebalances if it uses rebalanceMargin more of its busy range than its zone does, which is about 11% of its capacity.
const rebalanceMargin = 2 * busyMargin

// hasLostCapacity reports whether this edge would be much fuller than its zone even with no more than the zone's mean audience.
func (s *snapshot) hasLostCapacity(own Load) bool {
	others := s.views[s.self.zone.index].zoneTotals
	meanViewerCount := s.meanJoinLimit - others.joinRoom/max(others.healthyCount, 1)
	own.JoinRoom += max(own.Viewers-meanViewerCount, 0)
	return computeBusyUse(own) > max(others.computeBusyUse(), 0)+rebalanceMargin
}

func computeBusyUse(l Load) float64 {
	return zoneTotals{joinRoom: l.JoinRoom, busyRange: l.BusyRange}.computeBusyUse()
}

// ShouldRebalance reports whether Rebalance may move a session.
func (r *Router) ShouldRebalance() bool { return r.current.Load().rebalanceBudget.Load() > 0 }

// Rebalance moves a session from an edge that has lost capacity to an emptier one of its zone, before a further loss makes it late.
// Like a return, the move is optional: a player that does not remember the redirect stays.
func (r *Router) Rebalance(session Session, reload Reload, now time.Time) (Hop, bool) {
	s, placed := r.current.Load(), r.placements.lockPlacement(session.Key, now)
	defer placed.mu.Unlock()
	if placed.zoneReturn.isSteered || placed.zoneReturn.isDisabled || reload.IsOverdue || s.rebalanceBudget.Add(-1) < 0 {
		return Hop{}, false
	}
	maxUse, alternate := max(s.views[s.self.zone.index].computeBusyUse(), 0), s.findAlternate(session)
	target := r.chooseEdge(s, s.self.zone, func(edge *Edge, load Load) bool {
		return s.hasSlack(edge) && load.SessionRoom > 0 && computeBusyUse(load) <= maxUse && edge.Host != s.self.Host && edge.Host != alternate.Host && edge.URL != s.self.URL
	})
	if target == nil {
		return Hop{}, false
	}
	placed.zoneReturn.recordRedirect(target.ID, reload, now)
	return r.recordForward(s, placed, session, target, true), true
}
