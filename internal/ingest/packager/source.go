package packager

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// maxProbeBytes bounds the samples that a source holds until it is active.
	maxProbeBytes = 128 << 20
	// firstTrackTimeout is how long a connection may deliver only unsupported tracks.
	firstTrackTimeout = 2 * time.Second
	// reportInterval is the least time between two equal reports of one source.
	reportInterval = time.Minute
	// maxReportCount bounds the distinct reports of one source in a reportInterval.
	maxReportCount = 2 * MaxTrackCount
)

// Source is one connection of an encoder. It probes until every track has a whole segment, and is then active.
type Source struct {
	packager *Packager
	// label is the rendition name in the connection's address, or "". description names the connection in messages.
	label, description string
	tracks             []*track
	// renditions is nil unless the source is active.
	renditions   []*rendition
	hasPublished bool
	// closedSibling is a connection of the same ladder that closed while this one was probing, or nil. This one still joins its run.
	closedSibling *Source
	// offset converts the connection's timestamps to media time.
	offset time.Duration
	// newestDTS is the timestamp of the frame that arrived at newestAt.
	newestDTS time.Duration
	newestAt  time.Time
	// measuredAt is when the probe became complete, or zero.
	measuredAt     time.Time
	firstSkippedAt time.Time
	reportedAt     map[string]time.Time // by message
	losses         []frameLoss
	// err refuses all further frames.
	err error
}

// WriteFrame implements Sink.WriteFrame.
func (s *Source) WriteFrame(frame Frame, now time.Time) error {
	if s.err != nil {
		s.recordLoss(&track{Track: frame.Track}, 1, s.err.Error(), now)
	} else if err := s.acceptFrame(frame, now); err != nil {
		s.err = err
	}
	s.reportLosses(false, now)
	return s.err
}

func (s *Source) acceptFrame(frame Frame, now time.Time) error {
	owner, err := s.ensureTrack(frame.Track, now)
	if err != nil {
		return err
	}
	if frame.MayBeTruncated {
		s.recordLoss(owner, 1, reasonTruncated, now)
		return nil
	}
	next, err := owner.parser.parseFrame(frame, now)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", owner, err)
	case len(next.payload) == 0:
		return nil
	case (next.pts - next.dts).Abs() > maxKeyframeInterval:
		return fmt.Errorf("%s: PTS and DTS differ by %s, expected at most %s", owner, next.pts-next.dts, maxKeyframeInterval)
	case owner.isJump(next.dts) && s.endsAudioHole(owner, next):
		owner.hasFrame = false
	case owner.isJump(next.dts):
		s.ReportProblem(now, "the timestamps of %s jumped; publishing resumes at the next keyframe", owner)
		s.deactivate(now)
		s.discardProbe(owner, reasonProbeChanged, now)
		owner.hasFrame, s.measuredAt = false, time.Time{}
	}
	const advice = "set the encoder's keyframe interval to 1 s, and turn intra refresh off"
	if keyframeAge := owner.observeSample(next); keyframeAge > maxKeyframeInterval {
		return fmt.Errorf("%s has no keyframe with parameter sets in %s: %s", owner, maxKeyframeInterval, advice)
	} else if keyframeAge > longKeyframeInterval {
		s.ReportProblem(now, "%s has no keyframe in %s, and players start only at keyframes: %s", owner, longKeyframeInterval, advice)
	}
	s.newestDTS, s.newestAt = next.dts, now
	switch {
	case next.format == nil, !s.isActive() && len(owner.probe) == 0 && !next.isKeyframe:
		s.recordLoss(owner, 1, reasonNoKeyframe, now)
		return nil
	case s.isActive():
		return s.routeSample(owner, next, now)
	}
	owner.appendToProbe(next)
	return s.evaluateProbe(now)
}

// endsAudioHole reports whether next is multiplexed audio that rejoins the video, whose timeline has continued without it.
func (s *Source) endsAudioHole(owner *track, next sample) bool {
	return s.isActive() && owner == s.findMultiplexedTrack() && next.dts > owner.newestDTS && next.dts <= s.newestDTS+maxForwardStep
}

// ensureTrack returns the track that declared describes. A new track, codec or audio configuration makes the source probe again.
func (s *Source) ensureTrack(declared Track, now time.Time) (*track, error) {
	created := &track{Track: declared}
	index, isFound := slices.BinarySearchFunc(s.tracks, created, compareTracks)
	switch {
	case isFound && s.tracks[index].Codec == declared.Codec && (created.isVideo() || bytes.Equal(s.tracks[index].Config, declared.Config)):
		return s.tracks[index], nil
	case isFound:
		s.discardProbe(s.tracks[index], reasonProbeChanged, now)
		s.tracks[index] = created
	case len(s.tracks) == MaxTrackCount:
		return nil, fmt.Errorf("the connection has more than %d tracks", MaxTrackCount)
	default:
		s.tracks = slices.Insert(s.tracks, index, created)
	}
	s.deactivate(now)
	s.measuredAt = time.Time{}
	return created, nil
}

