package session

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

const (
	// maxProbedReloadDuration is below the 10 s for which players wait for a playlist by default.
	maxProbedReloadDuration = 9500 * time.Millisecond
	// A player's delay between a playlist and the request for its new segment varies by up to maxRequestJitter.
	maxRequestJitter = 100 * time.Millisecond
	// If a probe can time under minTimedShare of the demand, the next one is of the other kind.
	minTimedShare = 0.6
)

// burstProbe delays one playlist of each session, so that their downloads coincide and the requests after them show when they
// ended. It is safe for concurrent use.
//
// The burst begins half a duration after a segment is listed. A blocking reload then gets the next segment half a duration later.
// A player that polls does not, so with timesPolls the burst begins with that next segment, and each delayed playlist lists both.
type burstProbe struct {
	startedAt  time.Time
	timesPolls bool

	mu sync.Mutex
	// The burst begins at burstAt, which is zero until a session has been offered a segment newer than startedAt. That has duration.
	burstAt  time.Time
	duration time.Duration
	// demandRate is the node's measured demand at burstAt. timedRate is the part of it that the probe could time.
	demandRate, timedRate float64
	log                   burstLog
}

// probeState is a session's part in the latest burstProbe.
type probeState struct {
	// probeStartedAt identifies the probe, without keeping it in memory.
	probeStartedAt time.Time
	// The playlist that ends with heldMSN is held until heldUntil. The download of that segment isTimed.
	heldMSN   uint64
	heldUntil time.Time
	isTimed   bool
	// hasBlocked is true once a later reload has waited for its segment.
	hasBlocked bool
	// timed is the download until its receipt. The probe's mutex guards it.
	timed *timedDownload
}

// findBurstStart returns burstAt. The caller has been offered a segment of duration that the node listed at listedAt.
func (p *burstProbe) findBurstStart(listedAt time.Time, duration time.Duration) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.burstAt.IsZero() && !listedAt.Before(p.startedAt) {
		if p.burstAt, p.duration = listedAt.Add(duration/2), duration; p.timesPolls {
			p.burstAt = listedAt.Add(duration)
		}
	}
	return p.burstAt
}

// collectBurst returns the result and whether it rests on minTimedShare of the demand, or nil if there is none yet.
// demandRate is the node's present measured demand.
func (p *burstProbe) collectBurst(demandRate float64, now time.Time) (burst *admission.Burst, isRepresentative bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.burstAt.IsZero() || now.Before(p.burstAt) {
		return nil, false
	}
	p.demandRate = cmp.Or(p.demandRate, demandRate)
	isPending := slices.ContainsFunc(p.log.timed, func(timed *timedDownload) bool { return timed.endedAt.IsZero() })
	if elapsed := now.Sub(p.burstAt); elapsed < p.duration/2 || isPending && elapsed < p.duration*3/2 {
		return nil, false
	}
	burst = new(p.log.measureBurst(p.duration, now))
	burst.DemandRate = p.demandRate
	return burst, p.timedRate >= minTimedShare*p.demandRate
}

// advanceProbe starts and ends the probes. It returns the result of one that has ended, or nil.
func (t *Table) advanceProbe(sample *audienceSample, now time.Time) *admission.Burst {
	probe := t.probe.Load()
	if !sample.isPlaying() { // An encoder outage would delay the requests that end the downloads.
		t.probe.Store(nil)
		return nil
	}
	measuredShare := sample.measuredRate / sample.totalRate
	if probe == nil {
		if t.controller.ShouldProbe(measuredShare) {
			t.probe.Store(&burstProbe{startedAt: now, timesPolls: t.probesPolls})
		}
		return nil
	}
	burst, isRepresentative := probe.collectBurst(measuredShare*t.controller.GetDemandRate(), now)
	if burst != nil {
		t.probe.Store(nil)
		t.probesPolls = probe.timesPolls == isRepresentative
	}
	return burst
}

