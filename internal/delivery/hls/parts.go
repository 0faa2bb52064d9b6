package hls

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
)

// PreparePartWindow is PrepareWindow for a playlist with parts. Its rendition reports date from the first request.
func (r *Renderer) PreparePartWindow(rendition *cache.Rendition, listed *cache.PartWindow, now time.Time) *PreparedWindow {
	return listed.Memo.Load(func() any {
		prepared := *r.PrepareWindow(rendition, listed.Window, now)
		options := r.buildPartOptions(listed)
		// A player that finds its next part unlisted fetches the whole segment again.
		options.ExtraListingCount = int(r.GetPauseBacklog(now) / prepared.Media.Duration)
		minHoldBack := playlist.ComputeMinPartHoldBack(options.Target)
		prepared.isSingleVariant = options.HoldBack == minHoldBack && !r.hasSeveralVariants(listed.Window.Last())
		applyHoldBack := func(holdBack time.Duration) *PreparedWindow {
			window, windowOptions := prepared, options
			windowOptions.HoldBack = holdBack
			window.forms, window.Parts = r.prepareForms(listed.Window, windowOptions), r.prepareScriptWindow(listed, windowOptions)
			return &window
		}
		prepared.withoutSwitchMargin = sync.OnceValue(func() *PreparedWindow { return applyHoldBack(minHoldBack) })
		return applyHoldBack(options.HoldBack)
	}).(*PreparedWindow)
}

// SelectHoldBack returns prepared, a playlist with parts, for viewer, which may be nil. A player that joined a single variant
// never learns of a second, so it keeps its PART-HOLD-BACK.
func (r *Renderer) SelectHoldBack(prepared *PreparedWindow, viewer *session.Session) *PreparedWindow {
	switch {
	case viewer == nil || viewer.HasSingleVariant.Load() == prepared.isSingleVariant:
	case !prepared.isSingleVariant:
		return prepared.withoutSwitchMargin()
	case !r.hasSeveralVariants(prepared.Parts.listed.Window.Last()): // A variant may be newer than prepared.
		viewer.HasSingleVariant.Store(true)
	}
	return prepared
}

func (r *Renderer) buildPartOptions(listed *cache.PartWindow) playlist.PartOptions {
	options := playlist.PartOptions{Target: playlist.GetPartTarget(listed.Window.Segments, listed.Open), Open: listed.Open}
	last := listed.Window.Last()
	renditions := r.Catalog.GetRenditions(last.Stream)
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
		if declared := ladder.FindAlternate(ladder.ListAlternates(last.GetDeclaration()), last.Rendition); declared != nil && declared.MediaType == "SUBTITLES" {
			options.HoldBackWithoutParts = cmp.Or(options.HoldBack, options.HoldBackWithoutParts)
		}
	}
	return options
}

// hasSeveralVariants reports whether a rendition that last lists, or that is as new as last, is one of several variants.
func (r *Renderer) hasSeveralVariants(last *segment.Segment) bool {
	for name, other := range r.Catalog.GetRenditions(last.Stream) {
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
