package routing

import (
	"math"
	"time"
)

const (
	// localFillRatio is how much fuller than the better of two others an edge may be, and still admit a join that it could redirect.
	localFillRatio = 1.05
	// maxConcentration bounds the joins of an edge with room, as a multiple of an even share of its zone's. A zone in which
	// few edges have room therefore passes most joins on. Those edges would be full long before their next report.
	maxConcentration = 4
)

// Join is a request for a new session.
type Join struct {
	ViewerZone string
	// Via is empty at the edge that the viewer asked first.
	Via Via
	// WaitTime is how long this edge has held the request.
	WaitTime time.Duration
	// IsRefusedHere is true if this edge cannot admit the join, whatever its load says.
	IsRefusedHere bool
	// NeedsRedirect is true if this edge can admit the join only at another URL.
	NeedsRedirect bool
}

// JoinRoute is the answer to a Join. The zero value means that no edge has room.
type JoinRoute struct {
	// Hop is the redirect, unless Hop.Via is nil.
	Hop Hop
	// IsLocal is true if this edge admits the join.
	IsLocal bool
	// RetryDelay, if positive, is the time after which the caller asks again, with newer figures.
	RetryDelay time.Duration
}

// IsLoadingReports reports whether this edge has just become healthy and cannot tell yet whether its room is free for joins.
func (r *Router) IsLoadingReports(now time.Time) bool {
	return now.Before(r.current.Load().loadingUntil)
}

// IsRestoringReserve reports whether this edge must refuse joins although it has room, because other edges
// are further above their join limits than it is below its own.
func (r *Router) IsRestoringReserve() bool {
	s, own := r.current.Load(), r.GetOwnLoad()
	return r.getRawLoad().JoinRoom > 0 && (own.JoinRoom <= 0 || s.getZoneRoom(own) <= 0 || !s.hasNetworkRoom(own))
}

// RouteJoin chooses the edge for a join that came from /join, or that a draining edge passes on.
func (r *Router) RouteJoin(join Join) JoinRoute {
	s, own := r.current.Load(), r.GetOwnLoad()
	if !s.hasNetworkRoom(own) {
		return JoinRoute{}
	}
	hasOwnRoom := !join.IsRefusedHere && own.JoinRoom > 0 && s.getZoneRoom(own) > 0
	// Only an edge of another zone has chosen this one without knowing its load.
	isChosen := len(join.Via) > 1 || len(join.Via) == 1 && s.findEdge(join.Via[0]).zone == s.self.zone
	if hasOwnRoom && isChosen && !join.NeedsRedirect {
		return JoinRoute{IsLocal: true}
	}
	if join.Via.IsFinal() {
		return JoinRoute{}
	}
	// This edge was chosen for room that it no longer has, so the other figures are out of date too.
	if len(join.Via) > 0 && !hasOwnRoom && join.WaitTime < reportDelay {
		return JoinRoute{RetryDelay: reportDelay - join.WaitTime}
	}
	hasSkippedZone := false
	for _, z := range r.rankZones(s, func(z *zoneView) (rank, room int) {
		if room = z.joinRoom; z.zone == s.self.zone {
			room = s.getZoneRoom(own)
		}
		switch {
		case z.zone == s.self.zone && hasOwnRoom && len(join.Via) > 0: // Another edge has chosen this zone.
			return math.MaxInt32, room
		case len(join.Via) == maxHopCount-1 && room < maxArrivalCount*len(z.edges): // Other waiting joins compete for that room, and this redirect is the last.
			return 0, room
		}
		return z.rankForJoin(join.ViewerZone), room
	}) {
		canAdmit := hasOwnRoom && z.zone == s.self.zone
		if !canAdmit && join.WaitTime < silenceTimeout && r.drawIndex(max(z.healthyCount, 1)) >= maxConcentration*z.openCount {
			hasSkippedZone = hasSkippedZone || z.openCount > 0
			continue
		}
		target := r.chooseEdge(s, z.zone, func(_ *Edge, load Load) bool { return load.JoinRoom > 0 })
		if canAdmit && (target == nil || s.isGoodChoice(own, target, join.Via)) {
			target = s.self
		}
		switch {
		case target == s.self && !join.NeedsRedirect:
			return JoinRoute{IsLocal: true}
		case target != nil && target != s.self && s.estimateFill(target) > 1 && join.WaitTime < reportDelay:
			return JoinRoute{RetryDelay: reportDelay - join.WaitTime} // Earlier redirects may have filled it.
		case target != nil:
			return JoinRoute{Hop: s.sendViewer(target, join.Via)}
		}
	}
	if hasSkippedZone {
		return JoinRoute{RetryDelay: ExchangeInterval}
	}
	return JoinRoute{}
}

// isGoodChoice reports whether this edge is about as empty as other. Joins from other zones reach all edges
// evenly, so for them both loads are as old as the snapshot. Those that ask this edge first may all do so.
func (s *snapshot) isGoodChoice(own Load, other *Edge, via Via) bool {
	if isOtherSlow := s.getLoad(other).IsSlow; isOtherSlow != own.IsSlow {
		return isOtherSlow
	}
	viewerCount := s.loads[s.self.index].Viewers + int(s.sentCounts[s.self.index].Load())
	if len(via) == 0 {
		viewerCount = max(viewerCount, own.Viewers)
	}
	return float64(viewerCount)/float64(own.GetJoinLimit()) <= localFillRatio*s.estimateFill(other)
}

// findEdge returns the edge with the given ID, or this edge if there is none.
func (s *snapshot) findEdge(id EdgeID) *Edge {
	if edge := s.edgesByID[id]; edge != nil {
		return edge
	}
	return s.self
}

// FindHomeZone returns the zone with edges that is nearest to viewerZone, and whether the two are related at
// all. Among equally near zones it prefers this edge's. So it does to a zone that shares its load with this one,
// which would otherwise hold the backups of all the viewers that it has passed on.
func (r *Router) FindHomeZone(viewerZone string) (id ZoneID, isRelated bool) {
	s := r.current.Load()
	home, homeProximity := s.self.zone, measureProximity(viewerZone, s.self.Zone)
	for _, z := range s.zones {
		if proximity := measureProximity(viewerZone, z.name); proximity > homeProximity {
			home, homeProximity = z, proximity
		}
	}
	if s.views[home.index].sharesLoadWith(s.self.zone) {
		home = s.self.zone
	}
	return home.edges[0].ZoneID, homeProximity > 0
}
