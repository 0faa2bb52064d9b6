package delivery

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// applyAdmission returns true, and the answer to request, if admission refuses it. media describes the playlist's newest segment.
func (h *Handler) applyAdmission(request *transport.Request, t *target, media *session.Media, now time.Time) (transport.Result, bool) {
	verdict := t.session.RequestPlaylist(media, now)
	if verdict == admission.RefuseSwitch || verdict == admission.StepDown {
		cause := reasonSwitchHeld
		if verdict == admission.StepDown {
			cause = reasonStepDown
		}
		if result, isRefused := h.refuseVariant(request, t, cause, now); isRefused {
			return result, true
		}
		// media.MinDemand is memoized for all players, and belongs to a variant that this one cannot play now.
		lowest := *media
		lowest.MinDemand = lowest.Demand
		verdict = t.session.RequestPlaylist(&lowest, now)
	}
	if verdict != admission.Admit {
		return h.forwardOrRefuse(request, t, now), true
	}
	return transport.Result{}, false
}

// refuseVariant answers the request for a variant's playlist that admission has refused for cause. Chromium's player
// and GStreamer end playback on any error, so they are redirected to the next lower variant, where admission decides again.
// It returns false if the player has no lower variant to continue with.
func (h *Handler) refuseVariant(request *transport.Request, t *target, cause reason, now time.Time) (transport.Result, bool) {
	offer := h.inspectRenditions(h.options.Store.Stream(t.stream), getToleratedGapLevel(request), now)
	lower := findLowerVariant(offer.multivariant, t.rendition)
	for lower != "" && !offer.listsRendition(lower) { // A variant with gaps would send the player back.
		lower = findLowerVariant(offer.multivariant, lower)
	}
	if lower == "" {
		return transport.Result{}, false
	}
	if kind := identifyPlayer(request); kind != chromiumPlayer && kind != gstreamerPlayer {
		return h.refuse(request, cause, now), true
	}
	h.metrics.refusals[cause].Inc()
	var omittedNames []string
	if refused := findWindow(offer.stream, t.rendition); refused != nil && !continuesNumbers(offer.windows[lower], refused) {
		omittedNames = []string{listedParameter} // The lower variant may never reach that MSN.
	}
	return respond(newRedirect(appendQuery("../"+lower+"/"+t.fileName, request, nil, omittedNames...))), true
}

// findLowerVariant returns the rendition of multivariant, which may be nil, with the highest BANDWIDTH below that of
// rendition and the same kinds of tracks, codecs and language, or "".
func findLowerVariant(multivariant *segment.Multivariant, rendition string) (lower string) {
	variants := listVariants(multivariant)
	// A rendition may be listed once for each audio group. Its lowest entry keeps redirects from forming a cycle.
	index := slices.IndexFunc(variants, func(listed variant) bool { return listed.rendition == rendition })
	for _, candidate := range variants[:max(index, 0)] {
		refused := variants[index]
		hasOtherContent := candidate.alternate != nil && refused.alternate != nil && !candidate.alternate.isEncodingOf(*refused.alternate)
		if candidate.hasTracksOf(refused) && !candidate.codecs.ConflictsWith(refused.codecs) && !hasOtherContent {
			lower = candidate.rendition
		}
	}
	return lower
}
