package packager

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/publisher/sequencer"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// maxAudioLag is how far audio may trail video before parts stop waiting for it.
	maxAudioLag = time.Second
	// maxAudioOverhang is how much audio is kept before the first video frame and after the last.
	maxAudioOverhang = 250 * time.Millisecond
	// maxAudioQueueLength and maxAudioFrameSize bound the audio that waits for video. 1024 frames last 21 s at 48 kHz.
	maxAudioQueueLength = 1024
	maxAudioFrameSize   = 8 << 10
)

// rendition packages the track main, which determines the parts, and the multiplexed track audio, which may be nil.
type rendition struct {
	name        string
	source      *Source
	run         *run
	main, audio *track
	cutter      cutter
	// firstPTS is that of the first published keyframe, or 0. boundary is where the newest segment starts on the run's timeline.
	firstPTS, boundary time.Duration
	// hasOpenGOP is true after a leading picture. Their number varies, and with it the DTS of a keyframe.
	hasOpenGOP bool
	audioQueue []sample
	// captions is main.parser.captions as of the last multivariant playlist.
	captions captionChannels

	// mainFormat and audioFormat are those of init, which is nil until the first part.
	mainFormat, audioFormat *format
	init                    *segment.Resource
	fragmentCount           uint32
	// publishedEnd is the media time at which the last part ends, also if an earlier connection supplied it, or 0.
	// publishedBoundary is the boundary of its segment.
	publishedEnd, publishedBoundary time.Duration
	// publishedBytes and publishedDuration sum the parts of that segment.
	publishedBytes    int
	publishedDuration time.Duration
	// bandwidth is at least the bitrate of every segment so far.
	bandwidth int
}

// newRendition requires that main and audio are measured.
func newRendition(name string, source *Source, owner *run, main, audio *track) *rendition {
	first, measured := main.probe[0], main.measureProbe()
	created := &rendition{
		name: name, source: source, run: owner, main: main, audio: audio, mainFormat: first.format, captions: main.parser.captions,
		cutter: cutter{partTarget: max(owner.partTarget, computePartTarget(0, measured.frameDuration)), frameDuration: measured.frameDuration},
	}
	created.cutter.maxSegmentDuration = owner.getTargetDuration() + 499*time.Millisecond
	bitrate := estimateBitrate(main, created.cutter.partTarget)
	if audio != nil {
		created.audioFormat = audio.probe[0].format
		bitrate += estimateBitrate(audio, created.cutter.partTarget)
	}
	created.bandwidth = addHeadroom(bitrate)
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
	if isBoundary && r.firstPTS == 0 {
		r.firstPTS = next.pts
		r.declareAbsence(next)
	}
	if r.firstPTS == 0 || next.pts < r.firstPTS { // The leading pictures of an open GOP refer to frames before the first.
		r.source.recordLoss(r.main, 1, reasonNoKeyframe, now)
		return
	}
	if isBoundary && r.main.isVideo() && next.pts > r.firstPTS {
		r.cutAtMissedBoundaries(next)
	}
	r.cutter.addSample(next, isBoundary)
	r.publishedBoundary, r.hasOpenGOP = r.boundary, r.hasOpenGOP || next.pts < r.boundary
	if !r.main.isVideo() {
		r.cutter.closePartEarly(next.getEnd(), max(next.getEnd(), r.boundary+r.getAudioSegmentDuration()))
	} else if segmentEnd, isPredictable := r.cutter.predictSegmentEnd(); isPredictable && next.duration > 0 && !r.hasOpenGOP {
		r.cutter.closePartEarly(next.getEnd(), segmentEnd)
		r.main.nextDTS = max(r.main.nextDTS, r.cutter.open.start) // The declared duration is now final.
	}
}

// getAudioSegmentDuration returns the duration of the whole parts that fit in a video segment. A remainder would be
// a part of a few frames, listed right after its predecessor, and hls.js can skip such a part.
func (r *rendition) getAudioSegmentDuration() time.Duration {
	partDuration := r.cutter.partTarget.Truncate(r.cutter.frameDuration)
	return cmp.Or(r.run.segmentDuration.Truncate(partDuration), r.run.segmentDuration)
}

// claimBoundary reports whether keyframe starts a segment.
func (r *rendition) claimBoundary(keyframe sample, now time.Time) bool {
	if !r.main.isVideo() {
		isBoundary := r.firstPTS == 0 || keyframe.pts >= r.boundary+r.getAudioSegmentDuration()-boundaryTolerance
		if isBoundary {
			r.boundary = keyframe.pts
		}
		return isBoundary
	}
	isBoundary, isAligned := r.run.claimBoundary(r.boundary, keyframe.pts)
	if !isAligned {
		r.source.ReportProblem(now, "the keyframes of rendition %s are not aligned with the other variants', which disturbs switching: "+
			"give all one keyframe interval, and turn scene detection off", r.name)
	}
	if isBoundary {
		r.boundary = keyframe.pts
	}
	return isBoundary
}

