package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// loadTimeout is how long one join waits for renditions that the node is loading. Players wait 10 s or more.
const loadTimeout = 8 * time.Second

// streamOffer is what a multivariant playlist can list of a stream.
type streamOffer struct {
	stream       *cache.Stream
	multivariant *segment.Multivariant
	// newest is the record that carries multivariant.
	newest *segment.Segment
	// windows holds the playlist of each rendition that may be listed. missing names the renditions that have none yet.
	windows map[string]*cache.Window
	missing []string
	// highest is the variant in windows with the highest rate, or nil.
	highest *session.Media
}

func (o *streamOffer) listsRendition(name string) bool { return o.windows[name] != nil }

// findStreamOffer returns the offer of the stream called streamName, or nil and the answer to the request.
func (h *Handler) findStreamOffer(request *transport.Request, streamName string, now time.Time) (*streamOffer, transport.Result) {
	changed := h.options.Store.Changed()
	if result, isServing := h.followStream(request, streamName, changed, now); !isServing {
		return nil, result
	}
	offer := h.inspectRenditions(h.options.Store.Stream(streamName), now)
	if offer.highest == nil && slices.ContainsFunc(offer.missing, func(name string) bool { return h.awaitsRendition(offer.stream, name) }) {
		return nil, h.waitOrRefuse(request, changed, loadTimeout, reasonUpstreamTimeout, now)
	}
	if offer.highest == nil {
		return nil, h.waitOrRefuse(request, changed, missTimeout, reasonUpstreamTimeout, now)
	}
	if result, isIncomplete := h.waitForRenditions(request, offer, changed, now); isIncomplete {
		return nil, result
	}
	if h.router.IsLoadingReports(now) && h.findUnhealthyReason() == 0 {
		return nil, transport.Result{Deadline: now.Add(routing.ExchangeInterval / 2)}
	}
	return offer, transport.Result{}
}

// findMultivariant returns the description in the newest record of stream. It returns nil for a nil stream.
func findMultivariant(stream *cache.Stream) *segment.Multivariant {
	if newest := findNewestRecord(stream); newest != nil {
		return newest.Multivariant
	}
	return nil
}

// findNewestRecord returns the newest record of stream that has a description, or nil. stream may be nil.
func findNewestRecord(stream *cache.Stream) *segment.Segment {
	if stream == nil {
		return nil
	}
	var newest *segment.Segment
	for _, rendition := range stream.Renditions {
		candidate := rendition.Head()
		if window := rendition.Window(); candidate.Multivariant == nil && window != nil {
			candidate = window.Last()
		}
		if candidate.Multivariant != nil && (newest == nil || compareRecency(candidate, newest) > 0) {
			newest = candidate
		}
	}
	return newest
}

// compareRecency orders the records of two renditions. One epoch has one clock.
func compareRecency(a, b *segment.Segment) int {
	return cmp.Or(a.Epoch.Compare(b.Epoch), cmp.Compare(a.MSN, b.MSN), a.IngestedAt.Compare(b.IngestedAt))
}

func findWindow(stream *cache.Stream, name string) *cache.Window {
	if rendition := stream.Renditions[name]; rendition != nil {
		return rendition.Window()
	}
	return nil
}

// inspectRenditions returns what the node can list of stream, which may be nil.
func (h *Handler) inspectRenditions(stream *cache.Stream, now time.Time) *streamOffer {
	offer := &streamOffer{stream: stream, newest: findNewestRecord(stream), windows: map[string]*cache.Window{}}
	if offer.newest == nil {
		return offer
	}
	offer.multivariant = offer.newest.Multivariant
	for _, entry := range offer.multivariant.Entries {
		if window := findWindow(stream, entry.Rendition); window != nil {
			offer.windows[entry.Rendition] = window
		} else if entry.Rendition != "" {
			offer.missing = append(offer.missing, entry.Rendition)
		}
	}
	for _, entry := range offer.multivariant.Entries {
		if window := offer.windows[entry.Rendition]; window != nil && entry.Tag == playlist.TagStreamInf {
			if media := &h.prepareWindow(stream.Renditions[entry.Rendition], window, now).media; offer.highest == nil || media.Demand.ByteRate > offer.highest.Demand.ByteRate {
				offer.highest = media
			}
		}
	}
	return offer
}
