package wait

import (
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// minMoveTimeout is below the players' own timeout of 10 s. Under overload, a node can lag for that long before it is isolated.
const minMoveTimeout = 8 * time.Second

// SeenMSNRetention is how long a session.SeenMSN applies. It bounds the effect of a reload for an MSN that never existed.
const SeenMSNRetention = 30 * time.Second

// recordSeenMSN records what request, a blocking reload, shows of its viewer's playlist from another edge. After a 503 the player may
// reload without directives.
func recordSeenMSN(request *transport.Request, t *inbound.Target, directives inbound.ReloadDirectives) {
	msn := directives.MSN - 1
	if directives.HasPart && directives.PartIndex == 0 {
		msn-- // The player may have had only the parts of the previous segment.
	}
	seen := session.SeenMSN{Rendition: strings.Clone(t.Rendition), MSN: msn, ExpiresAt: request.ReceivedAt.Add(SeenMSNRetention)}
	for {
		previous, updated := t.Session.Failover.SeenMSNs.Load(), []session.SeenMSN{seen}
		if previous != nil {
			for _, other := range *previous {
				if other.Rendition != seen.Rendition && request.ReceivedAt.Before(other.ExpiresAt) {
					updated = append(updated, other)
				}
			}
		}
		if t.Session.Failover.SeenMSNs.CompareAndSwap(previous, &updated) {
			return
		}
	}
}

// precedesSeenMSN reports whether r does not block, and ends before the SeenMSN of t's session.
func precedesSeenMSN(r *hls.Reload, t *inbound.Target, now time.Time) bool {
	if t.Session == nil || r.MSN != 0 {
		return false
	}
	seenMSNs := t.Session.Failover.SeenMSNs.Load()
	return seenMSNs != nil && slices.ContainsFunc(*seenMSNs, func(seen session.SeenMSN) bool {
		return seen.Rendition == t.Rendition && r.End.MSN < seen.MSN && now.Before(seen.ExpiresAt)
	})
}

// HoldForListedEnd returns true, and a result that holds request, while reload ends before the redirecting edge's playlist did,
// or precedesSeenMSN.
// The request gets 503 at the timeout, and never the older playlist.
func (s *Stage) HoldForListedEnd(request *transport.Request, t *inbound.Target, reload *hls.Reload, now time.Time) (transport.Result, bool) {
	if reload.HasEnded || !precedesSeenMSN(reload, t, now) && !reload.End.Precedes(inbound.ReadListedEnd(request.Query)) {
		return transport.Result{}, false
	}
	return s.Refuser.WaitOrRefuse(request, reload.Changed, getMoveTimeout(reload), reply.ReasonUpstreamTimeout, now), true
}

// getMoveTimeout returns how long a request of a viewer from another edge waits for what that viewer may have seen.
func getMoveTimeout(r *hls.Reload) time.Duration {
	return max(inbound.StandardReloadTimeout*r.Prepared.TargetDuration, minMoveTimeout)
}

// mayPrecedeOtherEdge reports whether reload, which blocks, ends before the playlist that t's session had from its previous edge.
// A node whose parents are late too does not know that it lags, so a session's first reloads count without that.
func (s *Stage) mayPrecedeOtherEdge(request *transport.Request, t *inbound.Target, reload *hls.Reload) bool {
	adoptedAt := t.Session.Failover.AdoptedAt.Load()
	if adoptedAt == nil || reload.MSN <= reload.End.MSN+1 {
		return false
	}
	isArriving := request.ReceivedAt.Sub(*adoptedAt) < getMoveTimeout(reload)
	return isArriving && !s.Catalog.IsFarAhead(t, reload.MSN, reload.End.MSN) || s.Catalog.IsLaggingFor(t)
}

// pingRetryInterval is the longest that a request waits for one ping before it checks the stream's state again.
const pingRetryInterval = 250 * time.Millisecond

// RecordReturn marks viewer as arriving if request, for a playlist, does not block and finds it inactive. It may have played from another edge.
func RecordReturn(request *transport.Request, viewer *session.Session) {
	if _, isBlocking := inbound.FindQueryValue(request.Query, "_HLS_msn"); isBlocking || viewer.IsActive() {
		return
	}
	if viewer.Failover.AdoptedAt.Load() == nil {
		viewer.Failover.HasPartialWindow.Store(true) // SelectWindow must keep the playlist that it has had since its join.
	}
	viewer.Failover.AdoptedAt.Store(new(request.ReceivedAt))
}

// HoldForLiveEdge is HoldForListedEnd for a session that has just arrived without a redirect. Its previous edge cannot have listed more
// than this node's parents have heard of since. The timeout covers a record that never arrives, and is longer while the node lags.
func (s *Stage) HoldForLiveEdge(request *transport.Request, t *inbound.Target, reload *hls.Reload, now time.Time) (transport.Result, bool) {
	adoptedAt := t.Session.Failover.AdoptedAt.Load()
	if adoptedAt == nil || reload.MSN != 0 || reload.HasEnded {
		return transport.Result{}, false
	}
	deadline := adoptedAt.Add(inbound.StandardReloadTimeout * reload.Prepared.TargetDuration)
	isExtended := request.ReceivedAt.Before(deadline) && s.Catalog.IsLaggingFor(t)
	if !isExtended && !now.Before(deadline) || inbound.ReadListedEnd(request.Query).MSN != 0 {
		return transport.Result{}, false
	}
	if isExtended {
		if deadline = request.ReceivedAt.Add(getMoveTimeout(reload)); !now.Before(deadline) {
			return s.Refuser.Refuse(request, reply.ReasonUpstreamTimeout, now), true
		}
	}
	awaited := inbound.GetState(request).LiveEdge
	if awaited == nil {
		liveEdge, answered := s.Catalog.Source.FindLiveEdge(t.Stream, t.Rendition, *adoptedAt)
		if answered != nil {
			return transport.Result{Wait: answered, Deadline: now.Add(pingRetryInterval)}, true
		}
		if awaited = (&inbound.ListedEnd{MSN: liveEdge.MSN}); t.FileName == playlist.PartPlaylistName {
			awaited.PartCount = liveEdge.PartCount
		}
		inbound.SetState(request, inbound.State{IsAdmitted: true, LiveEdge: awaited})
	}
	return transport.Result{Wait: reload.Changed, Deadline: deadline}, reload.End.Precedes(*awaited)
}
