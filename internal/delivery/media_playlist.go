package delivery

import (
	"time"

	"github.com/segrelay/segrelay/internal/delivery/admit"
	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/wait"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

func (h *Handler) serveMediaPlaylist(request *transport.Request, t *inbound.Target, now time.Time) transport.Result {
	if result, isMoved := h.route.RedirectSession(request, t, now); isMoved {
		return result
	}
	reload, result := h.wait.FindReload(request, t, now)
	if reload.Prepared == nil {
		return result
	}
	// A script's playlist with parts is shorter than any partial window.
	if reload.IsPartial && !reload.IsScriptOfParts(request) && !wait.AcceptPartialWindow(t, &reload) {
		if result, isMoved := h.route.ForwardFromPartialWindow(request, t, now); isMoved {
			return result
		}
		return h.refuser.WaitOrRefuse(request, reload.Changed, wait.LoadTimeout, reply.ReasonCatchingUp, now)
	}
	if !inbound.GetState(request).IsAdmitted {
		isScriptStart := player.IsBrowserScript(request) && reload.MSN == 0 && t.Session.IsJoining()
		h.route.WarmBackup(t, reload.Prepared.Segments[0].Stream, now)
		switch result, outcome := h.admit.AdmitReload(request, t, &reload.Prepared.Media, now); outcome {
		case admit.Answered:
			return result
		case admit.NoRoom:
			return h.route.ForwardOrRefuse(request, t, now)
		}
		inbound.SetAdmitted(request, isScriptStart)
	}
	reload.IsScriptStart = inbound.GetState(request).IsScriptStart
	if result, isHeld := h.holdReload(request, t, &reload, now); isHeld {
		return result
	}
	h.admit.RecordPlaylist(t, &reload, now)
	return transport.Result{
		Response: h.renderer.SelectMediaPlaylist(request, t, &reload, now), PrecedesMedia: reload.IsScriptStart,
		Close: h.route.IsDrainingFor(request, t, now), // Closing lets a TCP load balancer move the viewer off a draining node.
	}
}

// holdReload returns true, and the answer to request, unless the admitted reload gets its playlist now.
func (h *Handler) holdReload(request *transport.Request, t *inbound.Target, reload *hls.Reload, now time.Time) (transport.Result, bool) {
	if result, isHeld := h.holdScriptReload(request, t, reload, now); isHeld {
		return result, true
	}
	if result, isHeld := h.wait.HoldForListedEnd(request, t, reload, now); isHeld {
		return result, true
	}
	if result, isHeld := h.wait.HoldForLiveEdge(request, t, reload, now); isHeld {
		return result, true
	}
	if result, isHeld := h.admit.PaceReload(request, t, reload, now); isHeld {
		return result, true
	}
	if reload.IsBlocked {
		timeout, failsOnTimeout := h.wait.ComputeReloadTimeout(request, t, reload)
		isDeferrable := h.admit.RecordBlockedReload(request, t, reload, timeout, now)
		if !failsOnTimeout && now.Sub(request.ReceivedAt) >= timeout {
			return transport.Result{}, false
		}
		result := h.refuser.WaitOrRefuse(request, reload.Changed, timeout, reply.ReasonReloadTimeout, now)
		result.IsDeferrable = isDeferrable
		return result, true
	}
	if player.Identify(request) == player.Chromium && !reload.HasEnded {
		prepared := reload.Prepared
		if deadline := player.FindChromiumDeadline(request, t.Session, &prepared.Media, prepared.TargetDuration); now.Before(deadline) {
			return transport.Result{Wait: reload.Changed, Deadline: deadline}, true
		}
		if player.AlignWithVariant(request, t.Session, &prepared.Media, len(prepared.Segments) > 1 && prepared.Parts == nil) {
			reload.Prepared = h.renderer.OmitLastSegment(prepared)
		}
	}
	return transport.Result{}, false
}

// holdScriptReload is holdReload for the workarounds of hls.js, Shaka Player and video.js.
func (h *Handler) holdScriptReload(request *transport.Request, t *inbound.Target, reload *hls.Reload, now time.Time) (transport.Result, bool) {
	prepared := reload.Prepared
	if isFirstPass := reload.IsScriptStart && request.WaitCount == 0; isFirstPass && reload.IsScriptOfParts(request) {
		if delay, isDelayed := prepared.Parts.FindStartDelay(reload.FromMSN); isDelayed {
			return transport.Result{Wait: reload.Changed, Deadline: now.Add(delay)}, true
		}
	}
	if prepared.Parts == nil && player.IsBrowserScript(request) {
		reload.CatchUpMSN = prepared.FindCatchUpMSN(&t.Session.Script, reload.MSN)
	}
	if !prepared.Media.IsVariant {
		return transport.Result{}, false
	}
	return h.interruptStalledRequest(request, t, &prepared.Media, reload.MSN != 0, now)
}

// interruptStalledRequest handles a request for a variant's playlist if its player may be waiting for a
// segment from a hung edge. media describes the playlist's last segment.
func (h *Handler) interruptStalledRequest(request *transport.Request, t *inbound.Target, media *session.Media, isBlocking bool, now time.Time) (result transport.Result, isHandled bool) {
	switch deadline := h.steered.RecordReload(t.Token, media.Rendition, isBlocking, now); {
	case deadline.IsZero() || !h.admit.CanChangeVariant(t.Stream, media):
		return transport.Result{}, false
	case now.Before(deadline):
		return transport.Result{Deadline: deadline}, true
	}
	h.steered.Remove(t.Token)
	h.refuser.CountRefusal(reply.ReasonStalledRequest)
	return reply.Respond(h.refuser.GetError(reply.ReasonStalledRequest)), true
}
