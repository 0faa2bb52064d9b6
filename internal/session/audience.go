package session

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// audienceSample accumulates an admission.Audience. Its fields are sums of the sessions' reserved rates.
type audienceSample struct {
	totalRate, playingRate, distantRate, slowedRate, unfetchableRate float64
}

// addSession takes an active session, whose lock the caller holds.
func (a *audienceSample) addSession(session *Session, now time.Time) {
	t, rate, duration := &session.transfers, session.claim.Demand.ByteRate, session.reserved.Duration
	if t.requested == nil {
		return
	}
	if a.totalRate += rate; t.openCount > 0 || now.Sub(t.progressedAt) <= 2*duration {
		a.playingRate += rate
	}
	if t.isDistant() {
		a.distantRate += rate
	}
	if t.isSlowed && now.Sub(t.requestedAt) < holdBackCount*duration {
		a.slowedRate += rate
	}
	// Until its second request, a session's line is no faster than its first transfer so far.
	byteCount := float64(max(t.requestedBytes, 1))
	lineRate := cmp.Or(t.peakRate, byteCount/max(now.Sub(t.requestedAt), timingError).Seconds())
	a.unfetchableRate += rate * max(1-lineRate*cmp.Or(t.requested.PartDuration, duration).Seconds()/byteCount, 0)
}

func (a *audienceSample) getAudience() admission.Audience {
	return admission.Audience{
		IsPlaying: 2*a.playingRate > a.totalRate, IsDistant: 2*a.distantRate > a.totalRate, IsSlowed: 2*a.slowedRate > a.totalRate,
		SlowReaderShare: a.unfetchableRate / max(a.totalRate, 1),
	}
}