// FindProbeDeadline returns the time until which to hold a playlist that is ready, unless it changes. It may be in the past. The playlist's
// newest segment is media, which the node listed at listedAt. The request arrived at receivedAt.
func (s *Session) FindProbeDeadline(media *Media, listedAt, receivedAt, now time.Time) time.Time {
	probe := s.table.probe.Load()
	if probe == nil {
		return time.Time{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	state := &s.probing
	if media.Rendition != s.transfers.requested.Rendition {
		return time.Time{}
	} else if state.probeStartedAt.Equal(probe.startedAt) && media.MSN == state.heldMSN {
		return state.heldUntil
	}
	burstAt := probe.findBurstStart(listedAt, media.Duration)
	delay, maxDelay := burstAt.Sub(now), media.Duration*3/4
	if state.probeStartedAt.Equal(probe.startedAt) || delay <= 0 || delay > maxDelay || burstAt.Sub(receivedAt) > maxProbedReloadDuration || !s.canDelayUntil(media, burstAt) {
		return time.Time{}
	}
	// ffmpeg and mpv, which have a fixed rendition, request the next segment without waiting for the present one.
	isTimed := (probe.timesPolls || now.Sub(listedAt) < media.Duration/4) && s.estimateDownloadTime() < media.Duration/2 && !s.hasFixedRendition.Load()
	*state = probeState{probeStartedAt: probe.startedAt, heldMSN: media.MSN, heldUntil: burstAt, isTimed: isTimed}
	if probe.timesPolls {
		state.heldUntil = burstAt.Add(media.Duration / 8) // The next segment ends the wait.
	}
	return state.heldUntil
}

// canDelayUntil reports whether the session lacks only the whole segment media, and can begin its download at startAt without a stall.
func (s *Session) canDelayUntil(media *Media, startAt time.Time) bool {
	t, bufferEnd := &s.transfers, s.buffer.playsAt.Add(s.buffer.playingTime)
	return s.isActive && !s.isStarting && !s.usesParts.Load() && !t.isDistant() && media.MSN == t.requested.MSN+1 &&
		bufferEnd.Sub(startAt) >= media.Duration/2+max(s.estimateDownloadTime(), media.Duration*3/4)
}

// getLineRate returns the highest bytes a second that the viewer's requests have shown, or 0.
func (s *Session) getLineRate() float64 { return max(s.transfers.peakRate, s.receipts.peakRate) }

// estimateDownloadTime returns what the latest segment needs on the viewer's own line.
func (s *Session) estimateDownloadTime() time.Duration {
	return time.Duration(float64(s.transfers.requestedBytes) / max(s.getLineRate(), 1) * float64(time.Second))
}

// logProbedDownload takes a request for byteCount bytes of media.
func (s *Session) logProbedDownload(media *Media, byteCount int, now time.Time) {
	probe, state := s.table.probe.Load(), &s.probing
	if probe == nil || s.transfers.isDistant() {
		return
	}
	probe.mu.Lock()
	defer probe.mu.Unlock()
	log, started := &probe.log, download{now, float64(byteCount), s.getLineRate()}
	if len(log.downloads) < maxLoggedCount {
		log.downloads = append(log.downloads, started)
	}
	isDelayed := state.probeStartedAt.Equal(probe.startedAt) && media.IsVariant && media.MSN == state.heldMSN
	if isDelayed && state.isTimed && (s.transfers.wasBehind || !probe.timesPolls) {
		probe.timedRate += cmp.Or(media.MeasuredRate, media.Demand.ByteRate)
		if state.isTimed = false; len(log.timed) < maxTimedCount {
			state.timed = &timedDownload{download: started}
			log.timed = append(log.timed, state.timed)
		}
	}
}

// endProbedDownload takes the receipt of transferTimer.requested.
func (s *Session) endProbedDownload(now time.Time) {
	probe, timed := s.table.probe.Load(), s.probing.timed
	if s.probing.timed = nil; timed != nil && probe != nil && probe.startedAt.Equal(s.probing.probeStartedAt) {
		probe.mu.Lock()
		defer probe.mu.Unlock()
		r := &s.receipts
		isPrompt := r.listedAt.After(timed.startedAt) && now.Sub(r.listedAt) <= r.requestDelay+maxRequestJitter
		timed.endedAt, timed.mayHaveWaited = now, isPrompt && (!r.isSequential || s.probing.hasBlocked)
	}
}
