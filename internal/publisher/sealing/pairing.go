package sealing

import (
	"fmt"
	"math"
	"strings"
	"time"
)

const (
	// settleDelay is how long pairing waits when a body may belong to another
	// encoder process, so that the upload which would show this can arrive.
	// Regular uploads never wait.
	settleDelay = 200 * time.Millisecond
	// maxIrregularCount is the number of consecutive early or late bodies after
	// which that timing counts as normal for the encoder, and does not wait either.
	maxIrregularCount = 3
)

// pairEntries pairs every pending entry whose body and resources have arrived.
func (s *Stream) pairEntries(now time.Time) {
	for _, current := range s.listSources() {
		current.reviewCandidate(&s.files, now)
		currentRun := current.getCurrentRun()
		if currentRun == nil {
			continue
		}
		for _, pending := range currentRun.entries {
			if pending.state == statePending && !pending.isGap {
				s.pairEntry(current, currentRun, pending, now)
			}
		}
		if currentRun.isSuppressed {
			current.dropReadyBefore(now.Add(1))
		}
	}
}

func (s *Stream) pairEntry(owner *source, current *run, pending *entry, now time.Time) {
	body := s.files.files[pending.path]
	if body == nil || s.files.isUploading(pending.path, body.order, math.MaxUint64) {
		// The first listing of a source may name segments from before this process started.
		if current.restart != nil || pending.listedOrder != current.firstOrder {
			s.reportPending(pending, fmt.Errorf("segment %s is listed in %s but was not uploaded", pending.path, owner.path), now)
		}
		return
	}
	delay, isUsable := s.computePairingDelay(current, pending, body)
	if !isUsable || now.Sub(getLaterTime(pending.listedAt, body.completedAt)) < delay {
		return
	}
	resources, err := s.collectResources(current, pending, body, now)
	if err != nil {
		s.reportPending(pending, fmt.Errorf("segment %s cannot be published: %w", pending.path, err), now)
		return
	}
	s.files.remove(pending.path)
	pending.state, pending.isPaired, pending.readyAt = stateReady, true, now
	pending.body, pending.checksum, pending.uploadedAt, pending.resources = body.data, body.checksum, body.startedAt, resources
	if current.irregularCount++; !isEarlyBody(pending, body) && !isLateBody(pending, body) {
		current.irregularCount = 0
	}
	if current.firstBodyOrder == 0 {
		current.firstBodyOrder, current.firstBodyAt = body.order, body.startedAt
	}
	s.pairedAt, owner.hasPaired = now, true
	s.measureSource(owner, pending)
}

// computePairingDelay decides whether body can be the segment that pending
// lists, and how long to wait first for an upload that contradicts it.
func (s *Stream) computePairingDelay(current *run, pending *entry, body *file) (delay time.Duration, isUsable bool) {
	if current.restart == nil && pending.listedOrder != current.firstOrder && current.firstBodyAt.Sub(body.completedAt) > pending.duration*3/4 {
		return 0, false // An encoder process of which this publisher saw no listing sent it.
	}
	if current.restart == nil || body.order > current.firstOrder {
		if (isEarlyBody(pending, body) || isLateBody(pending, body)) && current.irregularCount < maxIrregularCount {
			return settleDelay, true
		}
		return 0, true
	}
	// The body precedes the first listing after a restart, so either process may have sent it.
	precedesFirstBody := current.firstBodyOrder == 0 || body.order < current.firstBodyOrder
	switch {
	case pending.listedOrder != current.firstOrder:
		return 0, !precedesFirstBody
	case pending.number == current.restart.lastNumber+1 && isEarlyBody(pending, body):
		return 0, false // The old process sent it and died before it could list it.
	case precedesFirstBody && current.firstBodyOrder != 0:
		return s.getReorderTimeout(), true
	}
	return settleDelay, true
}

// isEarlyBody reports whether body arrived most of a segment duration before a live encoder would send it.
func isEarlyBody(pending *entry, body *file) bool {
	return pending.listedAt.Sub(body.completedAt) > pending.followingDuration+pending.duration*3/4
}

// isLateBody reports whether body began most of a segment duration after its entry was listed.
func isLateBody(pending *entry, body *file) bool {
	return body.startedAt.Sub(pending.listedAt) > pending.duration*3/4
}

func (s *Stream) reportPending(pending *entry, problem error, now time.Time) {
	if !pending.isReported && now.Sub(pending.listedAt) > 2*s.getReorderTimeout() {
		pending.isReported = true
		s.reportProblem("%v", problem)
	}
}

// measureSource updates what a synthesised multivariant playlist says about owner.
func (s *Stream) measureSource(owner *source, paired *entry) {
	owner.isSubtitles = strings.HasSuffix(strings.ToLower(paired.path), "vtt")
	// A short final segment is mostly container overhead, so it does not raise a known peak.
	if owner.peakBitrate > 0 && paired.duration < owner.targetDuration/4 {
		return
	}
	if bitrate := int(8 * float64(len(paired.body)) / max(paired.duration.Seconds(), 0.1)); bitrate > owner.peakBitrate {
		owner.peakBitrate = bitrate + bitrate/10 // The margin avoids a new playlist for each small increase.
		s.multivariant = nil
	}
}
