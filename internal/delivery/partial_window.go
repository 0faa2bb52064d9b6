package delivery

import (
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// A relay with a slow backfill first lists only its newest segments, and that playlist never gains older ones. It suits a new viewer.
// One that has played elsewhere, or before a restart, may be anywhere in the window, and would skip to its start.

// selectWindow returns the playlist of rendition for viewer, which may be nil. isPartial is true if viewer may need more than that.
func selectWindow(rendition *cache.Rendition, viewer *session.Session) (listed *cache.PartWindow, isPartial bool) {
	if viewer == nil {
		return rendition.FullWindow(), false // A cache shares one playlist among viewers at every position.
	}
	if viewer.Failover.AdoptedAt.Load() == nil || viewer.Failover.HasPartialWindow.Load() {
		return rendition.PartWindow(), false
	}
	if full := rendition.FullWindow(); full != nil {
		return full, false
	}
	return rendition.PartWindow(), true
}

// withholdPartialWindow returns true, and a redirect or a hold, unless the directives of reload show that it needs no older entry.
func (h *Handler) withholdPartialWindow(request *transport.Request, t *target, reload *reload, now time.Time) (transport.Result, bool) {
	if max(reload.msn, reload.fromMSN) >= reload.prepared.segments[0].MSN {
		t.session.Failover.HasPartialWindow.Store(true)
		return transport.Result{}, false
	}
	// A session that has been redirected stays, because every edge may be loading.
	if described := describeSession(request, t); len(described.Via) == 0 && h.settings.Load().HasBackupVariants {
		if hop, exists := h.router.Forward(described, false, now); exists {
			return respond(h.moveSession(request, t, hop, now)), true
		}
	}
	return h.waitOrRefuse(request, reload.changed, loadTimeout, reasonCatchingUp, now), true
}
