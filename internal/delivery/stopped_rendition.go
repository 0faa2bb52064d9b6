package delivery

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// divertFromGaps returns true, and the answer to request, if its player should not get window, the playlist of rendition with
// gaps at its live edge. A player that can change to another variant gets 410, and any other a redirect to a replacement.
func (h *Handler) divertFromGaps(request *transport.Request, t *target, rendition *cache.Rendition, window *cache.Window, now time.Time) (transport.Result, bool) {
	isWithdrawn, toleratedLevel := window.Last().IsWithdrawn(), getToleratedGapLevel(request)
	if !isWithdrawn && (computeGapLevel(window) <= toleratedLevel || window.Ended || len(rendition.OpenSegment()) > 0 && toleratedLevel != noGap) {
		return transport.Result{}, false
	}
	changed := h.options.Store.Changed()
	offer := h.inspectRenditions(h.options.Store.Stream(t.stream), toleratedLevel, now)
	if !isWithdrawn && offer.listsRendition(t.rendition) {
		return transport.Result{}, false // No alternative has fewer gaps.
	}
	declaration, recipient := rendition.GetDeclaration(), identifyRecipient(request)
	replacement := offer.findReplacementVariant(declaration, window.Last())
	canSwitch := (recipient == standardPlayer || recipient == scriptPlayer) && replacement != "" && declaration.HasRendition(replacement)
	if isWithdrawn && replacement == "" {
		replacement = offer.findReplacementAlternate(declaration, window.Last())
	}
	switch {
	case canSwitch && !isWithdrawn && recipient == standardPlayer && hasMedia(window):
		return transport.Result{}, false // Gaps are the standard's way to make a player switch, and it may still need the media.
	case recipient == gstreamerPlayer && replacement != "" && !declaration.HasRendition(replacement):
		// GStreamer freezes on a playlist that shares no entry with its previous one, so it gets the error.
	case replacement != "" && !canSwitch:
		h.metrics.refusals[reasonRenditionStopped].Inc()
		// The player has none of the entries that a delta update of the replacement would skip.
		return respond(newRedirect(appendQuery("../"+replacement+"/"+t.fileName, request, nil, "_HLS_skip"))), true
	case replacement == "" && (!isWithdrawn || window.Ended):
		return transport.Result{}, false
	case replacement == "" && h.isLoadingLadder(offer):
		return h.waitOrRefuse(request, changed, missTimeout, reasonUpstreamTimeout, now), true
	}
	return h.refuse(request, reasonRenditionStopped, now), true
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

func hasMedia(window *cache.Window) bool {
	return slices.ContainsFunc(window.Segments, func(listed *segment.Segment) bool { return !isGap(listed) })
}

// canContinue reports whether the playlist of the rendition called name may follow last. HLS cannot cancel an EXT-X-MAP.
func (o *streamOffer) canContinue(name string, last *segment.Segment) bool {
	window := o.windows[name]
	return window != nil && name != last.Rendition && !window.IsStopped() && !window.Last().IsWithdrawn() && (window.Last().Init == nil) == (last.Init == nil)
}

// findReplacementVariant returns the listed variant with the same kinds of tracks as that of last in declaration, which may be nil.
// It is the highest one that needs no more bandwidth, or else the lowest. It returns "" if there is none.
func (o *streamOffer) findReplacementVariant(declaration *segment.Multivariant, last *segment.Segment) (replacement string) {
	declared := listVariants(declaration)
	index := slices.IndexFunc(declared, func(listed variant) bool { return listed.rendition == last.Rendition })
	if index < 0 {
		return ""
	}
	for _, candidate := range listVariants(o.multivariant) {
		if o.canContinue(candidate.rendition, last) && candidate.hasTracksOf(declared[index]) && (replacement == "" || candidate.bandwidth <= declared[index].bandwidth) {
			replacement = candidate.rendition
		}
	}
	return replacement
}

// findReplacementAlternate returns the listed EXT-X-MEDIA rendition with the type and language of that of last in declaration,
// which may be nil. It returns "" if there is none.
func (o *streamOffer) findReplacementAlternate(declaration *segment.Multivariant, last *segment.Segment) string {
	if declaration == nil || o.multivariant == nil {
		return ""
	}
	describeContent := func(entry segment.MultivariantEntry) [2]string {
		attributes, _ := playlist.ParseAttributes(entry.Attributes) // The publisher has validated the attributes.
		return [2]string{attributes.Get("TYPE"), attributes.Get("LANGUAGE")}
	}
	for _, declared := range declaration.Entries {
		if declared.Rendition != last.Rendition || declared.Tag != playlist.TagMedia {
			continue
		}
		for _, candidate := range o.multivariant.Entries {
			if o.canContinue(candidate.Rendition, last) && describeContent(candidate) == describeContent(declared) {
				return candidate.Rendition
			}
		}
	}
	return ""
}
