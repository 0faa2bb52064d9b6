package routing

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/loadtable"
)

// zoneView is a zone in a snapshot.
type zoneView struct {
	*zone
	// Totals exclude the router's own edge.
	loadtable.Totals
	zoneRating
}

// snapshot is what a Router knows at one time. Only the counts in sent change.
type snapshot struct {
	*Network
	tableView
	self    *Edge
	own     Load
	takenAt time.Time
	views   []zoneView // in the order of zones
	// others has the sums over all other edges. sample lists those of this zone whose loads are exact.
	others loadtable.Totals
	sample []*Edge
	sent   sentCounts
	// listBackups returns the result of rankBackups.
	listBackups func() [][]*Edge
	// disabledEdges holds those that the table lists. They are in no zone of the snapshot, so nothing chooses them.
	disabledEdges map[EdgeID]disabledEdge
	// coveredCount is the result of computeCoveredCount.
	coveredCount int
	// foreignReportAt is the time of the last report of another zone with healthy edges.
	foreignReportAt time.Time
	// loadingUntil ends the wait for the first digest since this edge started or was not healthy.
	loadingUntil time.Time
	isolation    isolation
	lastHealthy  healthyState
	// onTimeAt is the last update at which this edge was not slow, and commonSlowdownAt the last at which too many others were.
	onTimeAt, commonSlowdownAt time.Time
}

// healthyState is what a snapshot held while the router's own edge was healthy.
type healthyState struct {
	Load
	otherCount int
	at         time.Time
}

// disabledEdge is an edge with IsDisabled. Its viewers still need steering if it fails.
type disabledEdge struct {
	*Edge
	isHealthy bool
}

// buildSnapshot returns the table's figures for the edges of network, which differ from its own during a reload.
func (t *Table) buildSnapshot(network *Network, self *Edge, viewerDemand admission.Resources, now time.Time) *snapshot {
	s := &snapshot{
		Network: network, tableView: t.getView(now), self: self, takenAt: now,
		views: make([]zoneView, len(network.zones)), disabledEdges: map[EdgeID]disabledEdge{},
	}
	for index, z := range network.zones {
		totals := s.GetTotals(z.name)
		if z == self.zone {
			totals, s.sample = s.sumOtherEdges(network, self)
		} else if updatedAt := s.GetUpdateTime(z.name); totals.HealthyCount > 0 && updatedAt.After(s.foreignReportAt) {
			s.foreignReportAt = updatedAt
		}
		s.views[index] = zoneView{zone: z, Totals: totals}
		s.others.Add(totals)
	}
	for _, edge := range s.listed.disabled {
		running, _ := s.FindMember(edge.ID)
		s.disabledEdges[edge.ID] = disabledEdge{edge, running.IsHealthy}
	}
	s.coveredCount = s.computeCoveredCount(viewerDemand)
	return s
}

func (s *snapshot) getOwnZone() *zoneView { return &s.views[s.self.zone.index] }

// findEdge returns the edge with the given ID, or this edge if there is none.
func (s *snapshot) findEdge(id EdgeID) *Edge { return cmp.Or(s.edgesByID[id], s.self) }

// getLoad returns the reported load of another edge. This edge counts as down.
func (s *snapshot) getLoad(edge *Edge) (load Load) {
	if edge != s.self {
		load, _ = s.getEdgeLoad(edge)
	}
	return load
}

// estimateLoad is getLoad with the means of the edge's zone in place of the numbers that are not exact.
func (s *snapshot) estimateLoad(edge *Edge) Load {
	if edge == s.self {
		return Load{}
	}
	load, isExact := s.getEdgeLoad(edge)
	if z := &s.views[edge.zone.index]; !isExact {
		load.JoinRoom *= max(z.JoinRoom/max(z.OpenCount, 1), 1)
		load.SessionRoom *= max(z.SessionRoom/max(z.SessionOpenCount, 1), 1)
		load.Viewers = z.Viewers / max(z.HealthyCount, 1)
		load.ArrivalRate = z.ArrivalRate / max(z.HealthyCount-z.SlowCount, 1)
	}
	load.ArrivalRate = cmp.Or(load.ArrivalRate, defaultArrivalRate)
	return load
}

// estimateFill returns the share of its join limit that edge would use with one more viewer, or 0 if its load is not exact.
func (s *snapshot) estimateFill(edge *Edge) float64 {
	load, isExact := s.getEdgeLoad(edge)
	if edge.zone != s.self.zone || !isExact {
		return 0
	}
	return float64(load.Viewers+s.sent.byEdge[edge.index].getSum()+1) / float64(load.GetJoinLimit())
}
