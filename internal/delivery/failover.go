package delivery

import (
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// findUnhealthyReason returns why viewers should use another node, or 0 if they need not.
func (h *Handler) findUnhealthyReason() reason {
	switch state := h.options.Source.State(); {
	case h.isDraining.Load():
		return reasonDraining
	case state == cache.StateCatchingUp:
		return reasonCatchingUp
	case state == cache.StateIsolated:
		return reasonIsolated
	}
	return 0
}

// serveHealth answers a load balancer. With requiresRoom, a full node is unhealthy too.
func (h *Handler) serveHealth(requiresRoom bool, now time.Time) transport.Result {
	if cause := h.findUnhealthyReason(); cause != 0 {
		return respond(h.responses.errors[cause].choose())
	}
	if h.shouldYieldToOtherEdges() {
		return respond(h.responses.errors[reasonIsolated].choose())
	}
	if requiresRoom && (h.controller.GetStatus().IsFull || h.router.IsRestoringReserve()) {
		return respond(h.responses.errors[reasonFull].choose())
	}
	return respond(h.responses.healthy)
}

// shouldYieldToOtherEdges reports whether this edge lags with no timely stream, while another is healthy. Viewers behind a
// load balancer or a cache cannot be forwarded, so only a failed health check moves them in time.
func (h *Handler) shouldYieldToOtherEdges() bool {
	if status := h.options.Source.GetLiveStatus(); !status.HasLaggingStream || status.HasTimelyStream {
		return false
	}
	exists, _ := h.router.HasHealthyEdge()
	return exists
}

// serveOptions answers a CORS preflight, or HAProxy's default health check.
func (h *Handler) serveOptions(request *transport.Request, now time.Time) transport.Result {
	if isHealthPath(request.Path) {
		if result := h.serveHealth(request.Path == "/healthz", now); result.Response != h.responses.healthy {
			return result
		}
	}
	return respond(h.responses.preflight)
}

func isHealthPath(path string) bool { return path == "/healthz" || path == "/livez" }

// IsLate reports whether the node cannot keep up with its sessions.
func (h *Handler) IsLate() bool { return h.controller.IsLate() }

// getLoad returns this node's present load.
func (h *Handler) getLoad() routing.Load {
	status := h.controller.GetStatus()
	load := routing.Load{
		Viewers: status.Viewers, JoinRoom: status.JoinRoom, SessionRoom: status.SessionRoom, BusyRange: status.BusyRange,
		IsHealthy: h.findUnhealthyReason() == 0, IsSlow: status.IsSlow || status.HasHandshakeQueue,
	}
	if h.options.Source.GetLiveStatus().HasLaggingStream {
		load.SessionRoom = 0 // Edges behind one slow link would otherwise forward their sessions to each other.
	}
	return load
}

// ExchangeLoads writes this edge's load to table, and reads those of the others. Call it at least every routing.ExchangeInterval.
func (h *Handler) ExchangeLoads(table *routing.Table, now time.Time) {
	table.SetOwnLoad(h.settings.Load().Self.Name, h.router.GetOwnLoad(), now)
	table.SetOwnReserve(h.settings.Load().Self.Name, h.controller.GetReserve(), now)
	h.router.SetViewerDemand(h.controller.GetViewerDemand())
	h.startFaultComparison()
	contact := routing.Contact{
		HasLiveMedia:  h.options.Source.GetLiveStatus().HasTimelyStream,
		IsUnreachable: func(edge routing.Edge) bool { return h.prober.extendProbe(edge.URL, earlyProbeRetention).isDown },
	}
	if hasLostEdge := h.router.Update(table, contact, now); hasLostEdge {
		h.prober.changed.Notify()
		h.checkSteeredEdges(now)
		h.reportLostForwards(now)
	}
}

// canSendViewersTo is false for an edge that shares this one's URL, behind a load balancer.
func (s *Settings) canSendViewersTo(edge routing.Edge) bool {
	return s.HasBackupVariants && edge.URL != s.Self.URL
}
