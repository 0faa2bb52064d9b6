package wait

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/transport"
)

// divertFromGaps returns true, and the answer to request, if its player should not get window, the playlist of rendition with
// gaps at its live edge. A player that can change to another variant gets 410, and any other a redirect to a replacement.
func (s *Stage) divertFromGaps(request *transport.Request, t *inbound.Target, rendition *cache.Rendition, window *cache.Window, now time.Time) (transport.Result, bool) {
	last := window.Last()
	isWithdrawn, toleratedLevel := last.IsWithdrawn(), player.GetToleratedGapLevel(request)
	if ladder.HasRecentGapOfRedirect(window, rendition.RedirectedMSN.Load()) && player.IsSingleVariant(player.IdentifyRecipient(request)) {
		toleratedLevel = ladder.NoGap // The player may not have loaded that MSN from the replacement yet.
	}
	if !isWithdrawn && (ladder.ComputeGapLevel(window) <= toleratedLevel || window.Ended || len(rendition.OpenSegment()) > 0 && toleratedLevel != ladder.NoGap) {
		return transport.Result{}, false
	}
	changed := s.Catalog.Store.Changed()
	offer := s.Renderer.InspectRenditions(s.Catalog.Store.Stream(t.Stream), toleratedLevel, now)
	declaration, recipient := last.GetDeclaration(), player.IdentifyRecipient(request)
	// The player may have been redirected before this node started, and the gaps would end before its last playlist.
	if deadline := request.ReceivedAt.Add(reply.MissTimeout); (isWithdrawn || player.IsSingleVariant(recipient)) && s.Catalog.IsLoadingLadder(offer) && now.Before(deadline) {
		return transport.Result{Wait: changed, Deadline: deadline}, true
	}
	if !isWithdrawn && offer.ListsRendition(t.Rendition) {
		return transport.Result{}, false // No alternative has fewer gaps.
	}
	candidates := slices.DeleteFunc(offer.ListReplacements(last), func(candidate ladder.ReplacementCandidate) bool { return !isWithdrawn && !candidate.IsVariant })
	canSwitch := !player.IsSingleVariant(recipient) && slices.ContainsFunc(candidates, func(candidate ladder.ReplacementCandidate) bool {
		return candidate.IsVariant && declaration.HasRendition(candidate.Rendition)
	})
	if !canSwitch { // The player may wait for the rendition's return if only other codecs remain.
		candidates = slices.DeleteFunc(candidates, func(candidate ladder.ReplacementCandidate) bool { return candidate.HasOtherCodecs })
	}
	switch replacement := offer.FindRedirectTarget(candidates, window); {
	case !canSwitch && replacement != nil:
		return s.redirectToReplacement(request, t, rendition, replacement, now)
	case len(candidates) == 0 && (!isWithdrawn || window.Ended || offer.MayResume(last)):
		return transport.Result{}, false
	case len(candidates) == 0 && s.Catalog.IsLoadingLadder(offer):
		return s.Refuser.Refuse(request, reply.ReasonUpstreamTimeout, now), true
	case !isWithdrawn && ladder.HasMedia(window) && !(canSwitch && recipient == player.Script):
		return transport.Result{}, false // Gaps are the standard's way to make a player switch, and it may still need the media.
	}
	return s.Refuser.Refuse(request, reply.ReasonRenditionStopped, now), true
}

// followRename is divertFromGaps for a rendition for which ladder.IsSuperseded is true. It redirects only if every candidate has a new name.
func (s *Stage) followRename(request *transport.Request, t *inbound.Target, rendition *cache.Rendition, window *cache.Window, now time.Time) (transport.Result, bool) {
	offer := s.Renderer.InspectRenditions(s.Catalog.Store.Stream(t.Stream), player.GetToleratedGapLevel(request), now)
	candidates := offer.ListReplacements(window.Last())
	replacement := offer.FindRedirectTarget(candidates, window)
	hasOldName := func(candidate ladder.ReplacementCandidate) bool {
		return window.Last().GetDeclaration().HasRendition(candidate.Rendition)
	}
	// A player may remember the redirect, so it must not lead to the second best only because the best is a moment later.
	if replacement == nil || s.Catalog.IsLoadingLadder(offer) || slices.ContainsFunc(candidates, hasOldName) {
		return transport.Result{}, false
	}
	return s.redirectToReplacement(request, t, rendition, replacement, now)
}

