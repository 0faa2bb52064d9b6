package delivery

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// A viewer never learns of a rendition that its join omitted, so joins wait for a missing one. They share its timeout,
// so that a rendition that never starts delays only the first of them.

// renditionTimeout is how long joins wait for a missing rendition before they omit it.
const renditionTimeout = 1500 * time.Millisecond

// offeredRenditionTimeout replaces renditionTimeout for a rendition that a parent offers.
const offeredRenditionTimeout = 15 * time.Second

// missingRendition is the key of one timeout. Its epoch and discontinuity sequence number are those of the stream's newest
// record, so each broadcast and encoder run has its own.
type missingRendition struct {
	stream, rendition     string
	epoch                 segment.Epoch
	discontinuitySequence uint64
}

func (o *streamOffer) listMissingRenditions() (keys []missingRendition) {
	for _, name := range o.missing {
		keys = append(keys, missingRendition{o.stream.Name, name, o.newest.Epoch, o.newest.DiscontinuitySequence})
	}
	return keys
}

// waitForRenditions returns true, and the result for a join, until the timeout of each rendition that offer lacks has expired.
func (h *Handler) waitForRenditions(request *transport.Request, offer *streamOffer, changed <-chan struct{}, now time.Time) (transport.Result, bool) {
	deadline, isLoading := now, false
	for _, key := range offer.listMissingRenditions() {
		stored, _ := h.incompleteSince.LoadOrStore(key, now)
		since := stored.(time.Time)
		if expiry := since.Add(renditionTimeout); expiry.After(deadline) {
			deadline = expiry
		}
		isLoading = isLoading || now.Sub(since) < offeredRenditionTimeout && h.awaitsRendition(offer.stream, key.rendition)
	}
	// Frequent discontinuities restart the timeouts, so the age of the request bounds its wait too.
	if now.Before(deadline) && now.Sub(request.ReceivedAt) < missTimeout {
		return transport.Result{Wait: changed, Deadline: deadline}, true
	}
	if isLoading {
		return h.waitOrRefuse(request, changed, loadTimeout, reasonUpstreamTimeout, now), true
	}
	return transport.Result{}, false
}

// isLoadingLadder reports whether the node is loading any rendition that offer lacks.
func (h *Handler) isLoadingLadder(offer *streamOffer) bool {
	return slices.ContainsFunc(offer.missing, func(name string) bool { return h.awaitsRendition(offer.stream, name) })
}

// awaitsRendition reports whether the node is loading the missing rendition called name.
func (h *Handler) awaitsRendition(stream *cache.Stream, name string) bool {
	if window := findWindow(stream, name); window != nil && window.Ended {
		return h.isRestartAnnounced(stream.Renditions[name])
	}
	return h.options.IsRenditionOffered(stream.Name, name)
}

// removeRenditionTimeouts forgets the timeout of each rendition that is no longer missing, or whose stream is no longer listed.
func (h *Handler) removeRenditionTimeouts(now time.Time) {
	for key := range h.incompleteSince.Range {
		missing := key.(missingRendition)
		offer := h.inspectRenditions(h.options.Store.Stream(missing.stream), recentGap, now)
		if offer.highest == nil || !slices.Contains(offer.listMissingRenditions(), missing) {
			h.incompleteSince.Delete(key)
		}
	}
}