// cutAtMissedBoundaries ends a segment at each boundary between the last frame and keyframe. A variant whose frames
// were lost then keeps the MSNs and the segment times of the others.
func (r *rendition) cutAtMissedBoundaries(keyframe sample) {
	r.cutter.extendLastSample(keyframe.dts)
	for missed := r.run.findNextBoundary(r.publishedBoundary); keyframe.pts-missed >= minSegmentDuration; missed = r.run.findNextBoundary(missed) {
		r.cutter.closeSegmentAt(missed + min(0, keyframe.dts-keyframe.pts))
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

func (r *rendition) addAudioSample(next sample, now time.Time) {
	if r.audioQueue = append(r.audioQueue, next); len(r.audioQueue) > maxAudioQueueLength {
		r.source.ReportProblem(now, "audio of rendition %s was not published: %s has stopped", r.name, r.main)
		r.audioQueue = r.audioQueue[1:]
	}
}

// takeAudio removes and returns the queued samples that start before end.
func (r *rendition) takeAudio(end time.Duration) (taken []sample) {
	count := slices.IndexFunc(r.audioQueue, func(queued sample) bool { return queued.dts >= end })
	if count < 0 {
		count = len(r.audioQueue)
	}
	taken, r.audioQueue = r.audioQueue[:count], r.audioQueue[count:]
	return taken
}

// emitParts publishes the closed parts whose audio has arrived, or all of them if isFinal.
func (r *rendition) emitParts(isFinal bool, now time.Time) error {
	for len(r.cutter.closed) > 0 {
		next := r.cutter.closed[0]
		if r.audio != nil && r.audio.nextDTS < next.end && !isFinal {
			if r.main.nextDTS-max(r.audio.nextDTS, r.firstPTS) < maxAudioLag {
				break
			}
			r.source.ReportProblem(now, "%s has stopped or trails the video by more than %s, which stalls players", r.audio, maxAudioLag)
		}
		r.cutter.closed = slices.Delete(r.cutter.closed, 0, 1)
		audioEnd := next.end
		if isFinal && len(r.cutter.closed) == 0 {
			audioEnd += maxAudioOverhang
			if next.end == next.start && len(r.audioQueue) > 0 { // The part that would only end the segment carries the audio.
				next.end = min(r.audio.nextDTS, next.start+min(r.cutter.partTarget, r.cutter.maxSegmentDuration-r.publishedDuration))
			}
		}
		if err := r.emitPart(next, audioEnd, now); err != nil {
			return fmt.Errorf("package rendition %s: %w", r.name, err)
		}
	}
	if isFinal && len(r.audioQueue) > 0 {
		r.source.ReportProblem(now, "the last %d audio frames of rendition %s were not published: they follow its last video segment", len(r.audioQueue), r.name)
	}
	return nil
}

func (r *rendition) emitPart(next part, audioEnd time.Duration, now time.Time) (err error) {
	if r.init == nil {
		r.source.recordRenditionLoss(r.name, r.audio, len(r.takeAudio(next.start-maxAudioOverhang)), reasonNoKeyframe, now)
	}
	media := sequencer.Media{
		Run: r.run.output, Rendition: r.name, Start: next.start, Duration: next.end - next.start, TargetDuration: r.run.getTargetDuration(),
		Part: next.index, HasMoreParts: !next.isLast, PartTarget: r.cutter.partTarget, Extension: "m4s", IngestedAt: now,
		IsIndependent: len(next.samples) > 0 && next.samples[0].isKeyframe,
		Label:         fmt.Sprintf("the part at %s", (next.start - firstKeyframeTime).Round(time.Millisecond)),
	}
	if len(next.samples) > 0 {
		media.HeldDuration = now.Sub(next.samples[0].arrivedAt)
	}
	if media.Duration == 0 {
		r.appendMedia(media, now)
		return nil
	}
	if next.index == 0 && !media.IsIndependent && r.main.isVideo() {
		r.source.ReportProblem(now, "a segment of rendition %s starts without a keyframe, because none arrived within the target duration of %s: "+
			"give the encoder a fixed keyframe interval", r.name, media.TargetDuration)
	}
	if next.index == 0 && media.IsIndependent && next.samples[0].format != r.mainFormat {
		// All renditions must have the same discontinuities, so in a ladder only EXT-X-MAP announces the change.
		changed := next.samples[0].format
		media.Discontinuity = r.init != nil && len(r.run.renditions) == 1 && (changed.width != r.mainFormat.width || changed.height != r.mainFormat.height)
		r.mainFormat, r.init = changed, nil
		r.source.packager.output.Describe(r.run.buildMultivariant())
	}
	if r.main.parser.captions != r.captions {
		r.captions = r.main.parser.captions
		r.source.packager.output.Describe(r.run.buildMultivariant())
	}
	tracks := []fragmentTrack{{r.mainFormat, next.samples}}
	if r.audio != nil {
		tracks = append(tracks, fragmentTrack{r.audioFormat, r.takeAudio(audioEnd)})
	}
	if r.init == nil {
		if r.init, err = marshalInit(tracks); err != nil {
			return err
		}
	}
	r.fragmentCount++
	if media.Body, err = marshalFragment(r.fragmentCount, next.start, r.run.timestampOrigin, tracks); err != nil {
		return err
	}
	media.Init = r.init
	r.appendMedia(media, now)
	return nil
}

// appendMedia publishes media, and first raises the bandwidth if the segment that it completes exceeds it.
func (r *rendition) appendMedia(media sequencer.Media, now time.Time) {
	r.publishedEnd, r.publishedBytes, r.publishedDuration = media.Start+media.Duration, r.publishedBytes+len(media.Body), r.publishedDuration+media.Duration
	if !media.HasMoreParts {
		// HLS measures the peak bitrate over at least half a target duration.
		if bitrate := computeBitrate(r.publishedBytes, max(r.publishedDuration, media.TargetDuration/2)); bitrate > r.bandwidth {
			r.bandwidth = addHeadroom(bitrate)
			r.source.packager.output.Describe(r.run.buildMultivariant())
		}
		r.publishedBytes, r.publishedDuration = 0, 0
	}
	_ = r.source.packager.output.Append(media, now) // The sequencer reports what it refuses, and the next segment may fit.
}
