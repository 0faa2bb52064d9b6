package player

import (
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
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

// SteeredSessions holds the sessions that this edge has steered away from a failed one, until they request a segment.
type SteeredSessions struct {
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

// Add records that the session with token has been steered to this edge.
func (s *SteeredSessions) Add(token string) {
	key := sessiontoken.ComputeKey(token)
	if added, exists := s.byKey.LoadOrStore(key, &steeredSession{}); !exists {
		time.AfterFunc(steeredSessionRetention, func() { s.byKey.CompareAndDelete(key, added) })
	}
}

// RecordSegmentRequest removes the session unless rendition is audio or subtitles, which hls.js loads independently.
func (s *SteeredSessions) RecordSegmentRequest(token, rendition string) {
	stored, exists := s.byKey.Load(sessiontoken.ComputeKey(token))
	if !exists {
		return
	}
	steered := stored.(*steeredSession)
	steered.mu.Lock()
	defer steered.mu.Unlock()
	if rendition == steered.variant {
		s.byKey.Delete(sessiontoken.ComputeKey(token))
	}
}

// RecordReload records a request for a variant's playlist. It returns the time by which the session must
// request a segment, or zero.
func (s *SteeredSessions) RecordReload(token, variant string, isBlocking bool, now time.Time) time.Time {
	stored, exists := s.byKey.Load(sessiontoken.ComputeKey(token))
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

func (s *SteeredSessions) Remove(token string) { s.byKey.Delete(sessiontoken.ComputeKey(token)) }
