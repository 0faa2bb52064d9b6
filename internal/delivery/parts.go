package delivery

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// latencyParameter is the query parameter of a join that selects a config.Latency.
const latencyParameter = "latency"

// findLatency returns the latency that the query of a join names, or "", and whether it is valid.
func findLatency(request *transport.Request) (latency config.Latency, isValid bool) {
	value, isFound := findQueryValue(request.Query, latencyParameter)
	latency = config.Latency(value)
	return latency, !isFound || latency == config.LatencyLow || latency == config.LatencyNormal
}

// formatLatencyQuery returns the query, with its question mark, that passes on the valid latency of a join, or "".
func formatLatencyQuery(request *transport.Request) string {
	if latency, isValid := findLatency(request); isValid && latency != "" {
		return "?" + latencyParameter + "=" + string(latency)
	}
	return ""
}

// requestsParts reports whether offer has parts and a join asks for them, by its query or by the stream's default.
func (h *Handler) requestsParts(request *transport.Request, offer *streamOffer) bool {
	if offer.highest.WithParts == nil {
		return false
	}
	latency, _ := findLatency(request)
	return latency == config.LatencyLow || latency == "" && slices.Contains(h.settings.Load().LowLatencyStreams, offer.stream.Name)
}

// chooseJoinMedia returns what a join reserves: offer.highest, or its WithParts if the join asks for parts and the node has room.
func (h *Handler) chooseJoinMedia(request *transport.Request, offer *streamOffer) *session.Media {
	if h.requestsParts(request, offer) && h.controller.HasRoomForParts(offer.highest.WithParts.Demand) {
		return offer.highest.WithParts
	}
	return offer.highest
}

// preparePartWindow is prepareWindow for a playlist with parts. Its rendition reports date from the first request.
func (h *Handler) preparePartWindow(rendition *cache.Rendition, listed *cache.PartWindow, now time.Time) *preparedWindow {
	return listed.Memo.Load(func() any {
		prepared := *h.prepareWindow(rendition, listed.Window, now)
		options := h.buildPartOptions(listed)
		// A player that finds its next part unlisted fetches the whole segment again.
		options.ExtraListingCount = int(h.sessions.GetPauseBacklog(now) / prepared.media.Duration)
		minHoldBack := playlist.ComputeMinPartHoldBack(options.Target)
		prepared.isSingleVariant = options.HoldBack == minHoldBack && !h.hasSeveralVariants(listed.Window.Last())
		applyHoldBack := func(holdBack time.Duration) *preparedWindow {
			window, windowOptions := prepared, options
			windowOptions.HoldBack = holdBack
			window.forms, window.parts = h.prepareForms(listed.Window, windowOptions), h.prepareScriptWindow(listed, windowOptions)
			return &window
		}
		prepared.withoutSwitchMargin = sync.OnceValue(func() *preparedWindow { return applyHoldBack(minHoldBack) })
		return applyHoldBack(options.HoldBack)
	}).(*preparedWindow)
}

// selectHoldBack returns prepared, a playlist with parts, for viewer, which may be nil. A player that joined a single variant
// never learns of a second, so it keeps its PART-HOLD-BACK.
func (h *Handler) selectHoldBack(prepared *preparedWindow, viewer *session.Session) *preparedWindow {
	switch {
	case viewer == nil || viewer.HasSingleVariant.Load() == prepared.isSingleVariant:
	case !prepared.isSingleVariant:
		return prepared.withoutSwitchMargin()
	case !h.hasSeveralVariants(prepared.parts.listed.Window.Last()): // A variant may be newer than prepared.
		viewer.HasSingleVariant.Store(true)
	}
	return prepared
}

