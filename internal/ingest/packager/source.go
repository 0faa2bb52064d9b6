package packager

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// maxRecentSampleCount bounds track.recentSamples. 2048 frames of AAC exceed maxFragmentDuration even at 96 kHz.
const maxRecentSampleCount = 2048

// Source is one connection of an encoder. It probes until every track that sends has a whole segment, and is then active.
type Source struct {
	packager *Packager
	// label is the rendition name in the connection's address, or "". description names the connection in messages.
	label, description string
	tracks             []*track
	// multiplexed is the audio track inside each video rendition, or nil. renditions is empty unless isActive.
	multiplexed            *track
	renditions             []*rendition
	isActive, hasPublished bool
	// hasVideo is true if the source had a video track when it last became active.
	hasVideo bool
	// closedSibling is a connection of the same ladder that closed while this one was probing, or nil. This one still joins its run.
	closedSibling *Source
	// offset converts source time to media time.
	offset time.Duration
	// hasJumpedForward is true if the last restartTimeline followed a step above maxForwardStep, which a pause causes too.
	hasJumpedForward bool
	// newestDTS is the source time of the frame that arrived at newestAt.
	newestDTS time.Duration
	newestAt  time.Time
	// newestClock is a copy of the clock of that frame's track.
	newestClock arrivalClock
	// firstSampleAt is when the first sample arrived, and measuredAt when the probe became complete. Both may be zero.
	firstSampleAt, measuredAt time.Time
	// cues wait for the offset.
	cues   []Cue
	losses []frameLoss
	problemState
	// err refuses all further frames.
	err error
}

// WriteFrame implements Sink.WriteFrame.
func (s *Source) WriteFrame(frame Frame, now time.Time) error {
	if s.err != nil {
		s.recordLoss(&track{Track: frame.Track}, convertToBit(len(frame.Data) > 0), s.err.Error(), now)
	} else {
		s.acceptFrame(frame, now)
		s.resolveJumps(false, now)
		s.fillPausedTracks(now)
		s.publishCues(now)
	}
	s.reportLosses(false, now)
	return s.err
}

func (s *Source) acceptFrame(frame Frame, now time.Time) {
	owner := s.ensureTrack(frame.Track)
	if owner == nil {
		s.rejectTrack("a further track", fmt.Sprintf("the connection has more than %d tracks", MaxTrackCount), now)
		return
	}
	if s.recordPacketLoss(owner, frame, now); frame.MayBeTruncated {
		s.recordLoss(owner, 1, reasonTruncated, now)
		owner.parser.hasKeyframe = false
		return
	}
	next, err := owner.parser.parseFrame(frame, now)
	if err != nil || frame.FollowsLoss {
		owner.markProbeLoss()
	}
	if err != nil {
		s.recordLoss(owner, convertToBit(len(frame.Data) > 0), reasonUnusable, now)
		s.rejectTrack(owner.String(), err.Error(), now)
	} else if len(next.payload) > 0 {
		s.followTimeline(owner, next, now)
	}
}

// acceptSample takes next, which is in source time and continues the timeline of owner.
func (s *Source) acceptSample(owner *track, next sample, now time.Time) {
	const advice = "set the encoder's keyframe interval to 1 s, and turn intra refresh off"
	s.excludeStall(next.arrivedAt)
	owner.observeSample(next)
	s.newestClock = owner.clock
	s.newestDTS, s.newestAt, s.firstSampleAt = next.dts, next.arrivedAt, cmp.Or(s.firstSampleAt, now)
	if owner.lacksKeyframes() {
		reason := fmt.Sprintf("it has no keyframe with parameter sets in %s: %s", maxKeyframeInterval, advice)
		if next.format = nil; slices.ContainsFunc(s.tracks, func(other *track) bool { return s.isSending(other, now) }) {
			s.discardProbe(owner, reasonNoKeyframe, now)
			s.rejectTrack(owner.String(), reason, now)
		} else {
			s.fail(fmt.Errorf("%s is not carried: %s", owner, reason))
		}
	} else if owner.keyframeAge > longKeyframeInterval {
		s.ReportProblem(now, "%s has no keyframe in %s, and players start only at keyframes: %s", owner, longKeyframeInterval, advice)
	}
	switch {
	case s.err != nil:
		s.recordLoss(owner, 1, s.err.Error(), now)
	case next.format == nil, !owner.isJoined && len(owner.probe) == 0 && !next.isKeyframe:
		s.recordLoss(owner, 1, reasonNoKeyframe, now)
	case owner.isJoined:
		s.routeSample(owner, next, now)
	default:
		s.probeSample(owner, next, now)
	}
}

