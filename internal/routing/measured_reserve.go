package routing

import (
	"encoding/binary"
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
	hasDrifted := func(a, b float64) bool { return max(a, b) > maxReserveDriftRatio*min(a, b) }
	state := t.ownStates[name]
	if len(t.network.edgesByID) > maxReserveReporterCount {
		return
	}
	if stored := state.reserve; hasDrifted(stored.ViewerCount, reserve.ViewerCount) || hasDrifted(stored.ByteRate, reserve.ByteRate) || hasDrifted(stored.WorkRate, reserve.WorkRate) {
		state.reserve = reserve
		t.reportOwnState(name, state, now)
	}
}

// encodeReserve returns the loadtable.Registration.Details that carry reserve.
func encodeReserve(reserve admission.Resources) string {
	if reserve == (admission.Resources{}) {
		return ""
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, [...]float32{float32(reserve.ViewerCount), float32(reserve.ByteRate), float32(reserve.WorkRate)})
	return string(encoded)
}

// getReserve returns the reserve that the edge with id reports, or the zero value.
func (v tableView) getReserve(id EdgeID) admission.Resources {
	var amounts [3]float32
	running, _ := v.FindMember(id)
	_, _ = binary.Decode([]byte(running.Details), binary.BigEndian, &amounts) // Details without a reserve leave the zeros.
	return admission.Resources{ViewerCount: float64(amounts[0]), ByteRate: float64(amounts[1]), WorkRate: float64(amounts[2])}
}

// SetViewerDemand sets the resources of one of this edge's viewers, for the next Update.
func (r *Router) SetViewerDemand(demand admission.Resources) {
	r.updateMu.Lock()
	defer r.updateMu.Unlock()
	r.viewerDemand = demand
}

// computeCoveredCount returns how many viewers with demand the other edges of s could take over, or 0 if that is unknown.
// It is unknown while another edge has failed, is slow or knows of no limit.
func (s *snapshot) computeCoveredCount(demand admission.Resources) int {
	if len(s.edgesByID) == 1 || len(s.listed.edgesByID) > maxReserveReporterCount {
		return 0
	}
	reserveCount := 0.0
	for _, edge := range s.edgesByID {
		if edge == s.self {
			continue
		}
		load, reserve := s.getLoad(edge), s.getReserve(edge.ID)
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
