package routing

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

const (
	// reportDelay is the usual time until an edge's Load, as other edges see it, includes a viewer that it has admitted.
	reportDelay = ExchangeInterval * 5 / 2
	// An edge gets at most maxArrivalCount returning sessions in an ExchangeInterval, and that many from one late edge while others
	// have room. A TLS handshake costs as much CPU as 2 s of playback, and the viewer's buffer drains while it waits.
	maxArrivalCount = 12
	// minAssumedRoom is the least join room of an edge that has not measured its limit.
	minAssumedRoom = 100
)

// zoneView is a zone in a snapshot.
type zoneView struct {
	*zone
	// zoneTotals exclude the router's own edge.
	zoneTotals
	// isBusy is true if the zone passes its joins to emptier siblings. spareRoom is the part of its join room that
	// returning sessions may take, which ends well before that.
	isBusy    bool
	spareRoom int
	// returnBudget is the number of sessions that may still return to the zone before the next snapshot.
	returnBudget atomic.Int32
	// edgeReturnBudgets is the same for each of its edges. It is nil if returnBudget began at 0 or less.
	edgeReturnBudgets []atomic.Int32
}

// snapshot is what a Router knows at one time. Only its atomic counters change.
type snapshot struct {
	*Network
	tableView
	self    *Edge
	takenAt time.Time
	// listBackups returns the result of rankBackups.
	listBackups func() [][]*Edge
	views       []zoneView // in the order of zones
	// loads has the order of self.zone.edges, and never marks self as healthy. sentCounts, in the same order, estimates the viewers that this router has
	// sent to each edge and that its load does not include yet. A client need not follow a redirect, so sentCounts
	// only ranks the edges that have room.
	loads      []Load
	sentCounts []atomic.Int32
	// carriedCounts holds the initial values of sentCounts. They decay by a quarter in each update.
	carriedCounts []int
	// disabledEdges holds those that the table lists. They are in no zone of the snapshot, so nothing chooses them.
	disabledEdges map[EdgeID]disabledEdge
	// sample lists the other edges of this zone whose loads are exact.
	sample []*Edge
	// rebalanceBudget is the number of sessions that Rebalance may still move before the next snapshot.
	rebalanceBudget atomic.Int32
	// network has the sums over all other edges.
	network zoneTotals
	// meanJoinLimit is the mean over the other healthy edges of this zone.
	meanJoinLimit int
	// coveredCount is the result of computeCoveredCount.
	coveredCount int
	// foreignReportAt is the time of the last report of another zone with healthy edges.
	foreignReportAt time.Time
	// onTimeAt is the time of the last update at which this edge was healthy and not slow.
	onTimeAt time.Time
	// loadingUntil ends the wait for the first digest since this edge started or was not healthy.
	loadingUntil time.Time
	isolation    isolation
}

// Router chooses edges for joins, backups and sessions that must move. It is safe for concurrent use, and a choice takes no shared lock.
type Router struct {
	getRawLoad func() Load
	drawUint64 func() uint64
	current    atomic.Pointer[snapshot]
	backupTurn atomic.Uint32
	placements placementMap
	// departureCounts holds the sessions that have left this edge in the present and the previous silenceTimeout.
	departureCounts [2]atomic.Int32

	// updateMu orders the writers of current, and guards the remaining fields.
	updateMu sync.Mutex
	// table is that of the last Update, at updatedAt.
	table                                   *Table
	updatedAt, periodStartedAt, unhealthyAt time.Time
	viewerDemand                            admission.Resources
}

// NewRouter returns a router for the edge whose present load getLoad returns. A limit above 65,535 viewers
// means that the edge knows of none. Call SetNetwork before any other method.
func NewRouter(getLoad func() Load) *Router {
	r := &Router{getRawLoad: getLoad, drawUint64: rand.Uint64, table: &Table{network: &Network{}}}
	r.backupTurn.Store(rand.Uint32())
	return r
}

// SetSeed makes the router's choices reproducible, and the router unsafe for concurrent use.
func (r *Router) SetSeed(seed uint64) {
	r.drawUint64 = rand.NewPCG(seed, 0).Uint64
	r.backupTurn.Store(uint32(r.drawUint64()))
}

