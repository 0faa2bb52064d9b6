package delivery

import (
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

func computeSessionKey(token string) uint64 { return xxhash.Sum64String(token) }

func formatSessionURL(edge routing.Edge, stream, token string) string {
	return edge.URL + "/live/" + stream + "/" + sessionDirectory + token + "/"
}

func describeSession(request *transport.Request, t *target) routing.Session {
	claims := readClaims(t.token)
	return routing.Session{Key: computeSessionKey(t.token), Primary: claims.home, Backup: claims.backup, HomeZone: claims.zone, Via: readVia(request)}
}

func (h *Handler) describeReload(request *transport.Request, t *target, now time.Time) routing.Reload {
	directives, _ := parseReloadDirectives(request.Query) // findReload refuses an invalid query.
	reload := routing.Reload{PlaylistHash: xxhash.Sum64String(t.rendition), SegmentDuration: time.Second, AwaitedMSN: directives.msn}
	if rendition := h.options.Store.Rendition(t.stream, t.rendition); rendition != nil {
		if window := rendition.Window(); window != nil {
			prepared := h.prepareWindow(rendition, window, now)
			reload.SegmentDuration, reload.LastMSN = prepared.targetDuration, prepared.media.MSN
			reload.IsOverdue = now.Sub(prepared.listedAt) > prepared.targetDuration*3/2
		}
	}
	return reload
}

// isLaggingFor reports whether t's stream arrives so late that t's viewer is about to stall.
func (h *Handler) isLaggingFor(t *target) bool {
	state := h.options.Source.StreamState(t.stream)
	return state == cache.StateLagging || state == cache.StateLaggingForParts && (t.session.UsesParts() || t.fileName == playlist.PartPlaylistName)
}

// lacksSeveralSegments reports whether request is a blocking reload for a segment before the newest. Its viewer would stall
// before it has caught up on a late edge.
func (h *Handler) lacksSeveralSegments(request *transport.Request, t *target) bool {
	directives, _ := parseReloadDirectives(request.Query) // findReload refuses an invalid query.
	return directives.msn != 0 && directives.msn < h.getListedEnd(t).msn
}

// canMoveSession reports whether an edge that does not know t's session would accept its token.
func (h *Handler) canMoveSession(t *target, now time.Time) bool {
	const maxRedirectDuration = 2 * time.Second
	_, isValid := h.verifyToken(t.token, t.stream, now.Add(maxRedirectDuration))
	return isValid
}

// redirectSession returns a redirect to the same media playlist on another edge, or false if the viewer
// stays. The segments move with the playlist. They are never redirected: this node has listed them.
func (h *Handler) redirectSession(request *transport.Request, t *target, now time.Time) (transport.Result, bool) {
	settings, claims := h.settings.Load(), readClaims(t.token)
	isIsolated := h.options.Source.StreamState(t.stream) == cache.StateIsolated
	// The reports have no state for each stream, so another edge may have forwarded the session although this one cannot serve it.
	isMisdirected := strings.Contains(request.Query, viaParameter) && isIsolated && h.findUnhealthyReason() == 0
	wouldEndAt503 := isIsolated && isSingleVariantPlayer(identifyRecipient(request))
	mustMove := h.isDraining.Load() || h.isLaggingFor(t) || isMisdirected || wouldEndAt503 || t.session.ShouldMove() && t.session.IsJoining()
	isExcess := !mustMove && (t.session.ShouldMove() || h.IsLate() && h.lacksSeveralSegments(request, t)) && t.session.IsActive()
	// A player without a backup would depend on two edges after a return, so it stays.
	isDisplaced := claims.zone != h.router.GetSelf().ZoneID || strings.Contains(request.Query, viaParameter)
	mayReturn := isDisplaced && claims.backup != 0
	// A viewer of parts has too little buffer for an optional handshake.
	mayRebalance := h.router.ShouldRebalance() && claims.backup != 0 && t.session.IsActive() && !t.session.IsJoining() && !t.session.UsesParts()
	mayMove := request.WaitCount == 0 && (mayReturn || mayRebalance || h.router.HasPlacement(computeSessionKey(t.token)))
	if !settings.HasBackupVariants || !mustMove && !isExcess && !mayMove {
		return transport.Result{}, false
	}
	if delay := h.router.GetMoveDelay(now); isExcess && delay > 0 {
		return transport.Result{Deadline: now.Add(delay)}, true
	}
	session, reload := describeSession(request, t), h.describeReload(request, t, now)
	hop, exists := h.router.FindForward(session, reload, now)
	if !exists && !h.canMoveSession(t, now) {
		return transport.Result{}, false
	}
	if !exists && mustMove {
		hop, exists = h.router.Forward(session, t.session.IsActive(), now)
	} else if !exists && isExcess {
		hop, exists = h.router.MoveExcess(session, true, now)
	} else if !exists && mayReturn {
		hop, exists = h.router.ReturnHome(session, reload, func(edge routing.Edge) bool { return h.prober.extendProbe(edge.URL, 2*reload.SegmentDuration).isUp }, now)
	}
	if !exists && isMisdirected {
		hop, exists = h.router.ReturnToSender(session)
	}
	if !exists && mayRebalance {
		hop, exists = h.router.Rebalance(session, reload, now)
	}
	if !exists && h.isDraining.Load() {
		return h.drainWithoutRoom(request, t, reload.SegmentDuration, now)
	} else if !exists {
		return transport.Result{}, false
	}
	redirect := h.moveSession(request, t, hop, now)
	if h.isDraining.Load() {
		redirect = h.adaptDrainRedirect(request, redirect, claims.backup != 0, reload.SegmentDuration, now)
	}
	return respond(redirect), true
}

// forwardOrRefuse answers the playlist request of a watching viewer for whom this edge has no room.
func (h *Handler) forwardOrRefuse(request *transport.Request, t *target, now time.Time) transport.Result {
	if h.settings.Load().HasBackupVariants && h.canMoveSession(t, now) {
		session := describeSession(request, t)
		if h.IsLate() { // Another slow edge would cost the viewer a handshake, and have no more to offer.
			if hop, exists := h.router.MoveExcess(session, false, now); exists {
				return respond(h.moveSession(request, t, hop, now))
			} else if h.settings.Load().CDN.URL == "" && t.session.ReserveLowestRendition(now) {
				return transport.Result{Deadline: now}
			}
		}
		if deadline := request.ReceivedAt.Add(session.Via.GetForwardDelay()); now.Before(deadline) {
			return transport.Result{Deadline: deadline}
		}
		if hop, exists := h.router.Forward(session, false, now); exists {
			return respond(h.moveSession(request, t, hop, now))
		}
	}
	return h.overflowSession(request, t, now)
}

func (h *Handler) moveSession(request *transport.Request, t *target, hop routing.Hop, now time.Time) *transport.Response {
	t.session.Release(now)
	t.session.Record.Load().ObserveMove(hop.Edge.Name)
	h.metrics.redirects.Inc()
	return newHopRedirect(h.addPlayedMSN(h.addListedEnd(request, t), t, now), formatSessionURL(hop.Edge, t.stream, t.token)+t.rendition+"/"+t.fileName, hop.Via)
}
