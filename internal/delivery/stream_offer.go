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

// renditionTimeout is how long joins wait for the remaining renditions of a stream before they omit them.
const renditionTimeout = 1500 * time.Millisecond

// offeredRenditionTimeout replaces renditionTimeout for a rendition that a parent offers.
const offeredRenditionTimeout = 15 * time.Second

// loadTimeout is how long one join waits for renditions that the node is loading. Players wait 10 s or more.
const loadTimeout = 8 * time.Second

// streamOffer is what a multivariant playlist can list of a stream.
type streamOffer struct {
	stream       *cache.Stream
	multivariant *segment.Multivariant
	// highest is the variant with the highest rate.
	highest *session.Media
}

func (o *streamOffer) listsRendition(name string) bool { return findWindow(o.stream, name) != nil }

// findStreamOffer returns the offer of the stream called streamName, or nil and the answer to the request.
func (h *Handler) findStreamOffer(request *transport.Request, streamName string, now time.Time) (*streamOffer, transport.Result) {
	changed := h.options.Store.Changed()
	if result, isServing := h.followStream(request, streamName, changed, now); !isServing {
		return nil, result
	}
	stream := h.options.Store.Stream(streamName)
	multivariant := findMultivariant(stream)
	highest, isComplete := h.inspectRenditions(stream, multivariant, now)
	if highest == nil && multivariant != nil && h.awaitsRendition(stream, multivariant) {
		return nil, h.waitOrRefuse(request, changed, loadTimeout, reasonUpstreamTimeout, now)
	}
	if highest == nil {
		return nil, h.waitOrRefuse(request, changed, missTimeout, reasonUpstreamTimeout, now)
	}
	if !isComplete {
		since, _ := h.incompleteSince.LoadOrStore(stream, now)
		if deadline := since.(time.Time).Add(renditionTimeout); now.Before(deadline) {
			return nil, transport.Result{Wait: changed, Deadline: deadline}
		}
		// A viewer never learns of a rendition that its join omitted, so a slow fetch is worth a retry.
		if now.Sub(since.(time.Time)) < offeredRenditionTimeout && h.awaitsRendition(stream, multivariant) {
			return nil, h.waitOrRefuse(request, changed, loadTimeout, reasonUpstreamTimeout, now)
		}
	}
	if h.router.IsLoadingReports(now) && h.findUnhealthyReason() == 0 {
		return nil, transport.Result{Deadline: now.Add(routing.ExchangeInterval / 2)}
	}
	return &streamOffer{stream, multivariant, highest}, transport.Result{}
}

// findMultivariant returns the description in the newest record of stream. It returns nil for a nil stream.
func findMultivariant(stream *cache.Stream) *segment.Multivariant {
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
	if newest == nil {
		return nil
	}
	return newest.Multivariant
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

// inspectRenditions returns the listed variant with the highest rate, or nil, and whether the node
// lists every rendition of multivariant, which may be nil.
func (h *Handler) inspectRenditions(stream *cache.Stream, multivariant *segment.Multivariant, now time.Time) (highest *session.Media, isComplete bool) {
	if multivariant == nil {
		return nil, false
	}
	isComplete = true
	for _, entry := range multivariant.Entries {
		if window := findWindow(stream, entry.Rendition); window == nil {
			isComplete = isComplete && entry.Rendition == ""
		} else if entry.Tag == playlist.TagStreamInf {
			if media := &h.prepareWindow(stream.Renditions[entry.Rendition], window, now).media; highest == nil || media.Demand.ByteRate > highest.Demand.ByteRate {
				highest = media
			}
		}
	}
	return highest, isComplete
}

// awaitsRendition reports whether a rendition of multivariant is offered but not listed yet.
func (h *Handler) awaitsRendition(stream *cache.Stream, multivariant *segment.Multivariant) bool {
	return slices.ContainsFunc(multivariant.Entries, func(entry segment.MultivariantEntry) bool {
		return findWindow(stream, entry.Rendition) == nil && h.options.IsRenditionOffered(stream.Name, entry.Rendition)
	})
}
