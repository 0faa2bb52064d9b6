package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// gapTimeout is the media, in target durations, that may follow a withdrawn rendition's last gap while the publisher still extends it.
const gapTimeout = 8

// replacementParameter marks a script's reload of parts that was redirected from another rendition. Shaka Player resolves URIs
// against the old playlist's, and the name of a part has no digest, so the response names the directory of each part.
const replacementParameter = "segrelay-replacement"

// divertFromGaps returns true, and the answer to request, if its player should not get window, the playlist of rendition with
// gaps at its live edge. A player that can change to another variant gets 410, and any other a redirect to a replacement.
func (h *Handler) divertFromGaps(request *transport.Request, t *target, rendition *cache.Rendition, window *cache.Window, now time.Time) (transport.Result, bool) {
	last := window.Last()
	isWithdrawn, toleratedLevel := last.IsWithdrawn(), getToleratedGapLevel(request)
	if !isWithdrawn && (computeGapLevel(window) <= toleratedLevel || window.Ended || len(rendition.OpenSegment()) > 0 && toleratedLevel != noGap) {
		return transport.Result{}, false
	}
	changed := h.options.Store.Changed()
	offer := h.inspectRenditions(h.options.Store.Stream(t.stream), toleratedLevel, now)
	declaration, recipient := last.GetDeclaration(), identifyRecipient(request)
	// The player may have been redirected before this node started, and the gaps would end before its last playlist.
	if deadline := request.ReceivedAt.Add(missTimeout); (isWithdrawn || isSingleVariantPlayer(recipient)) && h.isLoadingLadder(offer) && now.Before(deadline) {
		return transport.Result{Wait: changed, Deadline: deadline}, true
	}
	if !isWithdrawn && offer.listsRendition(t.rendition) {
		return transport.Result{}, false // No alternative has fewer gaps.
	}
	candidates := slices.DeleteFunc(offer.listReplacements(last), func(candidate replacementCandidate) bool { return !isWithdrawn && !candidate.isVariant })
	canSwitch := !isSingleVariantPlayer(recipient) && slices.ContainsFunc(candidates, func(candidate replacementCandidate) bool {
		return candidate.isVariant && declaration.HasRendition(candidate.rendition)
	})
	if !canSwitch { // The player may wait for the rendition's return if only other codecs remain.
		candidates = slices.DeleteFunc(candidates, func(candidate replacementCandidate) bool { return candidate.hasOtherCodecs })
	}
	switch replacement := offer.findRedirectTarget(candidates, window); {
	case !canSwitch && replacement != nil:
		return h.redirectToReplacement(request, t, rendition, replacement, now)
	case len(candidates) == 0 && (!isWithdrawn || window.Ended || offer.mayResume(last)):
		return transport.Result{}, false
	case len(candidates) == 0 && h.isLoadingLadder(offer):
		return h.refuse(request, reasonUpstreamTimeout, now), true
	case !isWithdrawn && hasMedia(window) && !(canSwitch && recipient == scriptPlayer):
		return transport.Result{}, false // Gaps are the standard's way to make a player switch, and it may still need the media.
	}
	return h.refuse(request, reasonRenditionStopped, now), true
}

// followRename is divertFromGaps for a rendition for which isSuperseded is true. It redirects only if every candidate has a new name.
func (h *Handler) followRename(request *transport.Request, t *target, rendition *cache.Rendition, window *cache.Window, now time.Time) (transport.Result, bool) {
	offer := h.inspectRenditions(h.options.Store.Stream(t.stream), getToleratedGapLevel(request), now)
	candidates := offer.listReplacements(window.Last())
	replacement := offer.findRedirectTarget(candidates, window)
	hasOldName := func(candidate replacementCandidate) bool {
		return window.Last().GetDeclaration().HasRendition(candidate.rendition)
	}
	// A player may remember the redirect, so it must not lead to the second best only because the best is a moment later.
	if replacement == nil || h.isLoadingLadder(offer) || slices.ContainsFunc(candidates, hasOldName) {
		return transport.Result{}, false
	}
	return h.redirectToReplacement(request, t, rendition, replacement, now)
}

// isSingleVariantPlayer is true for the players that do not change the variant after an error.
func isSingleVariantPlayer(kind player) bool { return kind != standardPlayer && kind != scriptPlayer }

