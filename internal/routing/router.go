package routing

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// reportDelay is the usual time until an edge's Load, as other edges see it, includes a viewer that was sent to it.
const reportDelay = time.Second

// failoverTime is how long a failed edge's viewers above its join limit still count against its zone. They are
// in no other report until their players time out.
const failoverTime = 3 * time.Second

// minAssumedJoinRoom keeps the small limits of other edges from delaying the joins of an edge that has not measured its own.
const minAssumedJoinRoom = 100

// edgeState is what a Router knows about one edge.
type edgeState struct {
	Edge
	id   EdgeID
	zone *zoneState
	// load has no room unless the edge is healthy.
	load                 Load
	isReported           bool
	healthyAt, updatedAt time.Time
	acceptsReturnsAt     time.Time
	// refusedKind is the last slot that the edge has refused to hold.
	refusedKind SlotKind
	// isClosedToSearch is true if no further waiting join may ask the edge for a hold in the present reportDelay.
	isClosedToSearch bool
	refusedUntil     time.Time
	// expectedJoinRoom holds two overlapping estimates: an earlier JoinRoom, less the viewers sent to the edge since.
	expectedJoinRoom [2]estimate
	// nextTargetIndex rotates the forwarded sessions whose multivariant playlist lists this edge over the other edges.
	nextTargetIndex int
	admission       admissionState
}

type estimate struct {
	room  int
	isSet bool
}

// estimateJoinRoom returns JoinRoom less the viewers that this node sent and the report does not include yet.
func (e *edgeState) estimateJoinRoom() int {
	room := e.load.JoinRoom
	for _, expected := range e.expectedJoinRoom {
		if expected.isSet {
			room = min(room, expected.room)
		}
	}
	return room
}

func (e *edgeState) estimateSessionRoom() int {
	return e.load.SessionRoom - (e.load.JoinRoom - e.estimateJoinRoom())
}

func (e *edgeState) countSentViewer() {
	for index, expected := range e.expectedJoinRoom {
		if !expected.isSet {
			expected.room = e.load.JoinRoom
		}
		e.expectedJoinRoom[index] = estimate{min(expected.room, e.load.JoinRoom) - 1, true}
	}
}

// zoneState is a zone that has edges.
type zoneState struct {
	name  string
	id    ZoneID
	edges []*edgeState
	// joinRoom is the sum over edges. The reserve belongs to the zone, so one edge's deficit cancels another's room.
	joinRoom int
	// joinDemand counts the joins for which this router has considered the zone.
	joinDemand recentCount
}

// recentCount holds the events of the previous reportDelay and those of the present one.
type recentCount struct{ previous, present int }

func (c *recentCount) startPeriod() { *c = recentCount{previous: c.present} }

// getRate returns the events per reportDelay.
func (c recentCount) getRate() int { return max(c.previous, c.present) }

// Router chooses edges for joins, backups and sessions that must move. It is safe for concurrent use.
type Router struct {
	// placements maps a Session.Key to its *placement. Writers hold mu.
	placements sync.Map
	hasHolds   atomic.Bool

	mu                              sync.Mutex
	random                          *rand.Rand
	self                            *edgeState
	edges                           []*edgeState
	byID                            map[EdgeID]*edgeState
	zones                           []*zoneState
	joinRoom, joinRate              int // the sums over edges
	meanJoinLimit                   int // over the other edges that know theirs
	backups                         []*edgeState
	backupIndex                     int
	failedCallCount, placementCount int
	holds                           []hold // the oldest first
	// departures counts the sessions that left this edge, and joins the calls of ChooseForJoin.
	departures, joins recentCount
	// returnBudgets holds the number of sessions that may still return to each zone in the present reportDelay.
	returnBudgets   map[*zoneState]int
	periodStartedAt time.Time
	// hasOldReports is true if an edge has not reported since unhealthyAt, when this one last started or was cut off.
	hasOldReports bool
	unhealthyAt   time.Time
	confirmed     confirmedRoom
	hasLiveMedia  bool
	deferrals     deferralSeries
	// updatedAt is the time of the last Update, and checkStartedAt that of the last admission check.
	updatedAt, checkStartedAt time.Time
}

