package sequencer

import "github.com/segrelay/segrelay/internal/playlist"

// All audio and video renditions share one EXT-X-TARGETDURATION. Some players fail when it changes, so it is chosen
// when the stream starts and inherited by later writers. It rises only with a rendition's median duration, and does
// not fall before the stream ends. Other renditions may have a greater one, which then adds no delay to the picture.

// chooseTargetDuration sets the target duration from the queued media of run, unless the stream has one.
func (s *Sequencer) chooseTargetDuration(run *Run) {
	if s.targetDuration > 0 {
		return
	}
	s.targetDuration = 1
	for _, current := range s.listQueuedTracks() {
		switch {
		case !current.mediaType.isAudioOrVideo():
		case run.isResumed: // ffmpeg declares the duration of the outage that it has just been through.
			s.targetDuration = max(s.targetDuration, playlist.RoundToSeconds(current.getMedianDuration()))
		default:
			s.targetDuration = max(s.targetDuration, playlist.RoundToSeconds(current.getSegmentInterval()))
		}
	}
}

// updateTargetDuration returns the target duration in seconds for the next record of owner, and reports an increase.
func (s *Sequencer) updateTargetDuration(owner *track) int {
	previous, median := s.targetDuration, owner.getMedianDuration()
	if owner.isOpen() {
		previous = max(previous, owner.head.TargetDuration)
	}
	seconds := max(previous, playlist.RoundToSeconds(median))
	if seconds > previous && owner.mediaType != typeTrickPlay {
		s.ReportProblem("rendition %s has segments of %s, which raises EXT-X-TARGETDURATION to %d; a player's delay is three times "+
			"the target duration of what it plays, so use segments of %d s", owner.name, median, seconds, previous)
	}
	if owner.mediaType.isAudioOrVideo() {
		s.targetDuration = seconds
	}
	return seconds
}
