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
	// minAssumedRoom is the least join room of an edge that has not measured its limit.
	minAssumedRoom = 100
)

// Router chooses edges for joins, backups and sessions that must move. It is safe for concurrent use, and a choice takes no shared lock.
type Router struct {
	getRawLoad func() Load
	drawUint64 func() uint64
	current    atomic.Pointer[snapshot]
	backupTurn atomic.Uint32
	placements placementMap
	// departures counts the sessions that have left this edge, in periods of silenceTimeout.
	departures recentCount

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
	s.sent, s.listBackups = newSentCounts(network), sync.OnceValue(func() [][]*Edge { return rankBackups(network, s.self) })
	if previous := r.current.Load(); previous != nil {
		s.isolation, s.onTimeAt, s.commonSlowdownAt = previous.isolation, previous.onTimeAt, previous.commonSlowdownAt
	}
	s.rateZones(Load{})
	r.current.Store(s)
}

// DescribeLoad returns the load of a healthy edge with status.
func DescribeLoad(status admission.Status) Load {
	return Load{
		Viewers: status.Viewers, JoinRoom: status.JoinRoom, SessionRoom: status.SessionRoom,
		ArrivalRate: max(status.ArrivalRate, 1), Utilization: int(100 * min(status.Utilization, 1)), // An ArrivalRate of 0 is no report.
		IsHealthy: true, IsSlow: status.IsSlow || status.HasHandshakeQueue,
	}
}

// GetOwnLoad returns the load that this edge reports. A session that has just left still counts against JoinRoom.
// Otherwise it would be in no report for a moment, and a join would take its room.
func (r *Router) GetOwnLoad() Load {
	load := r.getRawLoad()
	if load.GetJoinLimit() > math.MaxUint16 {
		// An unlimited room would draw every join of the zone, and cancel any deficit of its reserve.
		others := r.current.Load().getOwnZone()
		load.JoinRoom = max((others.Viewers+others.JoinRoom)/max(others.HealthyCount, 1)-load.Viewers, minAssumedRoom)
		load.SessionRoom = min(load.SessionRoom, load.JoinRoom)
	}
	departureCount := r.departures.getSum()
	load.Viewers, load.JoinRoom = load.Viewers+departureCount, r.LimitJoinRoom(load)-departureCount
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
	s.rateZones(own)
	s.sent = previous.sent.advance(max(s.others.Viewers-previous.others.Viewers, 0), now)
	for index := range s.views {
		hasLostEdge = hasLostEdge || s.views[index].HealthyCount < previous.views[index].HealthyCount
	}
	for id, edge := range s.disabledEdges {
		hasLostEdge = hasLostEdge || !edge.isHealthy && previous.disabledEdges[id].isHealthy
	}
	if s.lastHealthy = (healthyState{own, s.others.HealthyCount, now}); !own.IsHealthy {
		s.lastHealthy, r.unhealthyAt = previous.lastHealthy, now
	}
	if s.onTimeAt, s.commonSlowdownAt = previous.onTimeAt, previous.commonSlowdownAt; !own.IsSlow {
		s.onTimeAt = now
	}
	if s.others.SlowCount > 1 && s.exceedsSlowShare(maxSlowShareForLaterMove) {
		s.commonSlowdownAt = now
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
		r.departures.startPeriod()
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
	exists = s.others.HealthyCount > 0
	return exists, exists && slices.ContainsFunc(s.listBackups(), func(edges []*Edge) bool {
		return slices.ContainsFunc(edges, func(edge *Edge) bool { return s.getLoad(edge).IsHealthy })
	})
}

// HasSessionRoom reports whether another edge has room for a session.
func (r *Router) HasSessionRoom() bool { return r.current.Load().others.SessionRoom > 0 }

// CanTakeOver reports whether the edge with the given ID is enabled and on time, and has room for a session.
func (r *Router) CanTakeOver(id EdgeID) bool {
	s := r.current.Load()
	load := s.getLoad(s.findEdge(id))
	return !load.IsSlow && load.SessionRoom > 0
}
