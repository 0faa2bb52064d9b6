package packager

import (
	"slices"
	"time"
)

const (
	// A step between timestamps beyond these bounds is a jump. Within them it is jitter or dropped frames.
	maxBackwardStep = 200 * time.Millisecond
	maxForwardStep  = 3 * time.Second
	// maxJumpSampleCount and maxJumpBytes bound jump.samples.
	maxJumpSampleCount = 1024
	maxJumpBytes       = 32 << 20
)

// jump holds the samples of a joined track since its timestamps jumped. If the other tracks jump too, the connection
// has a new timeline, which starts a new run. If they continue, this track is shifted back onto theirs.
type jump struct {
	// samples have the encoder's timestamps.
	samples   []sample
	byteCount int
	// expectedDTS is the source time that the first sample should have had, and startClock the source's clock then.
	expectedDTS, startClock time.Duration
}

func (t *track) hasJumped() bool { return len(t.jump.samples) > 0 }

// getExpectedRange returns the source times that continue the timeline of owner, which has a frame. After a pause, a
// joined track resumes at the time of the others.
func (s *Source) getExpectedRange(owner *track) (earliest, latest time.Duration) {
	earliest, latest = owner.newestDTS, owner.newestDTS
	if owner.isJoined {
		earliest, latest = max(earliest, owner.nextDTS-s.offset), max(latest, s.getClock())
	}
	return earliest - maxBackwardStep, latest + maxForwardStep
}

func (s *Source) isExpected(owner *track, dts time.Duration) bool {
	earliest, latest := s.getExpectedRange(owner)
	return !owner.hasFrame || earliest <= dts && dts <= latest
}

// followTimeline accepts next, which has the encoder's timestamps, or holds it back if they have jumped.
func (s *Source) followTimeline(owner *track, next sample, now time.Time) {
	switch {
	case !owner.hasJumped() && s.isExpected(owner, next.dts+owner.shift):
	case owner.isJoined:
		if !owner.hasJumped() {
			owner.jump = jump{expectedDTS: owner.newestDTS + owner.frameDuration, startClock: s.getClock()}
			if owner.pause.isDeclared {
				owner.jump.expectedDTS = owner.pause.lastDTS + s.getClock() - owner.pause.startClock
			}
		}
		owner.jump.samples, owner.jump.byteCount = append(owner.jump.samples, next), owner.jump.byteCount+len(next.payload)
		return
	default:
		s.discardProbe(owner, reasonProbeChanged, now)
		owner.hasFrame = false
	}
	s.acceptSample(owner, next.addOffset(owner.shift), now)
}

// resolveJumps decides about the tracks that have jumped as soon as the others show what has happened, or if isFinal.
func (s *Source) resolveJumps(isFinal bool, now time.Time) {
	for _, owner := range s.tracks {
		if !owner.hasJumped() {
			continue
		}
		held := owner.jump
		first, last := held.samples[0], held.samples[len(held.samples)-1]
		isOverdue := isFinal || now.Sub(first.arrivedAt) >= pauseTimeout || last.dts-first.dts > maxTrackLag ||
			len(held.samples) >= maxJumpSampleCount || held.byteCount >= maxJumpBytes
		othersContinue := s.getClock()-held.startClock >= pauseTimeout/2
		isRunning := func(other *track) bool {
			return other.isJoined && !other.hasJumped() && !other.pause.isDeclared && (!isOverdue || othersContinue)
		}
		// A new run would lack the video, so audio that jumps while that is paused is shifted.
		mayRestart := owner.isVideo() || !s.hasVideo || slices.ContainsFunc(s.tracks, func(other *track) bool {
			return other.isJoined && other.isVideo() && !other.pause.isDeclared
		})
		fitting := slices.IndexFunc(s.tracks, func(other *track) bool { return other.isJoined && s.isExpected(owner, last.dts+other.shift) })
		switch {
		case !owner.isJoined || fitting < 0 && mayRestart && !slices.ContainsFunc(s.tracks, isRunning):
			s.ReportProblem(now, "the timestamps of %s jumped; publishing resumes at the next keyframe", owner)
			s.hasJumpedForward = first.dts+owner.shift > owner.newestDTS
			s.restartTimeline(now)
			return
		case fitting >= 0: // The track was late, has returned to its timeline, or has followed another track's jump.
			s.resumeTrack(owner, s.tracks[fitting].shift, now)
		case isOverdue:
			s.ReportProblem(now, "the timestamps of %s jumped while the other tracks continued; it is matched to them by its time of arrival", owner)
			s.resumeTrack(owner, max(held.expectedDTS, owner.nextDTS-s.offset)-first.dts, now)
		}
	}
}

// resumeTrack accepts the held samples of owner with shift. One that is still out of range follows its predecessor.
func (s *Source) resumeTrack(owner *track, shift time.Duration, now time.Time) {
	held := owner.jump.samples
	owner.jump, owner.shift = jump{}, shift
	for _, next := range held {
		next = next.addOffset(shift)
		if _, latest := s.getExpectedRange(owner); next.dts > latest || next.dts < owner.newestDTS-maxForwardStep {
			next = next.addOffset(owner.newestDTS + owner.frameDuration - next.dts)
		}
		s.acceptSample(owner, next, now)
	}
}

// restartTimeline ends the renditions of s, and probes again from the held samples.
func (s *Source) restartTimeline(now time.Time) {
	s.deactivate(now)
	held := map[*track][]sample{}
	for _, owner := range s.tracks {
		s.discardProbe(owner, reasonProbeChanged, now)
		if held[owner] = owner.jump.samples; owner.hasJumped() || !owner.pause.isDeclared {
			owner.newestAt = now // The probe waits for it.
		}
		owner.jump, owner.shift, owner.hasFrame = jump{}, 0, false
	}
	for _, owner := range slices.Clone(s.tracks) {
		for _, next := range held[owner] {
			s.followTimeline(owner, next, now)
		}
	}
}
