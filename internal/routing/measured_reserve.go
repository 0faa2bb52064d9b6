package routing

import (
	"math"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// Unless all edges have limits of one kind, ComputeReserveRatio assumes equal edges, so an edge that is larger than the others
// must limit itself. Each edge reports its reserve as resources and not as viewers, because the edges' viewers differ in their rates.

const (
	// maxReserveReporterCount bounds the traffic of the reports, which reach every edge. The reserves of that many edges
	// cover one that is 18 times as large as they are.
	maxReserveReporterCount = 64
	// An edge reports its reserve again when a resource has changed by maxReserveDriftRatio.
	maxReserveDriftRatio = 1.05
)

// SetOwnReserve records the reserve of this node, the edge called name. Call it after SetOwnLoad.
func (t *Table) SetOwnReserve(name string, reserve admission.Resources, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	edge := t.network.edgesByName[name]
	if edge == nil || len(t.network.edgesByID) > maxReserveReporterCount {
		return
	}
	hasDrifted := func(a, b float64) bool { return max(a, b) > maxReserveDriftRatio*min(a, b) }
	record := t.urlRecords[edge.ID]
	if stored := record.reserve; hasDrifted(stored.ViewerCount, reserve.ViewerCount) || hasDrifted(stored.ByteRate, reserve.ByteRate) || hasDrifted(stored.WorkRate, reserve.WorkRate) {
		record.version, record.reserve = max(uint64(now.UnixMilli()), record.version+1), reserve
		t.setURLRecord(edge.ID, record)
	}
}

// SetViewerDemand sets the resources of one of this edge's viewers, for the next Update.
func (r *Router) SetViewerDemand(demand admission.Resources) {
	r.updateMu.Lock()
	defer r.updateMu.Unlock()
	r.viewerDemand = demand
}

// computeCoveredCount returns how many viewers with demand the other edges of s could take over, or 0 if that is unknown.
// It is unknown while another edge has failed, is slow or knows of no limit. The caller holds t.mu.
func (t *Table) computeCoveredCount(s *snapshot, demand admission.Resources) int {
	if len(s.edgesByID) == 1 || len(t.network.edgesByID) > maxReserveReporterCount {
		return 0
	}
	reserveCount := 0.0
	for _, edge := range s.edgesByID {
		if edge == s.self {
			continue
		}
		load, reserve := s.getLoad(edge), t.urlRecords[edge.ID].reserve
		if !edge.HasMeasuredSize || !load.IsHealthy || load.IsSlow || reserve == (admission.Resources{}) {
			return 0
		}
		reserveCount += reserve.CountFitting(demand)
	}
	if !(reserveCount < math.MaxUint16) {
		return 0
	}
	return max(int(reserveCount), 1)
}

// LimitJoinRoom returns load.JoinRoom, lowered so that the other edges could take over all viewers of this one.
func (r *Router) LimitJoinRoom(load Load) int {
	if coveredCount := r.current.Load().coveredCount; coveredCount > 0 {
		return min(load.JoinRoom, max(coveredCount-load.Viewers, 0))
	}
	return load.JoinRoom
}
