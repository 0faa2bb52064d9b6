package packager

import (
	"slices"
	"time"
)

// lossTimeout is the time without a further lost frame after which a loss is reported.
const lossTimeout = time.Second

// The reasons for which frames are not published.
const (
	reasonNoKeyframe   = "publishing starts or resumes at a later keyframe"
	reasonOverlap      = "their timestamps overlap published media"
	reasonTruncated    = "the connection closed or replaced the track, and its last frame may be incomplete"
	reasonProbeClosed  = "the connection closed before their segment could be published"
	reasonProbeChanged = "the track stopped or jumped before their segment was complete"
	reasonUnusable     = "they are malformed or unsupported"
	reasonNewFormat    = "a new audio format starts with the next video segment"
	reasonAheadOfVideo = "their timestamps are too far ahead of the video's"
	reasonPacketLoss   = "their packets were lost"
)

// frameLoss counts the frames of one track that were dropped for one reason and have not been reported.
type frameLoss struct {
	// subject names the track and its rendition.
	subject, reason   string
	frameCount        int
	firstAt, newestAt time.Time
}

// recordLoss counts frameCount frames of owner that none of its renditions publishes.
func (s *Source) recordLoss(owner *track, frameCount int, reason string, now time.Time) {
	s.recordRenditionLoss(s.predictRenditionName(owner), owner, frameCount, reason, now)
}

// recordRenditionLoss is recordLoss for the rendition called name, or for all variants if name is empty.
func (s *Source) recordRenditionLoss(name string, owner *track, frameCount int, reason string, now time.Time) {
	if frameCount == 0 {
		return
	}
	subject := owner.String()
	if name != "" {
		subject += " in rendition " + name
	}
	index := slices.IndexFunc(s.losses, func(loss frameLoss) bool { return loss.subject == subject && loss.reason == reason })
	if index < 0 {
		index, s.losses = len(s.losses), append(s.losses, frameLoss{subject: subject, reason: reason, firstAt: now})
	}
	s.losses[index].frameCount += frameCount
	s.losses[index].newestAt = now
}

// recordPacketLoss counts the frames that are missing before frame, if that follows a loss. The time since the last
// arrival bounds the count, because the timestamps may have jumped too.
func (s *Source) recordPacketLoss(owner *track, frame Frame, now time.Time) {
	if frame.FollowsLoss && owner.isJoined && !owner.hasJumped() && owner.frameDuration > 0 {
		step := min(frame.DTS+owner.shift-owner.newestDTS, now.Sub(owner.newestAt)+maxForwardStep)
		s.recordLoss(owner, max(int(step.Round(owner.frameDuration)/owner.frameDuration)-1, 0), reasonPacketLoss, now)
	}
}

// discardProbe records the probe of owner as lost, and clears it. s must then be measured again.
func (s *Source) discardProbe(owner *track, reason string, now time.Time) {
	s.recordLoss(owner, countEncodedSamples(owner.takeProbe()), reason, now)
	s.measuredAt = time.Time{}
}

// reportLosses reports each loss that has ended or has lasted reportInterval, or every loss if isFinal.
func (s *Source) reportLosses(isFinal bool, now time.Time) {
	s.losses = slices.DeleteFunc(s.losses, func(loss frameLoss) bool {
		isDue := isFinal || now.Sub(loss.newestAt) >= lossTimeout || now.Sub(loss.firstAt) >= reportInterval
		if isDue {
			s.packager.output.ReportProblem("%s: %d frames of %s were not published: %s", s.description, loss.frameCount, loss.subject, loss.reason)
		}
		return isDue
	})
}