// compareTracks orders video before audio, and then by ID.
func compareTracks(a, b *track) int {
	switch {
	case a.isVideo() == b.isVideo():
		return cmp.Compare(a.ID, b.ID)
	case a.isVideo():
		return -1
	}
	return 1
}

// evaluateProbe asks the packager to activate s once every track is measured.
func (s *Source) evaluateProbe(now time.Time) error {
	s.tracks = slices.DeleteFunc(slices.Clone(s.tracks), func(candidate *track) bool { // discardProbe reads s.tracks.
		hasStopped := !candidate.isMeasured() && now.Sub(candidate.newestAt) > maxForwardStep && s.newestDTS-candidate.newestDTS > maxForwardStep
		if hasStopped {
			s.ReportProblem(now, "%s is not carried: it stopped within its first segment", candidate)
			s.discardProbe(candidate, reasonProbeChanged, now)
		}
		return hasStopped
	})
	probeBytes, isMeasured := 0, true
	for _, current := range s.tracks {
		probeBytes, isMeasured = probeBytes+current.probeBytes, isMeasured && current.isMeasured()
	}
	if probeBytes > maxProbeBytes {
		return fmt.Errorf("more than %d bytes arrived before every track had its second keyframe", maxProbeBytes)
	}
	if isMeasured {
		if s.measuredAt.IsZero() {
			s.measuredAt = now
		}
		s.packager.admitSource(s, now)
	}
	return nil
}

func (s *Source) isActive() bool { return s.renditions != nil }

func (s *Source) routeSample(owner *track, next sample, now time.Time) error {
	next, isKept := owner.convertToMediaTime(next, s.offset)
	if !isKept {
		s.recordLoss(owner, 1, reasonOverlap, now)
		return nil
	}
	for _, target := range s.renditions {
		switch owner {
		case target.main:
			target.addMainSample(next, now)
		case target.audio:
			target.addAudioSample(next, now)
		}
		if limit := s.packager.MaxSegmentSize; target.cutter.segmentBytes > limit {
			return fmt.Errorf("a segment of rendition %s exceeds ingest.max_segment_size (%d bytes)", target.name, limit)
		}
		if err := target.emitParts(false, now); err != nil {
			return err
		}
	}
	return nil
}

// deactivate publishes the samples that the renditions of s hold, and returns s to probing.
func (s *Source) deactivate(now time.Time) {
	for _, current := range s.renditions {
		current.cutter.finishSegment()
		if err := current.emitParts(true, now); err != nil {
			s.ReportProblem(now, "%s", err)
		}
	}
	s.renditions = nil
}

// SkipTrack implements Sink.SkipTrack.
func (s *Source) SkipTrack(name, format string, now time.Time) error {
	reason := fmt.Sprintf("%s is not carried: %s is unsupported, expected H.264, H.265 or AAC", name, format)
	if s.ReportProblem(now, "%s", reason); s.firstSkippedAt.IsZero() {
		s.firstSkippedAt = now
	}
	if len(s.tracks) == 0 && now.Sub(s.firstSkippedAt) > firstTrackTimeout {
		return errors.New("no track is usable; " + reason)
	}
	return nil
}

// ReportProblem reports a message at most once in reportInterval.
func (s *Source) ReportProblem(now time.Time, format string, arguments ...any) {
	for message, reportedAt := range s.reportedAt {
		if now.Sub(reportedAt) >= reportInterval {
			delete(s.reportedAt, message)
		}
	}
	if message := fmt.Sprintf(format, arguments...); s.reportedAt[message].IsZero() && len(s.reportedAt) < maxReportCount {
		s.reportedAt[message] = now
		s.packager.output.ReportProblem("%s: %s", s.description, message)
	}
}

// HasPublished reports whether the source has supplied media to the sequencer.
func (s *Source) HasPublished() bool { return s.hasPublished }

// Close publishes or reports the remaining samples. hasEnded is true if the encoder announced the end of its stream.
// The error tells that such a connection published nothing.
func (s *Source) Close(hasEnded bool, now time.Time) error {
	p := s.packager
	if !s.measuredAt.IsZero() && s.err == nil && p.findRunningSource(now) == nil {
		p.startRun(now) // It was waiting for other connections.
	}
	wasActive := s.isActive()
	s.deactivate(now)
	for _, owner := range s.tracks {
		s.discardProbe(owner, reasonProbeClosed, now)
	}
	s.reportLosses(true, now)
	p.sources = slices.DeleteFunc(p.sources, func(other *Source) bool { return other == s })
	for _, other := range p.sources {
		sharesClock := len(other.tracks) > 0 && (other.newestDTS-s.newestDTS).Abs() <= maxArrivalSkew
		if isSibling := sharesClock && other.label != s.label; isSibling && wasActive && !other.hasPublished {
			other.closedSibling = s
		}
	}
	if hasEnded && wasActive && !slices.ContainsFunc(p.sources, (*Source).isActive) {
		p.output.SetEncoderEnded(true, now)
	}
	if hasEnded && !s.hasPublished {
		return errors.New("the connection ended before it had two keyframes of H.264 or H.265, or 1 s of AAC alone")
	}
	return nil
}
