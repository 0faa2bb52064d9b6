package packager

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/sequencer"
)

const (
	// maxAudioOverhang is how much audio a part may have before the first video frame, or after its own end.
	maxAudioOverhang = 250 * time.Millisecond
	// pausedPictureDuration is the duration that the last picture before a pause declares.
	pausedPictureDuration = 6 * time.Second
)

// rendition packages the track main, which determines the parts, and the multiplexed track audio, which may be nil.
// This file decides where its segments start.
type rendition struct {
	name        string
	source      *Source
	run         *run
	main, audio *track
	cutter      cutter
	// firstPTS is that of the first published keyframe, or 0. maxPTS is the greatest of the encoder's samples.
	firstPTS, maxPTS time.Duration
	// boundary is where the newest segment starts on the run's timeline.
	boundary time.Duration
	// newest is the encoder's last sample that the cutter received, and keyframe its last keyframe.
	newest, keyframe sample
	// isPaused is true if the cutter has advanced without video since newest.
	isPaused bool
	// hasOpenGOP is true after a leading picture. Their number varies, and with it the DTS of a keyframe.
	hasOpenGOP bool
	// measured describes the first segment of main.
	measured measurement
	emission
}

// newRendition requires that main is measured, and that both tracks are prepared to join.
func newRendition(name string, source *Source, owner *run, main, audio *track) *rendition {
	measured := main.measureProbe()
	created := &rendition{
		name: name, source: source, run: owner, main: main, audio: audio, measured: measured,
		cutter:   newCutter(owner.partDuration, measured.frameDuration, !main.isVideo()),
		emission: emission{mainFormat: main.probe[0].format, captions: main.parser.captions},
	}
	bitrate := main.bitrate
	if audio != nil {
		created.audioFormat = audio.format
		bitrate += audio.bitrate
	}
	created.bitrates = newBitrateMeter(bitrate)
	return created
}

func (r *rendition) addMainSample(next sample, now time.Time) {
	if r.boundary == 0 {
		if next.dts < r.publishedEnd-boundaryTolerance {
			r.source.recordLoss(r.main, 1, reasonOverlap, now)
			return
		}
		r.boundary = next.pts - r.run.segmentDuration/4 // A keyframe shortly after a boundary may start that segment.
	}
	isBoundary := next.isKeyframe && r.claimBoundary(next, now)
	isFirst := isBoundary && r.firstPTS == 0
	if isFirst {
		r.firstPTS = next.pts
		r.declareAbsence(next)
	}
	if r.firstPTS == 0 || next.pts < r.firstPTS { // The leading pictures of an open GOP refer to frames before the first.
		r.source.recordLoss(r.main, 1, reasonNoKeyframe, now)
		return
	}
	r.cutter.maxSegmentDuration = r.run.getMaxSegmentDuration()
	switch {
	case isFirst || !r.main.isVideo():
	case isBoundary:
		r.cutAtMissedBoundaries(next.pts-minSegmentDuration, next.dts)
	case next.dts-r.newest.dts >= minSegmentDuration:
		r.cutAtMissedBoundaries(next.dts+r.main.reorderDelay, next.dts)
	}
	r.cutter.addSample(next, isBoundary)
	if r.newest, r.publishedBoundary, r.isPaused = next, r.boundary, false; next.isKeyframe {
		r.keyframe = next
	}
	r.hasOpenGOP, r.maxPTS = r.hasOpenGOP || next.pts < r.keyframe.pts, max(r.maxPTS, next.pts)
	if !r.main.isVideo() {
		r.cutter.frameDuration = next.format.getFrameDuration()
		r.cutter.closePartEarly(next.getEnd(), max(next.getEnd(), r.boundary+r.getAudioSegmentDuration()))
	} else if segmentEnd, isPredictable := r.cutter.predictSegmentEnd(); isPredictable && next.duration > 0 && !r.hasOpenGOP {
		r.cutter.closePartEarly(next.getEnd(), segmentEnd)
		r.main.nextDTS = max(r.main.nextDTS, r.cutter.open.start) // The declared duration is now final.
	}
}

// getAudioSegmentDuration returns the duration of the whole parts that fit in a video segment. A remainder would be
// a part of a few frames, listed right after its predecessor, and hls.js can skip such a part.
func (r *rendition) getAudioSegmentDuration() time.Duration {
	partDuration := r.cutter.maxPartDuration.Truncate(r.cutter.frameDuration)
	return cmp.Or(r.run.segmentDuration.Truncate(partDuration), r.run.segmentDuration)
}

