package delivery

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// Edges receive a segment at different times, so the target of a redirect may list less than the player has seen. A blocking
// reload names what it awaits. For any other, the redirecting edge names the end of its own playlist, and the target waits for it.

// listedParameter is the query parameter that carries a listedEnd, as "MSN.PARTS".
const listedParameter = "segrelay-listed"

// minMoveTimeout is below the players' own timeout of 10 s. Under overload, a node can lag for that long before it is isolated.
const minMoveTimeout = 8 * time.Second

// listedEnd is the end of a media playlist: its last segment, and the number of parts after that.
type listedEnd struct {
	msn       uint64
	partCount int
}

func (e listedEnd) precedes(other listedEnd) bool {
	return e.msn < other.msn || e.msn == other.msn && e.partCount < other.partCount
}

// readListedEnd returns the zero value if query has no valid listedParameter.
func readListedEnd(query string) listedEnd {
	text, _ := findQueryValue(query, listedParameter)
	return parseListedEnd(text)
}

func (e listedEnd) String() string {
	return strconv.FormatUint(e.msn, 10) + "." + strconv.Itoa(e.partCount)
}

// parseListedEnd is the inverse of listedEnd.String. An invalid number is 0.
func parseListedEnd(text string) listedEnd {
	msnText, partText, _ := strings.Cut(text, ".")
	msn, _ := parsePosition(msnText, segment.MaxMSN)
	partCount, _ := parsePosition(partText, segment.MaxPartCount)
	return listedEnd{uint64(msn), partCount}
}

// getListedEnd returns the end of t's playlist on this node, or the zero value if it has none.
func (h *Handler) getListedEnd(t *target) listedEnd {
	if rendition := h.options.Store.Rendition(t.stream, t.rendition); rendition != nil {
		if listed := rendition.PartWindow(); listed != nil && t.fileName == playlist.PartPlaylistName {
			return listedEnd{listed.Window.Last().MSN, len(listed.Open)}
		} else if listed != nil {
			return listedEnd{msn: listed.Window.Last().MSN}
		}
	}
	return listedEnd{}
}

// addListedEnd returns a copy of request, which is for t's playlist, whose query tells another edge what to wait for.
func (h *Handler) addListedEnd(request *transport.Request, t *target) *transport.Request {
	directives, _ := parseReloadDirectives(request.Query) // The target refuses an invalid query.
	end := h.getListedEnd(t)
	if directives.msn > end.msn || !readListedEnd(request.Query).precedes(end) {
		return request
	}
	return replaceQueryValue(request, listedParameter, end.String())
}

// replaceQueryValue returns a copy of request in whose query the parameter called name has value.
func replaceQueryValue(request *transport.Request, name, value string) *transport.Request {
	pairs := slices.DeleteFunc(strings.Split(request.Query, "&"), func(pair string) bool { return strings.HasPrefix(pair, name+"=") })
	extended := *request
	extended.Query = strings.Join(append(pairs, name+"="+value), "&")
	return &extended
}

// seenMSNRetention is how long a session.SeenMSN applies. It bounds the effect of a reload for an MSN that never existed.
const seenMSNRetention = 30 * time.Second

// recordSeenMSN records what request, a blocking reload, shows of its viewer's playlist from another edge. After a 503 the player may
// reload without directives.
func recordSeenMSN(request *transport.Request, t *target, directives reloadDirectives) {
	msn := directives.msn - 1
	if directives.hasPart && directives.partIndex == 0 {
		msn-- // The player may have had only the parts of the previous segment.
	}
	seen := session.SeenMSN{Rendition: strings.Clone(t.rendition), MSN: msn, ExpiresAt: request.ReceivedAt.Add(seenMSNRetention)}
	for {
		previous, updated := t.session.Failover.SeenMSNs.Load(), []session.SeenMSN{seen}
		if previous != nil {
			for _, other := range *previous {
				if other.Rendition != seen.Rendition && request.ReceivedAt.Before(other.ExpiresAt) {
					updated = append(updated, other)
				}
			}
		}
		if t.session.Failover.SeenMSNs.CompareAndSwap(previous, &updated) {
			return
		}
	}
}

