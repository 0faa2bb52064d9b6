package packager

import (
	"slices"
	"time"
)

const (
	// pauseTimeout is how long the other tracks continue without one before it counts as paused. It exceeds the 0.7 s
	// for which MPEG-TS may collect audio. It applies to both media time and the time of arrival, because the first
	// alone would expire within a long fragment, and the second while the whole connection stalls.
	pauseTimeout = time.Second
	// maxFragmentDuration is the media time after which a track counts as paused however fast the others arrive.
	maxFragmentDuration = maxKeyframeInterval
	// maxTrackLag is how far a track may stay behind the others after it has delivered its frames.
	maxTrackLag = 5 * time.Second
	// variantTimeout is the pause after which a variant stops if another has a picture. Its gaps then make players switch.
	variantTimeout = 10 * time.Second
)

// pause describes the time since the last published sample of a track.
type pause struct {
	// lastDTS is the source time of that sample, and startClock the source's clock then. Both are valid if hasSample.
	lastDTS, startClock time.Duration
	hasSample           bool
	// noticedAt is when the clock first advanced without the track, or zero. length is how far it has advanced.
	noticedAt  time.Time
	length     time.Duration
	isDeclared bool
}

// getClock returns the source time of the joined track that is furthest ahead.
func (s *Source) getClock() time.Duration {
	clock, isKnown := s.newestDTS, false
	for _, current := range s.tracks {
		if current.isJoined && current.pause.hasSample && (!isKnown || current.pause.lastDTS > clock) {
			clock, isKnown = current.pause.lastDTS, true
		}
	}
	return clock
}

// fillPausedTracks lets the renditions of each paused track follow the others: audio with silence, and video with a
// frozen picture. They stay one timeout behind, so a track that resumes with its usual delay loses no frame.
func (s *Source) fillPausedTracks(now time.Time) {
	clock := s.getClock()
	for _, owner := range s.tracks {
		state := &owner.pause
		if s.err != nil || !owner.isJoined || !state.hasSample || owner.hasJumped() {
			continue
		}
		length, timeout := clock-state.startClock, maxFragmentDuration
		// The time in which no track advanced, as between two fragments, does not count.
		if earliest := now.Add(-state.length); length > 0 && state.noticedAt.Before(earliest) {
			state.noticedAt = earliest
		}
		if state.length = length; length > 0 && now.Sub(state.noticedAt) >= pauseTimeout {
			timeout = pauseTimeout
		}
		if length > timeout+owner.frameDuration && !state.isDeclared {
			state.isDeclared = true
			s.ReportProblem(now, "%s", owner.describePause())
		}
		end := state.lastDTS + length - timeout + s.offset
		if !owner.isVideo() && length > 0 {
			s.fillAudio(owner, max(end, state.startClock-maxTrackLag+s.offset), now) // Video waits for audio, so slow audio is filled too.
		} else if owner.isVideo() && state.isDeclared {
			s.fillVideo(owner, end, length > variantTimeout, now)
		}
	}
}

// fillAudio appends silence to owner, without passing the media time end.
func (s *Source) fillAudio(owner *track, end time.Duration, now time.Time) {
	for owner.nextDTS+owner.format.getFrameDuration() <= end {
		silence := owner.format.buildSilence(owner.nextDTS, now)
		owner.nextDTS, owner.overlapAllowance = silence.getEnd(), 0
		s.deliverSample(owner, silence, now)
	}
}

// padAudio appends silence to each audio track up to the end of the video, and to a paused one up to the source's clock.
// Players start the next period where the video ends, and stall at a hole of more than one audio frame before it.
func (s *Source) padAudio(now time.Time) {
	var videoEnd time.Duration
	for _, current := range s.renditions {
		if current.main.isVideo() {
			videoEnd = max(videoEnd, current.cutter.getEnd())
		}
	}
	for _, owner := range s.tracks {
		if !owner.isJoined || owner.isVideo() || owner.nextDTS == 0 {
			continue
		}
		if end := s.getClock() + s.offset; end-owner.nextDTS > pauseTimeout {
			s.fillAudio(owner, end, now)
		}
		s.fillAudio(owner, videoEnd+owner.format.getFrameDuration()-time.Microsecond, now)
	}
}

// fillVideo advances the rendition of owner to the media time end. If mayStop, it stops it in favor of another variant.
func (s *Source) fillVideo(owner *track, end time.Duration, mayStop bool, now time.Time) {
	index := slices.IndexFunc(s.renditions, func(candidate *rendition) bool { return candidate.main == owner })
	target := s.renditions[index]
	hasPicture := func(other *rendition) bool {
		return other.main.isVideo() && other.main.isJoined && !other.main.pause.isDeclared && s.packager.isRunning(other.source, now)
	}
	if mayStop && slices.ContainsFunc(target.run.renditions, hasPicture) {
		target.finish(now)
		s.renditions, owner.isJoined = slices.Delete(s.renditions, index, index+1), false
		return
	}
	target.advanceWithoutVideo(end, now)
	s.fail(target.emitParts(false, now))
}

func (t *track) describePause() string {
	if t.isVideo() {
		return t.String() + " has stopped, so its viewers have a frozen picture"
	}
	return t.String() + " has stopped, so its viewers have no sound"
}