func (r *Router) drawIndex(count int) int { return int(r.drawUint64() % uint64(count)) }

// drawFraction returns a number above 0 and up to 1.
func (r *Router) drawFraction() float64 { return float64(r.drawUint64()>>11+1) / (1 << 53) }

// SetNetwork names the edges, of which this one is called selfName. It keeps the figures of those that remain.
func (r *Router) SetNetwork(network *Network, selfName string) {
	r.updateMu.Lock()
	defer r.updateMu.Unlock()
	s := r.table.buildSnapshot(network, network.edgesByName[selfName], r.viewerDemand, r.updatedAt)
	s.listBackups = sync.OnceValue(func() [][]*Edge { return rankBackups(network, s.self) })
	if previous := r.current.Load(); previous != nil {
		s.isolation = previous.isolation
	}
	r.current.Store(s)
}

// buildSnapshot returns the table's figures for the edges of network, which differ from its own during a reload.
func (t *Table) buildSnapshot(network *Network, self *Edge, viewerDemand admission.Resources, now time.Time) *snapshot {
	edgeCount := len(self.zone.edges)
	s := &snapshot{
		Network: network, tableView: t.getView(now), self: self, takenAt: now, views: make([]zoneView, len(network.zones)),
		loads: make([]Load, edgeCount), sentCounts: make([]atomic.Int32, edgeCount), carriedCounts: make([]int, edgeCount),
		disabledEdges: map[EdgeID]disabledEdge{},
	}
	for index, edge := range self.zone.edges {
		if edge != self {
			s.loads[index], _ = s.getEdgeLoad(edge)
		}
	}
	for index, z := range network.zones {
		view, totals := &s.views[index], s.GetTotals(z.name)
		if view.zone = z; z == self.zone {
			totals, s.sample = s.sumOtherEdges(network, self)
			s.meanJoinLimit = (totals.Viewers + totals.JoinRoom) / max(totals.HealthyCount, 1)
		} else if updatedAt := s.GetUpdateTime(z.name); totals.HealthyCount > 0 && updatedAt.After(s.foreignReportAt) {
			s.foreignReportAt = updatedAt
		}
		view.addTotals(totals)
		s.network.addTotals(totals)
	}
	for _, edge := range s.listed.disabled {
		running, _ := s.FindMember(edge.ID)
		s.disabledEdges[edge.ID] = disabledEdge{edge, running.IsHealthy}
	}
	s.coveredCount = s.computeCoveredCount(viewerDemand)
	return s
}

// disabledEdge is an edge with IsDisabled. Its viewers still need steering if it fails.
type disabledEdge struct {
	*Edge
	isHealthy bool
}

// getLoad returns the reported load of another edge.
func (s *snapshot) getLoad(edge *Edge) Load {
	if edge.zone == s.self.zone {
		return s.loads[edge.index]
	}
	load, _ := s.getEdgeLoad(edge)
	return load
}

// GetOwnLoad returns the load that this edge reports. A session that has just left still counts against JoinRoom.
// Otherwise it would be in no report for a moment, and a join would take its room.
func (r *Router) GetOwnLoad() Load {
	load := r.getRawLoad()
	if load.GetJoinLimit() > math.MaxUint16 {
		// An unlimited room would draw every join of the zone, and cancel any deficit of its reserve.
		s := r.current.Load()
		view := &s.views[s.self.zone.index]
		load.JoinRoom = max(s.meanJoinLimit-load.Viewers, minAssumedRoom)
		load.SessionRoom, load.BusyRange = min(load.SessionRoom, load.JoinRoom), view.busyRange/max(view.healthyCount, 1)
	}
	load.JoinRoom = r.LimitJoinRoom(load)
	departureCount := int(r.departureCounts[0].Load() + r.departureCounts[1].Load())
	load.Viewers, load.JoinRoom = load.Viewers+departureCount, load.JoinRoom-departureCount
	return load.GetUsableLoad()
}

