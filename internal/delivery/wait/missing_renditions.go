package wait

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// A viewer never learns of a rendition that its join omitted, so joins wait for a missing one. They share its timeout,
// so that a rendition that never starts delays only the first of them.

// RenditionTimeout is how long joins wait for a missing rendition before they omit it.
const RenditionTimeout = 1500 * time.Millisecond

// offeredRenditionTimeout replaces RenditionTimeout for a rendition that a parent offers.
const offeredRenditionTimeout = 15 * time.Second

// missingRendition is the key of one timeout. Its epoch and discontinuity sequence number are those of the stream's newest
// record, so each broadcast and encoder run has its own.
type missingRendition struct {
	stream, rendition     string
	epoch                 segment.Epoch
	discontinuitySequence uint64
}

func listMissingRenditions(o *ladder.Offer) (keys []missingRendition) {
	for _, name := range o.Missing {
		keys = append(keys, missingRendition{o.Stream.Name, name, o.Newest.Epoch, o.Newest.DiscontinuitySequence})
	}
	return keys
}

// waitForRenditions returns true, and the result for a join, until the timeout of each rendition that offer lacks has expired.
func (s *Stage) waitForRenditions(request *transport.Request, offer *ladder.Offer, changed <-chan struct{}, now time.Time) (transport.Result, bool) {
	deadline, isLoading := now, false
	for _, key := range listMissingRenditions(offer) {
		stored, _ := s.incompleteSince.LoadOrStore(key, now)
		since := stored.(time.Time)
		if expiry := since.Add(RenditionTimeout); expiry.After(deadline) {
			deadline = expiry
		}
		isLoading = isLoading || now.Sub(since) < offeredRenditionTimeout && s.Catalog.AwaitsRendition(offer.Stream, key.rendition)
	}
	// Frequent discontinuities restart the timeouts, so the age of the request bounds its wait too.
	if now.Before(deadline) && now.Sub(request.ReceivedAt) < reply.MissTimeout {
		return transport.Result{Wait: changed, Deadline: deadline}, true
	}
	if isLoading {
		return s.Refuser.WaitOrRefuse(request, changed, LoadTimeout, reply.ReasonUpstreamTimeout, now), true
	}
	return transport.Result{}, false
}

// RemoveRenditionTimeouts forgets the timeout of each rendition that is no longer missing, or whose stream is no longer listed.
func (s *Stage) RemoveRenditionTimeouts(now time.Time) {
	for key := range s.incompleteSince.Range {
		missing := key.(missingRendition)
		offer := s.Renderer.InspectRenditions(s.Catalog.Store.Stream(missing.stream), ladder.RecentGap, now)
		if offer.Highest == nil || !slices.Contains(listMissingRenditions(offer), missing) {
			s.incompleteSince.Delete(key)
		}
	}
}