// NewRouter returns a router whose random choices follow from seed. Call SetEdges before any other method.
func NewRouter(seed uint64) *Router {
	return &Router{random: rand.New(rand.NewPCG(seed, 0)), returnBudgets: map[*zoneState]int{}}
}

// SetEdges names this node and the other edges.
func (r *Router) SetEdges(self Edge, others []Edge) {
	r.mu.Lock()
	defer r.mu.Unlock()
	previous, zones := r.byID, map[string]*zoneState{}
	r.edges, r.zones, r.byID, r.joinRoom, r.joinRate = nil, nil, make(map[EdgeID]*edgeState, len(others)+1), 0, 0
	for _, edge := range append([]Edge{self}, others...) {
		if zones[edge.Zone] == nil {
			zones[edge.Zone] = &zoneState{name: edge.Zone, id: ComputeZoneID(edge.Zone)}
			r.zones = append(r.zones, zones[edge.Zone])
		}
		id := ComputeEdgeID(edge.Name)
		state := cmp.Or(previous[id], &edgeState{id: id, nextTargetIndex: r.random.IntN(len(others) + 1)})
		state.Edge, state.zone = edge, zones[edge.Zone]
		state.zone.edges, r.edges, r.byID[id] = append(state.zone.edges, state), append(r.edges, state), state
		r.addToSums(state, 1)
	}
	r.self = r.edges[0]
	r.selectBackups()
}

// setLoad keeps the sums current. The caller holds r.mu.
func (r *Router) setLoad(edge *edgeState, load Load) {
	if !load.IsHealthy {
		load = Load{JoinRoom: min(load.JoinRoom, 0)}
	}
	r.addToSums(edge, -1)
	edge.load, edge.isReported = load, true
	r.addToSums(edge, 1)
}

func (r *Router) addToSums(edge *edgeState, sign int) {
	edge.zone.joinRoom += sign * edge.load.JoinRoom
	r.joinRoom += sign * edge.load.JoinRoom
	r.joinRate += sign * edge.load.JoinRate
}

// SetOwnLoad records this edge's present load, and returns the load to report. A session that has just left
// still counts against JoinRoom. Otherwise it would be in no report for a moment, and a join would take its room.
func (r *Router) SetOwnLoad(load Load) Load {
	r.mu.Lock()
	defer r.mu.Unlock()
	if load.JoinLimit == 0 && r.meanJoinLimit > 0 {
		// An unlimited room would draw every join of the zone, and cancel any deficit of its reserve.
		load.JoinRoom = min(load.JoinRoom, max(r.meanJoinLimit, minAssumedJoinRoom))
	}
	load = load.subtractSlots(len(r.holds))
	load.JoinRoom -= r.departures.previous + r.departures.present
	load.JoinRate = r.joins.getRate()
	r.setLoad(r.self, load)
	return load
}

