package delivery

import (
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// When steering moves hls.js off a hung edge, a segment request that is in progress there waits for its
// timeout of 10 s or more. Only a change of variant aborts it. So the new edge answers one reload with an
// error if the player reloads as hls.js does but requests no segment. See journal/design/players/stalled-request.md.
const (
	// maxImmediateReloadDelay separates hls.js, which sends a blocking reload as soon as it has its first playlist,
	// from Shaka Player and video.js, which wait for a target duration.
	maxImmediateReloadDelay = 450 * time.Millisecond
	// segmentRequestTimeout is the time from that reload within which hls.js requests a segment if it can.
	segmentRequestTimeout = 300 * time.Millisecond
	// steeredSessionRetention bounds the time from the steering response to those requests.
	steeredSessionRetention = 10 * time.Second
)

// steeredSessions holds the sessions that this edge has steered away from a failed one, until they request a segment.
type steeredSessions struct {
	byKey sync.Map // of *steeredSession
}

type steeredSession struct {
	mu sync.Mutex
	// variant is the one whose playlist was last requested without blocking, at handledAt.
	variant   string
	handledAt time.Time
	// deadline is zero until an immediate reload has arrived.
	deadline time.Time
}

func (s *steeredSessions) add(token string) {
	key := computeSessionKey(token)
	if added, exists := s.byKey.LoadOrStore(key, &steeredSession{}); !exists {
		time.AfterFunc(steeredSessionRetention, func() { s.byKey.CompareAndDelete(key, added) })
	}
}

// recordSegmentRequest removes the session unless rendition is audio or subtitles, which hls.js loads independently.
func (s *steeredSessions) recordSegmentRequest(token, rendition string) {
	stored, exists := s.byKey.Load(computeSessionKey(token))
	if !exists {
		return
	}
	steered := stored.(*steeredSession)
	steered.mu.Lock()
	defer steered.mu.Unlock()
	if rendition == steered.variant {
		s.byKey.Delete(computeSessionKey(token))
	}
}

// recordReload records a request for a variant's playlist. It returns the time by which the session must
// request a segment, or zero.
func (s *steeredSessions) recordReload(token, variant string, isBlocking bool, now time.Time) time.Time {
	stored, exists := s.byKey.Load(computeSessionKey(token))
	if !exists {
		return time.Time{}
	}
	steered := stored.(*steeredSession)
	steered.mu.Lock()
	defer steered.mu.Unlock()
	if !isBlocking {
		steered.variant, steered.handledAt, steered.deadline = variant, now, time.Time{}
	} else if variant != steered.variant {
		return time.Time{}
	} else if steered.deadline.IsZero() && now.Sub(steered.handledAt) < maxImmediateReloadDelay {
		steered.deadline = now.Add(segmentRequestTimeout)
	}
	return steered.deadline
}

// interruptStalledRequest handles a request for a variant's playlist if its player may be waiting for a
// segment from a hung edge. media describes the playlist's last segment.
func (h *Handler) interruptStalledRequest(request *transport.Request, t *target, media *session.Media, isBlocking bool, now time.Time) (result transport.Result, isHandled bool) {
	switch deadline := h.steered.recordReload(t.token, media.Rendition, isBlocking, now); {
	case deadline.IsZero() || !h.canChangeVariant(t.stream, media):
		return transport.Result{}, false
	case now.Before(deadline):
		return transport.Result{Deadline: deadline}, true
	}
	h.steered.byKey.Delete(computeSessionKey(t.token))
	h.metrics.refusals[reasonStalledRequest].Inc()
	return respond(h.responses.errors[reasonStalledRequest].choose()), true
}

// canChangeVariant reports whether stream has a lower variant than that of media, or a higher one and room for it.
func (h *Handler) canChangeVariant(stream string, media *session.Media) bool {
	if media.Demand.ByteRate > media.MinDemand.ByteRate {
		return true
	}
	multivariant := findMultivariant(h.options.Store.Stream(stream))
	return multivariant != nil && !h.controller.GetStatus().IsFull && slices.ContainsFunc(multivariant.Entries, func(entry segment.MultivariantEntry) bool {
		return entry.Tag == playlist.TagStreamInf && entry.Rendition != media.Rendition
	})
}
