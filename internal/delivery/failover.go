package delivery

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/transport"
)

// redirectPeriod ends a drain for players that follow a playlist's redirect but keep fetching
// segments here. They fail over when the listener closes.
const redirectPeriod = 8 * time.Second

// backupTimeout is how long a drain waits for a healthy edge. The report of one that has just started lags.
const backupTimeout = 2 * time.Second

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
	if requiresRoom && h.controller.GetStatus(now).IsFull {
		return respond(h.responses.errors[reasonFull].choose())
	}
	return respond(h.responses.healthy)
}

// GetLoad returns this node's report for its siblings.
func (h *Handler) GetLoad(now time.Time) admission.EdgeLoad {
	status := h.controller.GetStatus(now)
	return admission.EdgeLoad{Name: h.settings.Load().Self.Name, Viewers: status.Viewers, Headroom: status.Headroom, IsHealthy: h.findUnhealthyReason() == 0}
}

// canSendViewersTo is false for an edge that shares this one's URL, behind a load balancer.
func (s *Settings) canSendViewersTo(edge admission.Edge) bool {
	return s.HasBackupVariants && edge.URL != s.Self.URL
}

// Drain fails the health checks, and redirects joins and media playlists to other edges. It returns
// when ctx ends, the viewers have moved, or they have no edge to move to. Tick must keep running.
func (h *Handler) Drain(ctx context.Context) {
	h.isDraining.Store(true)
	h.options.Store.Notify()
	ticker := time.NewTicker(admission.TickInterval)
	defer ticker.Stop()
	backupFoundAt, backupMissedAt := time.Now(), time.Now()
	for ; ctx.Err() == nil; <-ticker.C {
		now, settings := time.Now(), h.settings.Load()
		if backup, exists := h.directory.ChooseForDrain(0, 0); !exists {
			backupMissedAt = now
		} else if backupFoundAt = now; settings.canSendViewersTo(backup) && now.Sub(backupMissedAt) > redirectPeriod {
			return
		}
		if len(settings.OtherEdges) == 0 || h.controller.GetStatus(now).Viewers == 0 || now.Sub(backupFoundAt) > backupTimeout {
			return
		}
	}
}

// redirectSession returns a redirect to the same media playlist on another edge, or nil if the viewer
// stays. The segments move with the playlist. They are never redirected: this node has listed them.
func (h *Handler) redirectSession(request *transport.Request, t *target, now time.Time) *transport.Response {
	var backup admission.Edge
	var exists bool
	if h.isDraining.Load() {
		claims, _ := parseToken(t.token, t.stream, h.options.GetSessionKeys()) // A retired key only loses the preference.
		backup, exists = h.directory.ChooseForDrain(claims.backup, uint32(xxhash.Sum64String(t.token)))
	} else if t.session.ShouldMove(now) {
		backup, exists = h.directory.ChooseWithRoom(uint32(xxhash.Sum64String(t.token)))
	}
	if !exists || !h.settings.Load().canSendViewersTo(backup) {
		return nil
	}
	h.metrics.redirects.Inc()
	return newRedirect(appendQuery(formatSessionURL(backup, t.stream, t.token)+t.rendition+"/"+t.fileName, request))
}
