package delivery

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// refuseVariant answers the request for a variant's playlist that admission has refused for cause. Chromium's player
// and GStreamer end playback on any error, so they are redirected to the next lower variant, where admission decides again.
func (h *Handler) refuseVariant(request *transport.Request, t *target, cause reason, now time.Time) transport.Result {
	if kind := identifyPlayer(request); kind == chromiumPlayer || kind == gstreamerPlayer {
		offer := h.inspectRenditions(h.options.Store.Stream(t.stream), getToleratedGapLevel(request), now)
		lower := findLowerVariant(offer.multivariant, t.rendition)
		for lower != "" && !offer.listsRendition(lower) { // A variant with gaps would redirect the player back.
			lower = findLowerVariant(offer.multivariant, lower)
		}
		if lower != "" {
			h.metrics.refusals[cause].Inc()
			return respond(newRedirect(appendQuery("../"+lower+"/"+t.fileName, request, nil)))
		}
	}
	return h.refuse(request, cause, now)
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
