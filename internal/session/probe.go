package session

import (
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// Most players poll, or reload beside their download, so their requests show when a download ended only once they fall behind.
// A probe delays one playlist of each such player. Their downloads then coincide, and the next segment is listed before they end.
const (
	// maxProbedReloadDuration is below the 10 s for which players wait for a playlist by default.
	maxProbedReloadDuration = 9500 * time.Millisecond
	// A probe and its downloads take probeLength segment durations. On a full path their interval doubles, up to maxProbeInterval.
	probeLength, maxProbeInterval = 2, time.Minute
)

// probe delays the first segment of each rendition that is listed after startedAt.
type probe struct {
	startedAt time.Time
	// endsAt is nil until a playlist has listed such a segment.
	endsAt atomic.Pointer[time.Time]
}

// measurePath completes downloads from sample, and starts a probe if joins need proof that it lacks. During a probe it reports
// no rate, because the shortest downloads are timed first.
func (t *Table) measurePath(sample *audienceSample, downloads *admission.Downloads, now time.Time) {
	downloads.PathRate = float64(t.pathRate.Load())
	current, needsProof, steadyRate := t.probe.Load(), t.needsProof.Swap(false), downloads.PathRate-float64(t.startingRate.Load())
	isProbing := current != nil && current.endsAt.Load() != nil
	switch {
	case !sample.isPlaying() || sample.steadyRate == 0: // An encoder outage would delay the requests that end the downloads.
	case isProbing && now.Before(*current.endsAt.Load()):
		return
	case isProbing && sample.timedRate <= minWitnessShare*sample.steadyRate:
		if t.timedAt.Equal(t.uncontendedAt) { // Nothing can be learned of these players, except from more of them.
			downloads.CarriedRate = steadyRate / admission.ContendedShare
			t.uncontendedAt = now
		}
		t.timedAt = now
	case isProbing || sample.timedRate > minTimedShare*sample.steadyRate:
		downloads.CarriedRate, downloads.IsContended, downloads.HasQueued = sample.computeCarriedRate(steadyRate)
		if t.timedAt = now; !downloads.IsContended {
			t.uncontendedAt = now
		}
	case current != nil:
		return
	case needsProof && now.Sub(t.timedAt) >= min(2*t.timedAt.Sub(t.uncontendedAt), maxProbeInterval):
		t.probe.Store(&probe{startedAt: now})
		return
	}
	t.probe.Store(nil)
}

// FindProbeDeadline returns the time until which to hold a playlist that is ready, unless it changes. It may be in the past. The playlist's
// newest segment is media, which the node listed at listedAt. The request arrived at receivedAt.
func (s *Session) FindProbeDeadline(media *Media, listedAt, receivedAt, now time.Time) time.Time {
	current := s.table.probe.Load()
	if current == nil || listedAt.Before(current.startedAt) {
		return time.Time{}
	}
	if current.endsAt.Load() == nil {
		current.endsAt.CompareAndSwap(nil, new(listedAt.Add(probeLength*media.Duration)))
	}
	if current.endsAt.Load().Sub(listedAt) < probeLength*media.Duration-media.Duration/2 {
		return time.Time{} // It is a later segment.
	}
	// A blocking reload gets the segment half a duration late. A player that polls gets it together with the next.
	startAt, deadline := listedAt.Add(media.Duration/2), listedAt.Add(media.Duration/2)
	if phase := receivedAt.Sub(listedAt); phase > media.Duration/4 {
		startAt, deadline = listedAt.Add(media.Duration), listedAt.Add(media.Duration*9/8)
	} else if phase > timingError {
		return time.Time{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if deadline.Sub(receivedAt) > maxProbedReloadDuration || !s.canDelayUntil(media, startAt) {
		return time.Time{}
	}
	return deadline
}

// canDelayUntil reports whether the session is nearby, lacks only the whole segment media, and can begin its download at startAt without a stall.
func (s *Session) canDelayUntil(media *Media, startAt time.Time) bool {
	t, bufferEnd := &s.transfers, s.buffer.playsAt.Add(s.buffer.playingTime)
	isSteady := s.isActive && !s.isStarting && !s.usesParts.Load() && !t.isDistant()
	downloadTime := max(s.receipts.estimateFastestDownload(t.requestedBytes), media.Duration*3/4)
	return isSteady && media.Rendition == t.requested.Rendition && media.MSN == t.requested.MSN+1 && bufferEnd.Sub(startAt) >= media.Duration/4+downloadTime
}
