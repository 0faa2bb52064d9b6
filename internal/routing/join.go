package routing

import (
	"math"
	"time"
)

const (
	// An edge admits a join that it could redirect unless it is localFillRatio times as full as the better of two others. For
	// a join that has been redirected already, it adds localFillMargin, because each redirect costs a handshake.
	localFillRatio, localFillMargin = 1.05, 0.02
	// minLastHopRoom is the room for each edge that a zone needs to be preferred for the last redirect. Other waiting joins compete for it.
	minLastHopRoom = 12
	// rankAboveRate is that of a zone that has had this edge's share of its arrivals. It is the lowest.
	rankAboveRate = math.MinInt32
	// maxJoinWaitTime bounds the wait of a join for an edge that can pay for it.
	maxJoinWaitTime = 950 * time.Millisecond
	// maxRetryJitter spreads the joins that one report has misled. Otherwise the next report would mislead them together again.
	maxRetryJitter = 300 * time.Millisecond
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
		return r.holdJoin(join)
	}
	for _, z := range r.rankJoinZones(s, join, own, hasOwnRoom) {
		target, _ := r.chooseEdge(s, z.zone, computeJoinPenalty)
		if hasOwnRoom && z.zone == s.self.zone && (target == nil || s.isGoodChoice(own, target, join.Via)) {
			target = s.self
		}
		if target == nil {
			continue
		}
		isLocal := target == s.self && !join.NeedsRedirect
		isAboveRate := !isLocal && z.rank == rankAboveRate // So is every other zone.
		if target != s.self && s.estimateFill(target) > 1 && join.WaitTime < reportDelay {
			return r.holdJoin(join) // Earlier redirects may have filled it.
		} else if isAboveRate && join.WaitTime < maxJoinWaitTime {
			return JoinRoute{RetryDelay: min(ExchangeInterval, maxJoinWaitTime-join.WaitTime)}
		} else if isAboveRate && own.IsSlow {
			return JoinRoute{} // The target would close the connection, and the viewer would come back at once. Retry-After paces it.
		}
		if len(join.Via) == 0 {
			s.sent.joinsByZone[z.index].increment()
		}
		if isLocal {
			return JoinRoute{IsLocal: true}
		}
		return JoinRoute{Hop: s.sendViewer(target, join.Via)}
	}
	return JoinRoute{}
}

// holdJoin makes join wait for newer reports.
func (r *Router) holdJoin(join Join) JoinRoute {
	return JoinRoute{RetryDelay: reportDelay - join.WaitTime + time.Duration(r.drawIndex(int(maxRetryJitter)))}
}

// rankJoinZones returns the zones with room, the best for join first. own is the load of this edge.
func (r *Router) rankJoinZones(s *snapshot, join Join, own Load, hasOwnRoom bool) []zoneChoice {
	return r.rankZones(s, func(z *zoneView) (rank, room int) {
		if room = z.JoinRoom; z.zone == s.self.zone {
			room = s.getZoneRoom(own)
		}
		switch canAdmit := z.zone == s.self.zone && hasOwnRoom; {
		case canAdmit && len(join.Via) > 0: // Another edge has chosen this zone.
			return math.MaxInt32, room
		case !r.canSendJoin(s, z), !canAdmit && r.isTooConcentrated(z):
			return rankAboveRate, room
		case len(join.Via) == maxHopCount-1 && room < minLastHopRoom*len(z.edges):
			return rankAboveRate + 1, room
		}
		return z.rankForJoin(join.ViewerZone), room
	})
}

// computeJoinPenalty makes a slow edge the last choice. It looks empty because its viewers have had to leave.
func computeJoinPenalty(_ *Edge, load Load) penalty {
	return penaltyIneligible.selectIf(load.JoinRoom <= 0) | penaltySlow.selectIf(load.IsSlow)
}

// isGoodChoice reports whether this edge is about as empty as other. Joins from other zones reach all edges
// evenly, so for them both loads are as old as the snapshot. Those that ask this edge first may all do so.
func (s *snapshot) isGoodChoice(own Load, other *Edge, via Via) bool {
	if isOtherSlow := s.getLoad(other).IsSlow; isOtherSlow != own.IsSlow {
		return isOtherSlow
	}
	viewerCount, maxFill := s.own.Viewers+s.sent.byEdge[s.self.index].getSum(), localFillRatio*s.estimateFill(other)
	if len(via) == 0 {
		viewerCount = max(viewerCount, own.Viewers)
	} else {
		maxFill += localFillMargin
	}
	return float64(viewerCount)/float64(own.GetJoinLimit()) <= maxFill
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