// routeSample passes next, which is in source time, to the renditions of owner.
func (s *Source) routeSample(owner *track, next sample, now time.Time) {
	if s.err != nil {
		s.recordLoss(owner, 1, s.err.Error(), now)
		return
	}
	if start := next.dts + s.offset; !owner.isVideo() && owner.nextDTS > 0 && start > owner.nextDTS+maxAudioDrift {
		s.fillAudio(owner, start+owner.format.getFrameDuration()/2, now)
	}
	converted, isKept := owner.convertToMediaTime(next, s.offset)
	if !isKept {
		s.recordLoss(owner, 1, reasonOverlap, now)
		return
	}
	owner.pause = pause{lastDTS: next.dts, startClock: max(s.getClock(), next.dts), hasSample: true}
	s.deliverSample(owner, converted, now)
}

// deliverSample passes next, which is in media time, to the renditions of owner.
func (s *Source) deliverSample(owner *track, next sample, now time.Time) {
	if owner == s.multiplexed {
		s.retainAudio(next, now)
	}
	for _, target := range s.renditions {
		if owner == target.main {
			target.addMainSample(next, now)
		} else if owner != target.audio {
			continue
		}
		if limit := s.packager.MaxSegmentSize; target.cutter.segmentBytes > limit {
			s.fail(fmt.Errorf("a segment of rendition %s exceeds ingest.max_segment_size (%d bytes)", target.name, limit))
		} else {
			s.fail(target.emitParts(false, now))
		}
	}
}

// retainAudio appends next to the samples from which the video renditions take their audio.
func (s *Source) retainAudio(next sample, now time.Time) {
	owner := s.multiplexed
	for _, target := range s.renditions {
		if len(owner.recentSamples) == maxRecentSampleCount && owner.recentSamples[0].dts >= target.audioCursor {
			s.recordRenditionLoss(target.name, owner, countEncodedSamples(owner.recentSamples[:1]), reasonAheadOfVideo, now)
		}
	}
	owner.recentSamples = appendBounded(owner.recentSamples, next, maxRecentSampleCount)
}

// fail refuses all further frames, unless err is nil.
func (s *Source) fail(err error) {
	if s.err == nil {
		s.err = err
	}
}

// deactivate publishes the samples that the renditions of s hold, and returns s to probing.
func (s *Source) deactivate(now time.Time) {
	s.recordAudioLayout()
	s.padAudio(now)
	for _, current := range s.renditions {
		current.finish(now)
	}
	for _, owner := range s.tracks {
		owner.isJoined, owner.recentSamples = false, nil
	}
	s.renditions, s.multiplexed, s.isActive = nil, nil, false
}

// HasPublished reports whether the source has supplied media to the sequencer.
func (s *Source) HasPublished() bool { return s.hasPublished }

// Close publishes or reports the remaining samples. hasEnded is true if the encoder announced the end of its stream.
// The error tells that such a connection published nothing.
func (s *Source) Close(hasEnded bool, now time.Time) error {
	p := s.packager
	s.resolveJumps(true, now)
	for _, owner := range s.tracks {
		owner.search.isFinished = owner.search.endIndex > 0 // No intact segment will follow.
	}
	if !s.isActive && s.err == nil && s.isProbeComplete(now) { // It was waiting for a track or for other connections.
		s.measuredAt = cmp.Or(s.measuredAt, now)
		p.admitSource(s, true, now)
	}
	wasActive := s.isActive
	s.deactivate(now)
	for _, owner := range s.tracks {
		s.recordLoss(owner, len(owner.jump.samples), reasonProbeClosed, now)
		s.discardProbe(owner, reasonProbeClosed, now)
	}
	s.reportLosses(true, now)
	p.sources = slices.DeleteFunc(p.sources, func(other *Source) bool { return other == s })
	for _, other := range p.sources {
		sharesClock := !other.newestAt.IsZero() && (other.newestDTS-s.newestDTS).Abs() <= maxArrivalSkew
		if isSibling := sharesClock && other.label != s.label; isSibling && wasActive && !other.hasPublished {
			other.closedSibling = s
		}
	}
	if hasEnded && wasActive && !slices.ContainsFunc(p.sources, func(other *Source) bool { return other.isActive }) {
		p.output.SetEncoderEnded(true, now)
	}
	if hasEnded && !s.hasPublished {
		return errors.New("the connection ended before it had two keyframes of H.264 or H.265, or 1 s of audio alone")
	}
	return nil
}