// Update takes a new snapshot of table, and reports whether the number of healthy edges has fallen in any zone.
// Call it at least every ExchangeInterval.
func (r *Router) Update(table *Table, contact Contact, now time.Time) (hasLostEdge bool) {
	r.updateMu.Lock()
	defer r.updateMu.Unlock()
	previous, own := r.current.Load(), r.GetOwnLoad()
	s := table.buildSnapshot(previous.Network, previous.self, r.viewerDemand, now)
	r.table, r.updatedAt, s.listBackups = table, now, previous.listBackups
	s.loads[s.self.index] = Load{Viewers: own.Viewers, JoinRoom: own.JoinRoom}
	for index, load := range s.loads {
		// The count since the previous update stays whole, because no report can include those viewers yet.
		sentCount := int(previous.sentCounts[index].Load()) - (previous.carriedCounts[index]+3)/4
		s.carriedCounts[index] = max(sentCount-max(load.Viewers-previous.loads[index].Viewers, 0), 0)
		s.sentCounts[index].Store(int32(s.carriedCounts[index]))
	}
	s.compareZones(own)
	if s.hasLostCapacity(r.getRawLoad()) {
		s.rebalanceBudget.Store(maxArrivalCount)
	}
	for index := range s.views {
		hasLostEdge = hasLostEdge || s.views[index].healthyCount < previous.views[index].healthyCount
		r.assignReturnBudgets(s, &s.views[index], own)
	}
	for id, edge := range s.disabledEdges {
		hasLostEdge = hasLostEdge || !edge.isHealthy && previous.disabledEdges[id].isHealthy
	}
	if s.onTimeAt = previous.onTimeAt; own.IsHealthy && !own.IsSlow {
		s.onTimeAt = now
	}
	if !own.IsHealthy {
		r.unhealthyAt = now
	}
	if len(s.edgesByID) > 1 && !s.ReceivedAt.After(r.unhealthyAt) {
		s.loadingUntil = r.unhealthyAt.Add(silenceTimeout)
	}
	if previous.foreignReportAt.After(s.foreignReportAt) {
		s.foreignReportAt = previous.foreignReportAt
	}
	s.isolation = previous.isolation
	s.isolation.update(s, own, contact, now)
	r.current.Store(s)
	if now.Sub(r.periodStartedAt) > silenceTimeout-ExchangeInterval/2 {
		r.periodStartedAt = now
		r.departureCounts[1].Store(r.departureCounts[0].Swap(0))
		r.placements.removeExpired(now)
	}
	return hasLostEdge
}

// GetSelf returns this edge with its IDs.
func (r *Router) GetSelf() Edge { return *r.current.Load().self }

// HasSharedURL reports whether several edges have one URL, so that a load balancer may move a session between them.
func (r *Router) HasSharedURL() bool { return r.current.Load().hasSharedURL }

// Find returns the edge with the given ID, which may be disabled, with the URL at which it runs, and whether it is reported healthy.
func (r *Router) Find(id EdgeID) (edge Edge, isHealthy, exists bool) {
	s := r.current.Load()
	if found := s.edgesByID[id]; found != nil {
		return s.describeEdge(found), s.getLoad(found).IsHealthy, true
	}
	if found, exists := s.disabledEdges[id]; exists {
		return *found.Edge, found.isHealthy, true
	}
	return Edge{}, false, false
}

// HasHealthyEdge reports whether another edge is healthy, and whether such an edge has a URL of its own.
func (r *Router) HasHealthyEdge() (exists, canRedirect bool) {
	s := r.current.Load()
	for index := range s.views {
		exists = exists || s.views[index].healthyCount > 0
	}
	return exists, exists && slices.ContainsFunc(s.listBackups(), func(edges []*Edge) bool {
		return slices.ContainsFunc(edges, func(edge *Edge) bool { return s.getLoad(edge).IsHealthy })
	})
}

// HasSessionRoom reports whether another edge has room for a session.
func (r *Router) HasSessionRoom() (hasRoom bool) {
	s := r.current.Load()
	for index := range s.views {
		hasRoom = hasRoom || s.views[index].sessionRoom > 0
	}
	return hasRoom
}
