package wait

import (
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/session"
)

// A relay with a slow backfill first lists only its newest segments, and that playlist never gains older ones. It suits a new viewer.
// One that has played elsewhere, or before a restart, may be anywhere in the window, and would skip to its start.

// SelectWindow returns the playlist of rendition for viewer, which may be nil. IsPartial is true if viewer may need more than that.
func SelectWindow(rendition *cache.Rendition, viewer *session.Session) (listed *cache.PartWindow, isPartial bool) {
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

// AcceptPartialWindow reports whether the directives of reload, which IsPartial, show that it needs no older entry.
// The session then keeps that window.
func AcceptPartialWindow(t *inbound.Target, reload *hls.Reload) bool {
	if max(reload.MSN, reload.FromMSN) < reload.Prepared.Segments[0].MSN {
		return false
	}
	t.Session.Failover.HasPartialWindow.Store(true)
	return true
}
