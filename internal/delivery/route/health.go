package route

import (
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// findUnhealthyReason returns why viewers should use another node, or 0 if they need not.
func (s *Stage) findUnhealthyReason() reply.Reason {
	switch state := s.Catalog.Source.State(); {
	case s.IsDraining():
		return reply.ReasonDraining
	case state == cache.StateCatchingUp:
		return reply.ReasonCatchingUp
	case state == cache.StateIsolated:
		return reply.ReasonIsolated
	}
	return 0
}

// ServeHealth answers a load balancer. With requiresRoom, a full node is unhealthy too.
func (s *Stage) ServeHealth(requiresRoom bool, now time.Time) transport.Result {
	if cause := s.findUnhealthyReason(); cause != 0 {
		return reply.Respond(s.Refuser.GetError(cause))
	}
	if s.shouldYieldToOtherEdges() {
		return reply.Respond(s.Refuser.GetError(reply.ReasonIsolated))
	}
	if requiresRoom && (s.Capacity.GetStatus().IsFull || s.Router.IsRestoringReserve()) {
		return reply.Respond(s.Refuser.GetError(reply.ReasonFull))
	}
	return reply.Respond(s.Refuser.Healthy)
}

// shouldYieldToOtherEdges reports whether this edge lags with no timely stream, while another is healthy. Viewers behind a
// load balancer or a cache cannot be forwarded, so only a failed health check moves them in time.
func (s *Stage) shouldYieldToOtherEdges() bool {
	if status := s.Catalog.Source.GetLiveStatus(); !status.HasLaggingStream || status.HasTimelyStream {
		return false
	}
	exists, _ := s.Router.HasHealthyEdge()
	return exists
}

// GetLoad returns this node's present load.
func (s *Stage) GetLoad() routing.Load {
	load := routing.DescribeLoad(s.Capacity.GetStatus())
	load.IsHealthy = s.findUnhealthyReason() == 0
	if s.Catalog.Source.GetLiveStatus().HasLaggingStream {
		load.SessionRoom = 0 // Edges behind one slow link would otherwise forward their sessions to each other.
	}
	return load
}

// ExchangeLoads writes this edge's load to table, and reads those of the others. Call it at least every routing.ExchangeInterval.
func (s *Stage) ExchangeLoads(table *routing.Table, now time.Time) {
	table.SetOwnLoad(s.settings.Load().Self.Name, s.Router.GetOwnLoad(), now)
	table.SetOwnReserve(s.settings.Load().Self.Name, s.Capacity.GetReserve(), now)
	s.Router.SetViewerDemand(s.Capacity.GetViewerDemand())
	s.StartFaultComparison()
	contact := routing.Contact{
		HasLiveMedia: s.Catalog.Source.GetLiveStatus().HasTimelyStream,
		IsUnreachable: func(edge routing.Edge) bool {
			return s.Prober.ExtendProbe(edge.URL, edgecall.EarlyProbeRetention).IsDown
		},
	}
	if hasLostEdge := s.Router.Update(table, contact, now); hasLostEdge {
		s.edgeFailed.Notify()
		s.checkSteeredEdges(now)
		s.reportLostForwards(now)
	}
}

// canSendViewersTo is false for an edge that shares this one's URL, behind a load balancer.
func (s *Settings) canSendViewersTo(edge routing.Edge) bool {
	return s.HasBackupVariants && edge.URL != s.Self.URL
}

// LimitJoinRoom is routing.Router.LimitJoinRoom.
func (s *Stage) LimitJoinRoom(load routing.Load) int { return s.Router.LimitJoinRoom(load) }

// IsLoadingReports is true while a healthy edge that has just started waits for the other edges' loads.
func (s *Stage) IsLoadingReports(now time.Time) bool {
	return s.Router.IsLoadingReports(now) && s.findUnhealthyReason() == 0
}