// redirectToReplacement is divertFromGaps for a player that gets the playlist of replacement in place of that of stopped.
func (s *Stage) redirectToReplacement(request *transport.Request, t *inbound.Target, stopped, replacement *cache.Rendition, now time.Time) (transport.Result, bool) {
	changed := replacement.Changed()
	window, successor := stopped.Window(), replacement.Window()
	if window == nil || successor == nil {
		return s.Refuser.WaitOrRefuse(request, changed, reply.MissTimeout, reply.ReasonCatchingUp, now), true // The node has stopped listing during the call.
	}
	hasNewName := ladder.IsRenamed(window, successor)
	if !hasNewName && !successor.Ended && successor.Last().MSN < max(window.Last().MSN, stopped.RedirectedMSN.Load()) {
		timeout := inbound.StandardReloadTimeout * s.Renderer.PrepareWindow(replacement, successor, now).TargetDuration
		return s.Refuser.WaitOrRefuse(request, changed, timeout, reply.ReasonReloadTimeout, now), true
	}
	stopped.RedirectedMSN.Store(successor.Last().MSN)
	if hasNewName {
		stopped.ResumptionSequence.Store(successor.Last().DiscontinuitySequence + 1)
	}
	hasJustStarted := successor.First().Discontinuity && 2*ladder.SumDurations(successor.Segments) < ladder.SumDurations(window.Segments)
	if hasNewName && (ladder.HasMedia(window) || hasJustStarted) && player.IdentifyRecipient(request) == player.GStreamer {
		// GStreamer freezes on a playlist that shares no entry with its previous one. findFileHolder serves the new entries.
		if joined := ladder.JoinWindows(window, successor); joined != nil {
			return reply.Respond(s.Renderer.RenderForGStreamer(joined)), true
		}
		return s.Refuser.Refuse(request, reply.ReasonRenditionStopped, now), true
	}
	s.Refuser.CountRefusal(reply.ReasonRenditionStopped)
	if t.Session != nil {
		t.Session.RecordReplacement(stopped.Name, replacement.Name)
	}
	redirected := *request
	if t.FileName == playlist.PartPlaylistName && player.IdentifyRecipient(request) == player.Script {
		redirected.Query += "&" + inbound.ReplacementParameter + "=1"
	}
	// The player has none of the entries that a delta update of the replacement would skip.
	return reply.Respond(reply.NewRedirect(inbound.AppendQuery("../"+replacement.Name+"/"+t.FileName, &redirected, nil, "_HLS_skip"))), true
}

// waitForRedirectedMSN returns true, and a result that holds request, while the playlist of rendition, which has resumed, ends
// before that of its replacement did. After a change of names every player was redirected, and waits for the rendition's new media.
func (s *Stage) waitForRedirectedMSN(request *transport.Request, rendition *cache.Rendition, window *cache.Window, changed <-chan struct{}, now time.Time) (transport.Result, bool) {
	awaitedMSN, lastMSN := rendition.RedirectedMSN.Load(), window.Last().MSN
	isBehind := lastMSN < awaitedMSN && awaitedMSN <= lastMSN+inbound.MaxReloadAdvance && player.IsSingleVariant(player.IdentifyRecipient(request))
	if sequence := rendition.ResumptionSequence.Load(); sequence > 0 && lastMSN <= awaitedMSN { // The redirected request may have got one MSN more.
		isBehind = isBehind || ladder.IsGap(window.Last()) || window.Last().DiscontinuitySequence < sequence
	}
	if !isBehind || window.Ended {
		return transport.Result{}, false
	}
	deadline := request.ReceivedAt.Add(time.Duration(inbound.StandardReloadTimeout*playlist.GetTargetDuration(window.Segments)) * time.Second)
	return transport.Result{Wait: changed, Deadline: deadline}, now.Before(deadline)
}
