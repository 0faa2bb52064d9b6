package session

import (
	"cmp"
	"math"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// A bottleneck that TCP does not see, such as one behind a proxy, slows fast lines down to the rate of the others. The audience
// shows one if minBehindShare of its demand is falling behind, and minSlowedShare of the demand on fast lines has been slowed,
// in minSlowedCount sessions. A full link divides its rate equally, so only the high renditions fall behind.
const minBehindShare, minSlowedShare, minSlowedCount = 0.2, 0.4, 3

// rateMargin is the ratio above which two measured rates differ.
const rateMargin = 1.5

// audienceSample accumulates an admission.Audience. Most fields are sums of the sessions' reserved rates.
type audienceSample struct {
	// sharedRate is computeSharedRate of the previous sample.
	sharedRate float64
	// wasOnTime is true if no session was behind for a while, until recently.
	wasOnTime bool

	totalRate, playingRate, distantRate, behindRate, fastRate, slowedRate, overdueRate float64
	// untimedRate is that of admission.Audience.UntimedShare. measuredRate sums Media.MeasuredRate.
	untimedRate, measuredRate float64
	// receivedRate is the sum of the rates that they receive, and behindReceivedRate that of the ones that are falling behind.
	receivedRate, behindReceivedRate    float64
	behindCount, fastCount, slowedCount int
	downloads                           downloadSample
}

// computeSharedRate returns the mean rate of the sessions that are falling behind, which is each one's share of a full link.
func (a *audienceSample) computeSharedRate() float64 {
	return a.behindReceivedRate / float64(max(a.behindCount, 1))
}

// addSession takes an active session, whose lock the caller holds.
func (a *audienceSample) addSession(session *Session, now time.Time) {
	t, rate, duration := &session.transfers, session.claim.Demand.ByteRate, session.reserved.Duration
	if t.requestedAt.IsZero() {
		return
	}
	if a.totalRate += rate; t.openCount > 0 || now.Sub(t.progressedAt) <= 2*duration {
		a.playingRate += rate
	}
	if t.openCount > 0 && now.Sub(t.requestedAt) > cmp.Or(t.requested.PartDuration, duration) {
		a.overdueRate += rate
	}
	if t.isDistant() {
		a.distantRate += rate
	} else if !session.receipts.isSequential && !t.wasBehind && t.requested.PartDuration == 0 {
		a.untimedRate += rate
	}
	a.measuredRate += cmp.Or(session.reserved.MeasuredRate, rate)
	if now.Sub(session.receipts.timedAt) < 2*duration {
		a.downloads.addDownload(&session.receipts, rate)
	}
	// Until its second request, a session's line is no faster than its first transfer so far.
	byteCount := float64(max(t.requestedBytes, 1))
	lineRate := cmp.Or(t.peakRate, byteCount/max(now.Sub(t.requestedAt), timingError).Seconds())
	mediaRate := byteCount / cmp.Or(t.requested.PartDuration, duration).Seconds()
	receivedRate := min(lineRate, mediaRate)
	measuredRate := t.getMeasuredRate(duration, now)
	isMeasured := measuredRate > 0
	if isMeasured {
		receivedRate = min(measuredRate, mediaRate)
	}
	if a.receivedRate += receivedRate; receivedRate < mediaRate {
		a.behindRate, a.behindReceivedRate, a.behindCount = a.behindRate+rate, a.behindReceivedRate+receivedRate, a.behindCount+1
	}
	// A viewer who keeps up with a rendition below the shared rate is evidence of nothing.
	if fastRate := rateMargin * a.sharedRate; t.peakRate > fastRate && (isMeasured || rate > a.sharedRate) {
		if a.fastRate, a.fastCount = a.fastRate+rate, a.fastCount+1; isMeasured && measuredRate < min(t.peakRate/rateMargin, max(mediaRate, fastRate)) {
			a.slowedRate, a.slowedCount = a.slowedRate+rate, a.slowedCount+1
		}
	}
}

// computeMinSlowedShare adds the sampling error to minSlowedShare. Of a few lossy lines, most are often slow at once.
// An audience that was on time has no such lines.
func (a *audienceSample) computeMinSlowedShare() float64 {
	if a.wasOnTime {
		return minSlowedShare
	}
	return min(minSlowedShare+1.5/math.Sqrt(float64(a.fastCount)), 0.9)
}

func (a *audienceSample) isPlaying() bool { return 2*a.playingRate > a.totalRate }

func (a *audienceSample) getAudience() admission.Audience {
	return admission.Audience{
		IsPlaying: a.isPlaying(), UntimedShare: a.untimedRate / max(a.totalRate, 1), IsDistant: 2*a.distantRate > a.totalRate,
		IsFallingBehind: a.behindRate > minBehindShare*a.totalRate,
		IsSlowed:        a.slowedRate > a.computeMinSlowedShare()*a.fastRate && a.slowedCount >= minSlowedCount,
		Downloads:       a.downloads.getDownloads(a.totalRate),
		SlowReaderShare: a.overdueRate / max(a.totalRate, 1), ReceivedShare: a.receivedRate / max(a.totalRate, 1),
	}
}
