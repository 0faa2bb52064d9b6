package delivery

import (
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

// GStreamer 1.22 freezes if it starts with fewer than minGStreamerSegmentCount segments. Its join times out after 15 s.
const (
	minGStreamerSegmentCount = 3
	gstreamerJoinTimeout     = 14 * time.Second
)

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
	offer := h.inspectRenditions(h.options.Store.Stream(streamName), getToleratedGapLevel(request), now)
	if offer.highest == nil && h.isLoadingLadder(offer) {
		return nil, h.waitOrRefuse(request, changed, loadTimeout, reasonUpstreamTimeout, now)
	}
	if offer.highest == nil {
		return nil, h.waitOrRefuse(request, changed, missTimeout, reasonUpstreamTimeout, now)
	}
	if result, isIncomplete := h.waitForRenditions(request, offer, changed, now); isIncomplete {
		return nil, result
	}
	if identifyRecipient(request) == gstreamerPlayer && now.Sub(request.ReceivedAt) < gstreamerJoinTimeout {
		for name, window := range offer.windows {
			if len(window.Segments) < minGStreamerSegmentCount && !window.Ended && !window.IsStopped() {
				// The deadline covers a segment that has arrived since the inspection, and a change of the ladder.
				return nil, transport.Result{Wait: offer.stream.Renditions[name].Changed(), Deadline: now.Add(speculativeTimeout / 2)}
			}
		}
	}
	if h.router.IsLoadingReports(now) && h.findUnhealthyReason() == 0 {
		return nil, transport.Result{Deadline: now.Add(routing.ExchangeInterval / 2)}
	}
	return offer, transport.Result{}
}

func findWindow(stream *cache.Stream, name string) *cache.Window {
	if rendition := stream.Renditions[name]; rendition != nil {
		return rendition.Window()
	}
	return nil
}

// inspectRenditions returns what the node can list of stream, which may be nil, for a player that survives toleratedLevel.
func (h *Handler) inspectRenditions(stream *cache.Stream, toleratedLevel gapLevel, now time.Time) *streamOffer {
	offer := &streamOffer{stream: stream, newest: findNewestRecord(stream), windows: map[string]*cache.Window{}}
	if offer.newest == nil {
		return offer
	}
	offer.multivariant = offer.newest.Multivariant
	for _, entry := range offer.multivariant.Entries {
		if window := findWindow(stream, entry.Rendition); window != nil && !h.isOutdated(offer, entry.Rendition) {
			offer.windows[entry.Rendition] = window
		} else if entry.Rendition != "" {
			offer.missing = append(offer.missing, entry.Rendition)
		}
	}
	offer.omitGaps(toleratedLevel)
	for _, entry := range offer.multivariant.Entries {
		if window := offer.windows[entry.Rendition]; window != nil && entry.Tag == playlist.TagStreamInf {
			if media := &h.prepareWindow(stream.Renditions[entry.Rendition], window, now).media; offer.highest == nil || media.Demand.ByteRate > offer.highest.Demand.ByteRate {
				offer.highest = media
			}
		}
	}
	return offer
}

// isOutdated reports whether the playlist of the held rendition called name is that of an earlier broadcast.
func (h *Handler) isOutdated(offer *streamOffer, name string) bool {
	rendition := offer.stream.Renditions[name]
	return isFromEarlierBroadcast(offer.stream, rendition, offer.newest) || h.isRestartAnnounced(rendition)
}
