package session

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// minSlowedShare of the demand whose lines have kept up must fall behind to show a shared bottleneck. A full link
// divides its rate equally, so only the high renditions do.
const minSlowedShare = 0.4

// audienceSample accumulates an admission.Audience. Most fields are sums of the sessions' reserved rates.
type audienceSample struct {
	totalRate, playingRate, distantRate, capableRate, slowedRate, unfetchableRate float64
	// receivedRate is the sum of the rates that they receive.
	receivedRate float64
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
	// Until its second request, a session's line is no faster than its first transfer so far.
	byteCount := float64(max(t.requestedBytes, 1))
	lineRate := cmp.Or(t.peakRate, byteCount/max(now.Sub(t.requestedAt), timingError).Seconds())
	mediaRate := byteCount / cmp.Or(t.requested.PartDuration, duration).Seconds()
	receivedRate := min(lineRate, mediaRate)
	if a.unfetchableRate += rate * (1 - receivedRate/mediaRate); t.peakRate >= mediaRate {
		a.capableRate += rate
	}
	if t.peakRate >= mediaRate && t.slowedRate > 0 && now.Sub(t.requestedAt) < holdBackCount*duration {
		a.slowedRate, receivedRate = a.slowedRate+rate, t.slowedRate
	}
	a.receivedRate += receivedRate
}

func (a *audienceSample) getAudience() admission.Audience {
	return admission.Audience{
		IsPlaying: 2*a.playingRate > a.totalRate, IsDistant: 2*a.distantRate > a.totalRate,
		IsSlowed:        a.slowedRate > minSlowedShare*max(a.capableRate, a.totalRate/2),
		SlowReaderShare: a.unfetchableRate / max(a.totalRate, 1), ReceivedShare: a.receivedRate / max(a.totalRate, 1),
	}
}