// redirectToReplacement is divertFromGaps for a player that gets the playlist of replacement in place of that of stopped.
func (h *Handler) redirectToReplacement(request *transport.Request, t *target, stopped, replacement *cache.Rendition, now time.Time) (transport.Result, bool) {
	changed := replacement.Changed()
	window, successor := stopped.Window(), replacement.Window()
	if window == nil || successor == nil {
		return h.waitOrRefuse(request, changed, missTimeout, reasonCatchingUp, now), true // The node has stopped listing during the call.
	}
	hasNewName := isRenamed(window, successor)
	if !hasNewName && !successor.Ended && successor.Last().MSN < max(window.Last().MSN, stopped.RedirectedMSN.Load()) {
		timeout := standardReloadTimeout * h.prepareWindow(replacement, successor, now).targetDuration
		return h.waitOrRefuse(request, changed, timeout, reasonReloadTimeout, now), true
	}
	stopped.RedirectedMSN.Store(successor.Last().MSN)
	if hasNewName {
		stopped.ResumptionSequence.Store(successor.Last().DiscontinuitySequence + 1)
	}
	hasJustStarted := successor.First().Discontinuity && 2*sumDurations(successor.Segments) < sumDurations(window.Segments)
	if hasNewName && (hasMedia(window) || hasJustStarted) && identifyRecipient(request) == gstreamerPlayer {
		// GStreamer freezes on a playlist that shares no entry with its previous one. findFileHolder serves the new entries.
		if joined := joinWindows(window, successor); joined != nil {
			return respond(h.renderForm(joined, playlist.PartOptions{}, formGStreamer).whole), true
		}
		return h.refuse(request, reasonRenditionStopped, now), true
	}
	h.metrics.refusals[reasonRenditionStopped].Inc()
	if t.session != nil {
		t.session.RecordReplacement(stopped.Name, replacement.Name)
	}
	redirected := *request
	if t.fileName == playlist.PartPlaylistName && identifyRecipient(request) == scriptPlayer {
		redirected.Query += "&" + replacementParameter + "=1"
	}
	// The player has none of the entries that a delta update of the replacement would skip.
	return respond(newRedirect(appendQuery("../"+replacement.Name+"/"+t.fileName, &redirected, nil, "_HLS_skip"))), true
}

// waitForRedirectedMSN returns true, and a result that holds request, while the playlist of rendition, which has resumed, ends
// before that of its replacement did. After a change of names every player was redirected, and waits for the rendition's new media.
func (h *Handler) waitForRedirectedMSN(request *transport.Request, rendition *cache.Rendition, window *cache.Window, changed <-chan struct{}, now time.Time) (transport.Result, bool) {
	awaitedMSN, lastMSN := rendition.RedirectedMSN.Load(), window.Last().MSN
	isBehind := lastMSN < awaitedMSN && awaitedMSN <= lastMSN+maxReloadAdvance && isSingleVariantPlayer(identifyRecipient(request))
	if sequence := rendition.ResumptionSequence.Load(); sequence > 0 && lastMSN <= awaitedMSN { // The redirected request may have got one MSN more.
		isBehind = isBehind || isGap(window.Last()) || window.Last().DiscontinuitySequence < sequence
	}
	if !isBehind || window.Ended {
		return transport.Result{}, false
	}
	deadline := request.ReceivedAt.Add(time.Duration(standardReloadTimeout*playlist.GetTargetDuration(window.Segments)) * time.Second)
	return transport.Result{Wait: changed, Deadline: deadline}, now.Before(deadline)
}

// mayResume reports whether last, a withdrawn gap, may belong to a connection that has yet to reconnect: the ladder has no new
// rendition, and the publisher still adds gaps.
func (o *streamOffer) mayResume(last *segment.Segment) bool {
	if o.newest == nil || o.newest.Kind == segment.KindEnd || slices.ContainsFunc(o.multivariant.Entries, func(entry segment.MultivariantEntry) bool {
		return entry.Rendition != "" && !last.GetDeclaration().HasRendition(entry.Rendition)
	}) {
		return false
	}
	window := findWindow(o.stream, o.newest.Rendition)
	if window == nil {
		return true
	}
	reference := window.Segments[playlist.CountSegmentsBefore(window.Segments, gapTimeout)]
	return cmp.Or(last.Epoch.Compare(reference.Epoch), last.IngestedAt.Compare(reference.IngestedAt)) >= 0
}

// findFileHolder returns the rendition of t's stream that holds t's segment, initialization section or key, or nil. After a
// redirect to a replacement, Shaka Player resolves its URIs against the old playlist's. Their digests identify the bytes.
func (h *Handler) findFileHolder(t *target) *cache.Rendition {
	msn, isSegment := segment.ParseFileName(t.fileName)
	for _, rendition := range h.getRenditions(t.stream) {
		if isSegment && rendition.Find(msn, t.fileName) != nil || segment.IsResourceFileName(t.fileName) && rendition.FindResource(t.fileName) != nil {
			return rendition
		}
	}
	return nil
}

func hasMedia(window *cache.Window) bool { return findLastMediaMSN(window) != 0 }
