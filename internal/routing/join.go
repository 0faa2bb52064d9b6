package routing

import (
	"slices"
	"time"
)

// joinSampleCount is the number of edges that are drawn for a join. One draw fills the edges unevenly, and
// comparing all of them sends every router's joins to the same edge.
const joinSampleCount = 3

// maxJoinWait is how long a join waits for the last room of a zone before it takes any zone.
const maxJoinWait = 3 * time.Second

// hasJoinRoom reports whether zone may take a new viewer: its own reserve is intact, and no viewer
// who was displaced to another zone needs the room. The caller holds r.mu.
func (r *Router) hasJoinRoom(zone *zoneState) bool { return zone.joinRoom > 0 && r.hasNetworkRoom() }

// loadingTimeout is how long an edge that has become healthy waits for the reports of edges that may not be running.
const loadingTimeout = fullDigestCount * ExchangeInterval

// IsLoadingReports reports whether this edge has just become healthy and cannot tell yet whether its room is free for joins.
func (r *Router) IsLoadingReports(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.hasOldReports && now.Sub(r.unhealthyAt) < loadingTimeout
}

// IsRestoringReserve reports whether this edge must refuse joins although it has room, because other edges
// are further above their join limits than it is below its own.
func (r *Router) IsRestoringReserve() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.self.load.JoinRoom > 0 && !r.hasJoinRoom(r.self.zone)
}

// JoinRoute is the answer to a join. The zero value means that no edge has room.
type JoinRoute struct {
	// Hop is the redirect, if it is not nil.
	Hop *Hop
	// RetryDelay, if positive, is the time after which the caller asks again, with newer figures.
	RetryDelay time.Duration
}

// ChooseForJoin returns an edge with room in the nearest zone to viewerZone that has any. via is empty at the edge
// that the viewer asked first, which may choose itself. waitTime is how long this edge has held the request.
func (r *Router) ChooseForJoin(viewerZone string, via Via, waitTime time.Duration) JoinRoute {
	r.mu.Lock()
	defer r.mu.Unlock()
	if via.IsFinal() || !r.hasNetworkRoom() {
		return JoinRoute{}
	}
	retry := JoinRoute{RetryDelay: ExchangeInterval + time.Duration(r.random.Int64N(int64(ExchangeInterval)))}
	isFinal, mayWait := len(via) == maxHopCount-1, waitTime < maxJoinWait
	// A second full edge shows that the figures are out of date.
	if !isFinal && waitTime < time.Duration(len(via)-1)*reportDelay/2 {
		return retry
	}
	r.joins.present++
	rankZone := func(zone *zoneState) int { return measureProximity(viewerZone, zone.name) }
	// Another zone is no better while other joins are about to take the whole network's room.
	isScarce := r.joinRoom < r.joinRate
	if !mayWait && !isScarce {
		rankZone = func(*zoneState) int { return 0 }
	}
	candidates := r.listJoinCandidates(rankZone, func(edge *edgeState) bool {
		return !isFinal && len(via) > 0 && (edge == r.self || slices.Contains(via[1:], edge.id))
	})
	if len(candidates) == 0 {
		return JoinRoute{}
	}
	target := r.chooseByJoinRoom(candidates)
	mustWait := r.isOversubscribed(target) || target.estimateJoinRoom() <= 0 && waitTime < reportDelay
	switch {
	case isFinal: // The join has waited its turn at each earlier edge, so few come this far.
	case mustWait && mayWait && waitTime >= searchDelay && r.startSearchCall(target):
		for len(via) < maxHopCount-1 {
			via = append(slices.Clip(via), r.self.id)
		}
	case mustWait && mayWait:
		return retry
	case mustWait && isScarce:
		if r.failedCallCount >= maxFailedCallCount+maxLateRedirectCount {
			return JoinRoute{}
		}
		r.failedCallCount++
	}
	target.countSentViewer()
	target.admission.recordRedirect(r.updatedAt)
	return JoinRoute{Hop: new(r.buildHop(target, via))}
}

// listJoinCandidates returns the edges with room in the zones of the highest rank that have any. It returns
// unresponsive edges only if no zone has another. The caller holds r.mu.
func (r *Router) listJoinCandidates(rankZone func(*zoneState) int, hasRefused func(*edgeState) bool) []*edgeState {
	var unresponsive []*edgeState
	for _, zones := range r.groupZones(rankZone) {
		zones = slices.DeleteFunc(zones, func(zone *zoneState) bool { return !r.hasJoinRoom(zone) })
		candidates := listEdges(zones, func(edge *edgeState) bool { return edge.load.JoinRoom > 0 && !hasRefused(edge) })
		if slices.ContainsFunc(candidates, func(edge *edgeState) bool { return !edge.isUnresponsive() }) {
			return slices.DeleteFunc(candidates, (*edgeState).isUnresponsive)
		}
		if len(unresponsive) == 0 {
			unresponsive = candidates
		}
	}
	return unresponsive
}

// isOversubscribed counts a join as demand for the zone of target, and reports whether it must wait. All routers
// see the same room, so together they send a zone at most that room per ExchangeInterval. Each assumes that the
// others' joins divide among the zones as its own do. The caller holds r.mu.
func (r *Router) isOversubscribed(target *edgeState) bool {
	zone, room := target.zone, target.zone.joinRoom
	if !target.isUnresponsive() {
		room = max(room-zone.sumUnresponsiveRoom(), min(room, target.load.JoinRoom))
	}
	share := float64(zone.joinDemand.getRate()) / float64(r.joins.getRate())
	zone.joinDemand.present++
	return r.random.Float64()*share*float64(r.joinRate)*ExchangeInterval.Seconds() > float64(room)
}

// chooseByJoinRoom returns one of candidates. A client need not follow its
// redirect, so the estimates never exclude a candidate. The caller holds r.mu.
func (r *Router) chooseByJoinRoom(candidates []*edgeState) *edgeState {
	var best *edgeState
	for range min(joinSampleCount, len(candidates)) {
		index := r.drawByRoom(candidates, func(load Load) int { return load.JoinRoom })
		if best == nil || candidates[index].estimateJoinRoom() > best.estimateJoinRoom() {
			best = candidates[index]
		}
		candidates = slices.Delete(candidates, index, index+1)
	}
	return best
}

// drawByRoom returns an index of edges with a probability proportional to getRoom, which is positive.
func (r *Router) drawByRoom(edges []*edgeState, getRoom func(Load) int) int {
	totalRoom := 0
	for _, edge := range edges {
		totalRoom += getRoom(edge.load)
	}
	remainder := r.random.IntN(totalRoom)
	return slices.IndexFunc(edges, func(edge *edgeState) bool {
		remainder -= getRoom(edge.load)
		return remainder < 0
	})
}

// FindHomeZone returns the zone with edges that is nearest to viewerZone, and whether the two are related at
// all. Among equally near zones it prefers this edge's.
func (r *Router) FindHomeZone(viewerZone string) (id ZoneID, isRelated bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	home, homeProximity := r.self.zone, measureProximity(viewerZone, r.self.Zone)
	for _, zone := range r.zones {
		if proximity := measureProximity(viewerZone, zone.name); proximity > homeProximity {
			home, homeProximity = zone, proximity
		}
	}
	return home.id, homeProximity > 0
}