// Update copies the other edges' loads from table, and reports whether an edge ceased to be healthy.
// Call it at least every ExchangeInterval.
func (r *Router) Update(table *Table, now time.Time) (hasLostEdge bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	hasChangedHealth, limitSum, limitCount := false, 0, 0
	var contactAt time.Time
	table.mu.Lock()
	for _, entry := range table.entries {
		if edge := r.byID[entry.id]; edge != nil && edge != r.self && entry.version > 0 {
			hasChangedHealth = hasChangedHealth || !edge.isReported || edge.load.IsHealthy != entry.load.IsHealthy
			hasLostEdge = hasLostEdge || edge.load.IsHealthy && !entry.load.IsHealthy
			if edge.updatedAt = entry.updatedAt; entry.load.IsHealthy {
				if !edge.load.IsHealthy && !edge.healthyAt.IsZero() {
					edge.delayReturns(now)
				}
				edge.healthyAt = now
				if edge.zone != r.self.zone && entry.updatedAt.After(contactAt) {
					contactAt = entry.updatedAt
				}
			}
			edge.admission.observeReport(entry.load)
			if now.Sub(edge.healthyAt) < failoverTime {
				r.setLoad(edge, edge.applyRefusal(entry.load, now))
			} else {
				r.setLoad(edge, Load{})
			}
			limitSum, limitCount = limitSum+edge.load.JoinLimit, limitCount+min(edge.load.JoinLimit, 1)
		}
	}
	table.mu.Unlock()
	r.meanJoinLimit = limitSum / max(limitCount, 1)
	if !r.self.load.IsHealthy {
		r.unhealthyAt = now
	}
	r.hasOldReports = slices.ContainsFunc(r.edges[1:], func(edge *edgeState) bool { return edge.updatedAt.Before(r.unhealthyAt) })
	r.updatedAt = now
	if r.hasLiveMedia || len(r.zones) == 1 {
		contactAt = now
	}
	r.confirmed.update(contactAt, r.hasLiveMedia, r.self.zone.joinRoom, now)
	r.expireHolds(now)
	if hasChangedHealth {
		r.selectBackups()
	}
	if now.Sub(r.periodStartedAt) > reportDelay-ExchangeInterval/2 {
		r.startPeriod(now)
	}
	return hasLostEdge
}

// startPeriod forgets what the reports include by now. The caller holds r.mu.
func (r *Router) startPeriod(now time.Time) {
	r.periodStartedAt = now
	r.departures.startPeriod()
	r.joins.startPeriod()
	for _, zone := range r.zones {
		zone.joinDemand.startPeriod()
	}
	callerCount := max(len(listEdges(r.zones, func(edge *edgeState) bool { return edge.load.JoinRate > 0 })), 1)
	for _, edge := range r.edges {
		edge.expectedJoinRoom, edge.isClosedToSearch = [2]estimate{edge.expectedJoinRoom[1]}, r.random.IntN(callerCount) >= maxCallerCount
	}
	r.failedCallCount = max(r.failedCallCount-1, 0)
	clear(r.returnBudgets)
	r.expirePlacements(now)
}

// Find returns the edge with the given ID and its last reported load.
func (r *Router) Find(id EdgeID) (edge Edge, load Load, exists bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := r.byID[id]
	if state == nil {
		return Edge{}, Load{}, false
	}
	return state.Edge, state.load, true
}

// CountZones returns the number of zones that have edges.
func (r *Router) CountZones() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.zones)
}

// groupZones returns the zones in groups of equal rank, the highest first. The caller holds r.mu.
func (r *Router) groupZones(rankZone func(*zoneState) int) (groups [][]*zoneState) {
	byRank := map[int][]*zoneState{}
	for _, zone := range r.zones {
		rank := rankZone(zone)
		byRank[rank] = append(byRank[rank], zone)
	}
	for _, rank := range slices.Backward(slices.Sorted(maps.Keys(byRank))) {
		groups = append(groups, byRank[rank])
	}
	return groups
}

// listEdges returns the edges of zones that isEligible accepts.
func listEdges(zones []*zoneState, isEligible func(*edgeState) bool) (edges []*edgeState) {
	for _, zone := range zones {
		edges = slices.Grow(edges, len(zone.edges))
		for _, edge := range zone.edges {
			if isEligible(edge) {
				edges = append(edges, edge)
			}
		}
	}
	return edges
}

// buildHop returns the redirect to target of a request that came through via. The caller holds r.mu.
func (r *Router) buildHop(target *edgeState, via Via) Hop {
	return Hop{Edge: target.Edge, Via: append(slices.Clip(via), r.self.id)}
}
