package session

import (
	"math"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

const (
	// A session that has received nothing is silent after minSilence plus silenceRoundTrips.
	minSilence        = 350 * time.Millisecond
	silenceRoundTrips = 4
	// initialWindowBytes is what TCP sends in its first round trip. It doubles that in each further one.
	initialWindowBytes = 14_600
	// timingError is the part of a transfer's time that scheduling and delayed acknowledgements can explain.
	timingError = 20 * time.Millisecond
	// maxExtrapolation bounds the factor by which a small segment's time is scaled to the reserved rate.
	maxExtrapolation = 3
)

// audienceSample accumulates an admission.Audience. All sums are weighted by the sessions' reserved rates.
type audienceSample struct {
	admission.Audience
	now time.Time
	// handshakeDelay may also delay the first requests of a session.
	handshakeDelay time.Duration

	// A session is observed once it has received a segment or has fallen silent.
	totalRate, observedRate, fetchedRate, unprovenRate float64
	receivingRate, requestingRate, nearbyRate          float64
	completedBytes, completedSeconds                   float64
	bufferShareSum                                     float64
	timedRate, transferShareSum, laterPartRate         float64
}

func (a *audienceSample) addSession(session *Session) {
	t, rate, duration := &session.transfers, session.reserved.Demand.ByteRate, session.reserved.Duration
	if a.totalRate += rate; t.partDuration > 0 {
		a.laterPartRate += rate * max(1-t.partDuration.Seconds(), 0)
	}
	if t.receivedCount > 0 {
		a.receivingRate += rate
	}
	pathDelay := silenceRoundTrips*t.roundTripTime + a.handshakeDelay
	isSilent := t.openCount == 0 && a.now.Sub(session.lastActiveAt) > minSilence+pathDelay
	if isSilent || t.receivedCount > 0 || a.now.Sub(session.startedAt) > duration+pathDelay {
		a.observedRate += rate
		a.fetchedRate += float64(t.segmentBytes) / t.getPlayingTime(session.reserved).Seconds()
		if !t.wasFast {
			a.unprovenRate += rate
		}
	}
	if t.openCount == 0 && a.now.Sub(t.progressedAt) > 2*duration {
		return
	}
	a.bufferShareSum += rate * session.buffer.getBufferedTime(t.openCount > 0, a.now).Seconds() / (holdBackCount * duration.Seconds())
	if a.requestingRate += rate; t.isNearby() {
		a.nearbyRate += rate
	}
	if t.wasFast && !session.reservation.IsShed() {
		a.addFastSession(t, rate, session.reserved)
	}
}

func (a *audienceSample) addFastSession(t *transferTimer, rate float64, reserved *Media) {
	duration := t.getPlayingTime(reserved)
	// transferTime is that of the latest transfer, or of the present one if that has taken longer.
	var transferTime, lateness time.Duration
	if !t.latest.RequestedAt.After(a.ResumedAt) { // A pause of the process delayed the transfer.
		t.lateness = 0
	} else if a.now.Sub(t.latest.ReceivedAt) < 2*duration {
		transferTime, lateness = t.latest.ReceivedAt.Sub(t.latest.RequestedAt), t.lateness
		a.completedBytes, a.completedSeconds = a.completedBytes+float64(t.latest.ByteCount), a.completedSeconds+transferTime.Seconds()
	}
	if t.openCount > 0 {
		openTime := min(a.now.Sub(t.progressedAt), a.now.Sub(a.ResumedAt))
		transferTime, lateness = max(transferTime, openTime), lateness+max(openTime-duration, 0)
	}
	if a.FastCount++; t.openCount > 0 {
		a.DownloadingRate += rate
	}
	if a.FastRate += rate; !isFast(transferTime, duration) {
		a.SlowRate += rate
	}
	if isDownloading := t.openCount > 0 || t.unconfirmedMedia != nil; isDownloading && lateness.Seconds() > lateShare*reserved.Duration.Seconds() {
		a.LateRate += rate
	}
	if transferTime > 0 {
		extrapolation := min(rate*duration.Seconds()/max(float64(t.segmentBytes), 1), maxExtrapolation)
		a.timedRate += rate
		a.transferShareSum += rate * min(extrapolation*t.subtractRoundTrips(transferTime).Seconds()/duration.Seconds(), 1)
	}
}

// subtractRoundTrips returns the part of the latest segment's transferTime that a rate explains.
func (t *transferTimer) subtractRoundTrips(transferTime time.Duration) time.Duration {
	roundTripCount := 1.0
	if t.receivedCount <= 1 {
		roundTripCount += max(math.Log2(float64(t.segmentBytes)/initialWindowBytes)-1, 0)
	}
	return max(transferTime-time.Duration(roundTripCount*float64(t.roundTripTime))-timingError, 0)
}

func (a *audienceSample) getAudience() admission.Audience {
	a.HasRequestedSegments, a.IsPlaying = a.requestingRate > 0, 2*a.requestingRate > a.receivingRate
	a.NearbyShare, a.BufferShare = a.nearbyRate/max(a.requestingRate, 1), a.bufferShareSum/max(a.requestingRate, 1)
	a.FetchedShare, a.UnprovenShare = a.fetchedRate/max(a.observedRate, 1), a.unprovenRate/max(a.totalRate, 1)
	a.TransferShare = a.transferShareSum / max(a.timedRate, 1)
	a.TransferRate = a.completedBytes / max(a.completedSeconds, timingError.Seconds())
	a.LaterPartShare = a.laterPartRate / max(a.totalRate, 1)
	return a.Audience
}