// precedesSeenMSN reports whether r does not block, and ends before the SeenMSN of t's session.
func (r *reload) precedesSeenMSN(t *target, now time.Time) bool {
	if t.session == nil || r.msn != 0 {
		return false
	}
	seenMSNs := t.session.Failover.SeenMSNs.Load()
	return seenMSNs != nil && slices.ContainsFunc(*seenMSNs, func(seen session.SeenMSN) bool {
		return seen.Rendition == t.rendition && r.end.msn < seen.MSN && now.Before(seen.ExpiresAt)
	})
}

// waitForListedEnd returns true, and a result that holds request, while reload ends before the redirecting edge's playlist did,
// or precedesSeenMSN.
// The request gets 503 at the timeout, and never the older playlist.
func (h *Handler) waitForListedEnd(request *transport.Request, t *target, reload *reload, now time.Time) (transport.Result, bool) {
	if reload.hasEnded || !reload.precedesSeenMSN(t, now) && !reload.end.precedes(readListedEnd(request.Query)) {
		return transport.Result{}, false
	}
	return h.waitOrRefuse(request, reload.changed, reload.getMoveTimeout(), reasonUpstreamTimeout, now), true
}

// getMoveTimeout returns how long a request of a viewer from another edge waits for what that viewer may have seen.
func (r *reload) getMoveTimeout() time.Duration {
	return max(standardReloadTimeout*r.prepared.targetDuration, minMoveTimeout)
}

// mayPrecedeOtherEdge reports whether reload, which blocks, ends before the playlist that t's session had from its previous edge.
func (h *Handler) mayPrecedeOtherEdge(t *target, reload *reload) bool {
	return reload.msn > reload.end.msn+1 && t.session.Failover.AdoptedAt.Load() != nil && h.isLaggingFor(t)
}

// pingRetryInterval is the longest that a request waits for one ping before it checks the stream's state again.
const pingRetryInterval = 250 * time.Millisecond

// recordReturn marks viewer as arriving if request, for a playlist, does not block and finds it inactive. It may have played from another edge.
func recordReturn(request *transport.Request, viewer *session.Session) {
	if _, isBlocking := findQueryValue(request.Query, "_HLS_msn"); isBlocking || viewer.IsActive() {
		return
	}
	if viewer.Failover.AdoptedAt.Load() == nil {
		viewer.Failover.HasPartialWindow.Store(true) // selectWindow must keep the playlist that it has had since its join.
	}
	viewer.Failover.AdoptedAt.Store(new(request.ReceivedAt))
}

// arrivingReload replaces admittedReload as the Request.State once waitForLiveEdge knows what to await.
type arrivingReload struct{ liveEdge listedEnd }

// waitForLiveEdge is waitForListedEnd for a session that has just arrived without a redirect. Its previous edge cannot have listed more
// than this node's parents have heard of since. The timeout covers a record that never arrives, and is longer while the node lags.
func (h *Handler) waitForLiveEdge(request *transport.Request, t *target, reload *reload, now time.Time) (transport.Result, bool) {
	adoptedAt := t.session.Failover.AdoptedAt.Load()
	if adoptedAt == nil || reload.msn != 0 || reload.hasEnded {
		return transport.Result{}, false
	}
	deadline := adoptedAt.Add(standardReloadTimeout * reload.prepared.targetDuration)
	isExtended := request.ReceivedAt.Before(deadline) && h.isLaggingFor(t)
	if !isExtended && !now.Before(deadline) || readListedEnd(request.Query).msn != 0 {
		return transport.Result{}, false
	}
	if isExtended {
		if deadline = request.ReceivedAt.Add(reload.getMoveTimeout()); !now.Before(deadline) {
			return h.refuse(request, reasonUpstreamTimeout, now), true
		}
	}
	arriving, isKnown := request.State.(arrivingReload)
	if !isKnown {
		liveEdge, answered := h.options.Source.FindLiveEdge(t.stream, t.rendition, *adoptedAt)
		if answered != nil {
			return transport.Result{Wait: answered, Deadline: now.Add(pingRetryInterval)}, true
		}
		if arriving.liveEdge.msn = liveEdge.MSN; t.fileName == playlist.PartPlaylistName {
			arriving.liveEdge.partCount = liveEdge.PartCount
		}
		request.State = arriving
	}
	return transport.Result{Wait: reload.changed, Deadline: deadline}, reload.end.precedes(arriving.liveEdge)
}