// claimBoundary reports whether keyframe starts a segment. It must if the newest initialization section cannot describe it.
func (r *rendition) claimBoundary(keyframe sample, now time.Time) (isBoundary bool) {
	isRequired := r.firstPTS > 0 && !r.newest.format.canDescribe(keyframe.format)
	if !r.main.isVideo() {
		isBoundary = r.firstPTS == 0 || isRequired || keyframe.pts >= r.boundary+r.getAudioSegmentDuration()-boundaryTolerance
	} else {
		var isAligned bool
		if isBoundary, isAligned = r.run.claimBoundary(r.boundary, keyframe.pts, isRequired); !isAligned {
			r.source.ReportProblem(now, "the keyframes of rendition %s are not aligned with the other variants', which disturbs switching: "+
				"give all one keyframe interval, and turn scene detection off", r.name)
		}
	}
	if isBoundary {
		r.boundary = keyframe.pts
	}
	return isBoundary
}

// cutAtMissedBoundaries ends a segment at each boundary up to the PTS limit. No sample starts before the DTS holeEnd.
// A variant that lacks frames then keeps the MSNs and the segment times of the others.
func (r *rendition) cutAtMissedBoundaries(limit, holeEnd time.Duration) {
	r.cutter.extendLastSample(holeEnd)
	for missed := r.run.findNextBoundary(r.publishedBoundary); missed <= limit; missed = r.run.findNextBoundary(missed) {
		r.cutter.closeSegmentAt(min(missed-r.main.reorderDelay, holeEnd))
		r.publishedBoundary, r.boundary = missed, max(r.boundary, missed)
	}
}

// advanceWithoutVideo cuts the parts before the media time end, although the video has paused. They carry the audio.
//
// Chromium never leaves a hole in the video if it reaches it before the pictures after it have arrived. The last picture
// therefore declares a long duration, which costs no frame. If that is too late or has run out, segments repeat the
// last keyframe, and the video resumes at its next one. See journal/design/ingest/independent-tracks.md.
func (r *rendition) advanceWithoutVideo(end time.Duration, now time.Time) {
	if r.firstPTS == 0 || end <= max(r.newest.dts, r.cutter.open.start) {
		return
	}
	if !r.isPaused && len(r.cutter.open.samples) == 0 {
		r.repeatKeyframe(now)
	}
	r.isPaused = true
	r.cutter.extendLastSample(r.newest.dts + pausedPictureDuration)
	for missed := r.run.findNextBoundary(r.publishedBoundary); missed <= end+r.main.reorderDelay; missed = r.run.findNextBoundary(missed) {
		r.cutAtMissedBoundaries(missed, missed-r.main.reorderDelay)
		if r.cutter.open.index == 0 && len(r.cutter.open.samples) == 0 && r.cutter.open.start+r.run.segmentDuration > r.newest.dts+pausedPictureDuration {
			r.repeatKeyframe(now)
		}
	}
	r.cutter.advanceTo(end)
	r.main.nextDTS = max(r.main.nextDTS, r.cutter.open.start)
}

// repeatKeyframe starts the open part, which is empty, with the last keyframe, unless that belongs to an open GOP.
func (r *rendition) repeatKeyframe(now time.Time) {
	if !isIDR(r.keyframe.format.codec, r.keyframe.payload) {
		return
	}
	repeated, start := r.keyframe, r.cutter.open.start
	repeated.dts, repeated.pts, repeated.duration = start, max(start+r.main.reorderDelay, r.maxPTS+minFrameDuration), r.run.segmentDuration
	repeated.isGenerated, repeated.arrivedAt = true, now
	r.cutter.addSample(repeated, false)
	r.main.nextDTS, r.main.parser.hasKeyframe = start+minFrameDuration, false
}

// finish publishes everything that r holds.
func (r *rendition) finish(now time.Time) {
	if r.firstPTS > 0 {
		end := r.cutter.getEnd()
		if r.audio != nil && r.audio.nextDTS > end+maxAudioOverhang {
			end = r.audio.nextDTS
			r.cutAtMissedBoundaries(end-maxAudioOverhang, end)
		}
		r.cutter.finishSegment(end)
	}
	if err := r.emitParts(true, now); err != nil {
		r.source.ReportProblem(now, "%s", err)
	}
}

// declareAbsence appends the segments that the other renditions have between an earlier connection's last and first.
func (r *rendition) declareAbsence(first sample) {
	if r.publishedEnd == 0 {
		return
	}
	boundaries := r.run.boundaries
	for index, start := range boundaries[:len(boundaries)-1] {
		if end := boundaries[index+1]; start > r.publishedBoundary+boundaryTolerance && end <= first.pts+boundaryTolerance {
			absent := sequencer.Media{Run: r.run.output, Rendition: r.name, Start: start + first.dts - first.pts, Duration: end - start, IsAbsent: true}
			_ = r.source.packager.output.Append(absent, r.source.newestAt) // Absent media is never refused.
		}
	}
}