func (h *Handler) buildPartOptions(listed *cache.PartWindow) playlist.PartOptions {
	options := playlist.PartOptions{Target: playlist.GetPartTarget(listed.Window.Segments, listed.Open), Open: listed.Open}
	last := listed.Window.Last()
	renditions := h.getRenditions(last.Stream)
	options.HoldBack = playlist.ComputePartHoldBack(listed.Window.Segments, listed.Open, isSwitchable(last.Multivariant, last.Rendition))
	for _, name := range slices.Sorted(maps.Keys(renditions)) {
		if other := renditions[name].PartWindow(); other != nil && name != last.Rendition && isReported(last.Multivariant, name) {
			options.HoldBack = max(options.HoldBack, playlist.ComputePartHoldBack(other.Window.Segments, other.Open, isSwitchable(last.Multivariant, name)))
			options.Reports = append(options.Reports, playlist.BuildRenditionReport(other.Window.Last(), other.Open))
		}
	}
	if options.Target == 0 {
		targetDuration := time.Duration(playlist.GetTargetDuration(listed.Window.Segments)) * time.Second
		options.HoldBackWithoutParts = max(playlist.MinHoldBackMultiple*targetDuration, last.HoldBack)
		// Shaka Player takes its latency from the playlist that it has parsed last, and does not wait for subtitles.
		if declared := findAlternate(listAlternates(last.GetDeclaration()), last.Rendition); declared != nil && declared.mediaType == "SUBTITLES" {
			options.HoldBackWithoutParts = cmp.Or(options.HoldBack, options.HoldBackWithoutParts)
		}
	}
	return options
}

// hasSeveralVariants reports whether a rendition that last lists, or that is as new as last, is one of several variants.
func (h *Handler) hasSeveralVariants(last *segment.Segment) bool {
	for name, other := range h.getRenditions(last.Stream) {
		if window := other.Window(); window != nil && (window.Last().MSN >= last.MSN || isReported(last.Multivariant, name)) && isSwitchable(window.Last().Multivariant, name) {
			return true
		}
	}
	return false
}

// isReported reports whether multivariant, which may be nil, lists rendition for playback and not for trick play.
func isReported(multivariant *segment.Multivariant, rendition string) bool {
	return multivariant != nil && slices.ContainsFunc(multivariant.Entries, func(entry segment.MultivariantEntry) bool {
		return entry.Rendition == rendition && (entry.Tag == playlist.TagStreamInf || entry.Tag == playlist.TagMedia)
	})
}

// isSwitchable reports whether multivariant, which may be nil, lists both rendition and another one as variants.
func isSwitchable(multivariant *segment.Multivariant, rendition string) bool {
	hasVariant := func(isSame bool) bool {
		return slices.ContainsFunc(multivariant.Entries, func(entry segment.MultivariantEntry) bool {
			return entry.Tag == playlist.TagStreamInf && (entry.Rendition == rendition) == isSame
		})
	}
	return multivariant != nil && hasVariant(true) && hasVariant(false)
}

// servePart serves a listed part, and holds the request for a preload hint until the node has verified that part.
func (h *Handler) servePart(request *transport.Request, t *target, now time.Time) transport.Result {
	msn, index, isValid := segment.ParsePartName(t.fileName)
	if !isValid {
		return h.refuse(request, reasonNotFound, now)
	}
	rendition, changed := h.findRendition(t)
	if rendition == nil {
		return h.waitForSegment(request, t, msn, nil, changed, now)
	}
	if t.session != nil && isBrowserScript(request) {
		t.session.Script.LastPartKey.Store(computePartKey(t.rendition, msn, index))
	}
	changed = rendition.PartsChanged()
	part, mayArrive := rendition.FindPart(msn, index, t.fileName)
	switch {
	case part == nil && mayArrive:
		if t.session != nil && request.WaitCount == 0 {
			t.session.HoldPreloadHint(t.rendition, now)
		}
		return h.waitForSegment(request, t, msn, rendition, changed, now)
	case part == nil && (t.session == nil || isBrowserScript(request)): // See withdrawn_hint.go. A cache shares its answer with scripts.
		return respond(newResponse(http.StatusNoContent, "", "no-store", nil))
	case part == nil:
		return h.refuse(request, reasonHintWithdrawn, now)
	}
	prepared := part.Memo.Load(func() any {
		return &preparedSegment{newFile(part.FileName, part.Body, segmentCacheControl), h.describeMedia(part.Record).DescribePart(index, part.Record.PartTarget)}
	}).(*preparedSegment)
	if listed := rendition.PartWindow(); listed != nil && listed.HasPart(msn, index+1) {
		prepared = &preparedSegment{prepared.file, prepared.media.DescribeOlderPart()}
	}
	return h.scheduleMedia(request, t, prepared, now)
}
