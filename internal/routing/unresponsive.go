package routing

import "time"

// An edge's reports travel on established connections, so it may report room while it completes no handshake or defers every join.
// Room that does not fall after a redirect is no proof, because a client need not follow one and other viewers leave.
// The router therefore asks for an admission check, and after repeated failures uses the edge only if no other has room.

const (
	// admissionTimeout is the time after a redirect by which its target's reports show the admission.
	admissionTimeout = 2 * reportDelay
	// minFailureCount consecutive checks must fail, because a lost packet or a short pause fails one.
	minFailureCount = 2
	// maxCheckBackoffShift limits the doubling of the interval between failed checks, which starts at reportDelay.
	maxCheckBackoffShift = 4
)

// admissionState is the evidence that an edge admits nobody. A report with less JoinRoom, or without health, resets it.
type admissionState struct {
	reportedRoom int
	// redirectedAt is the time of the first join that was sent to the edge, or zero.
	redirectedAt time.Time
	nextCheckAt  time.Time
	// failureCount is the number of consecutive admission checks that failed.
	failureCount int
}

func (s *admissionState) observeReport(load Load) {
	if load.JoinRoom < s.reportedRoom || !load.IsHealthy {
		*s = admissionState{}
	}
	s.reportedRoom = load.JoinRoom
}

func (s *admissionState) recordRedirect(now time.Time) {
	if s.redirectedAt.IsZero() {
		s.redirectedAt = now
	}
}

func (e *edgeState) isUnresponsive() bool { return e.admission.failureCount >= minFailureCount }

// sumUnresponsiveRoom returns the part of joinRoom that unresponsive edges report.
func (z *zoneState) sumUnresponsiveRoom() (room int) {
	for _, edge := range z.edges {
		if edge.isUnresponsive() {
			room += max(edge.load.JoinRoom, 0)
		}
	}
	return room
}

// StartAdmissionCheck returns an edge that the caller must ask for IsStarved on a new connection, and then call
// RecordAdmissionCheck. It returns at most one per reportDelay: of those that are due, the one that draws the most joins.
func (r *Router) StartAdmissionCheck(now time.Time) (Edge, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.checkStartedAt) < reportDelay {
		return Edge{}, false
	}
	var target *edgeState
	maxShare := 0.0
	for _, edge := range r.edges[1:] {
		state := &edge.admission
		isDue := !state.redirectedAt.IsZero() && now.Sub(state.redirectedAt) > admissionTimeout && !now.Before(state.nextCheckAt)
		if share := float64(edge.load.JoinRoom) / float64(max(edge.zone.joinRoom, 1)); isDue && share > maxShare {
			target, maxShare = edge, share
		}
	}
	if target == nil {
		return Edge{}, false
	}
	r.checkStartedAt = now
	target.admission.nextCheckAt = now.Add(reportDelay << min(target.admission.failureCount, maxCheckBackoffShift))
	return target.Edge, true
}

// RecordAdmissionCheck applies the result of the check of edge, unless a report has reset the evidence since its start.
func (r *Router) RecordAdmissionCheck(edge Edge, hasFailed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch target := r.byID[ComputeEdgeID(edge.Name)]; {
	case target == nil || target.admission.nextCheckAt.IsZero():
	case hasFailed:
		target.admission.failureCount++
	default:
		target.admission = admissionState{reportedRoom: target.admission.reportedRoom}
	}
}

// deferralSeries spans the joins that this edge has deferred since it last admitted one, with no gap above silentEdgeDelay.
type deferralSeries struct{ firstAt, lastAt time.Time }

func (s deferralSeries) isStarved(now time.Time) bool {
	return s.lastAt.Sub(s.firstAt) >= admissionTimeout && now.Sub(s.lastAt) <= silentEdgeDelay
}

// RecordDeferredJoin notes that this edge has neither admitted a join nor refused it as full.
func (r *Router) RecordDeferredJoin(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.deferrals.lastAt) > silentEdgeDelay {
		r.deferrals.firstAt = now
	}
	r.deferrals.lastAt = now
}

// RecordAdmittedJoin notes that this edge has admitted a join.
func (r *Router) RecordAdmittedJoin() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.deferrals = deferralSeries{}
}

// IsStarved reports whether this edge has deferred joins for admissionTimeout without admitting any.
func (r *Router) IsStarved(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.deferrals.isStarved(now)
}
