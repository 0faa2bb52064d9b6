package packager

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

// formatLookahead is how long after a keyframe a new audio format may start and still apply to that keyframe's segment.
const formatLookahead = 100 * time.Millisecond

// emission is the state with which a rendition turns the parts of its cutter into media for the sequencer.
type emission struct {
	// mainFormat and audioFormat are those of init, which is nil until the first part. audioFormat is nil without audio.
	mainFormat, audioFormat *format
	init                    *segment.Resource
	fragmentCount           uint32
	// audioCursor is the media time from which the samples in audio.recentSamples are unpublished.
	// audioEnd is where the last published audio sample ends.
	audioCursor, audioEnd time.Duration
	// publishedEnd is the media time at which the last part ends, also if an earlier connection supplied it, or 0.
	// publishedBoundary is the boundary of the newest segment.
	publishedEnd, publishedBoundary time.Duration
	// isFiller and segmentHasSample describe the segment of the last part.
	isFiller, segmentHasSample bool

	// The multivariant playlist reflects the remaining fields.
	captions captionChannels
	// hasDependentSegment is true after a segment that cannot be decoded without its predecessor.
	hasDependentSegment bool
	bitrates            bitrateMeter
}

// listAudio returns the unpublished samples of r.audio that start before end.
func (r *rendition) listAudio(end time.Duration) []sample {
	if r.audio == nil {
		return nil
	}
	findIndex := func(dts time.Duration) int {
		index, _ := slices.BinarySearchFunc(r.audio.recentSamples, dts, func(candidate sample, dts time.Duration) int { return cmp.Compare(candidate.dts, dts) })
		return index
	}
	return r.audio.recentSamples[findIndex(r.audioCursor):findIndex(max(end, r.audioCursor))]
}

// takeAudio is listAudio, and marks the samples as published.
func (r *rendition) takeAudio(end time.Duration) []sample {
	taken := r.listAudio(end)
	if count := len(taken); count > 0 {
		r.audioCursor = taken[count-1].dts + 1
	}
	return taken
}

// emitParts publishes the closed parts whose audio has arrived, or all of them if isFinal.
func (r *rendition) emitParts(isFinal bool, now time.Time) error {
	for len(r.cutter.closed) > 0 {
		next := r.cutter.closed[0]
		if r.audio != nil && r.audio.nextDTS < next.end && !isFinal {
			break
		}
		r.cutter.closed = slices.Delete(r.cutter.closed, 0, 1)
		audioEnd := next.end
		if isFinal && len(r.cutter.closed) == 0 {
			audioEnd += maxAudioOverhang
			if next.end == next.start && len(r.listAudio(audioEnd)) > 0 { // The part that would only end the segment carries the audio.
				next.end = max(next.start, min(r.audio.nextDTS, next.start+min(r.cutter.maxPartDuration, r.cutter.maxSegmentDuration-r.bitrates.segmentDuration)))
			}
		}
		if err := r.emitPart(next, audioEnd, now); err != nil {
			return fmt.Errorf("package rendition %s: %w", r.name, err)
		}
	}
	if isFinal && r.audio != nil {
		if count := countEncodedSamples(r.takeAudio(r.audio.nextDTS)); count > 0 {
			r.source.ReportProblem(now, "the last %d audio frames of rendition %s were not published: they follow its last video segment", count, r.name)
		}
	}
	return nil
}

// countEncodedSamples counts those of samples that the encoder sent.
func countEncodedSamples(samples []sample) (count int) {
	for _, current := range samples {
		count += convertToBit(!current.isGenerated)
	}
	return count
}

func (r *rendition) emitPart(next part, audioEnd time.Duration, now time.Time) (err error) {
	if r.init == nil {
		r.source.recordRenditionLoss(r.name, r.audio, countEncodedSamples(r.takeAudio(next.start-maxAudioOverhang)), reasonNoKeyframe, now)
	}
	media := sequencer.Media{
		Run: r.run.output, Rendition: r.name, Start: next.start, Duration: next.end - next.start, TargetDuration: r.run.targetDuration,
		Part: next.index, HasMoreParts: !next.isLast, PartTarget: computePartTarget(r.run.partDuration), Extension: "m4s", IngestedAt: now,
		IsIndependent: len(next.samples) > 0 && next.samples[0].isKeyframe,
		EncoderOffset: -r.main.shift - r.main.minCompositionOffset - r.source.offset - r.run.timestampOrigin,
		Label:         fmt.Sprintf("the part at %s", (next.start - firstKeyframeTime).Round(time.Millisecond)),
	}
	if len(next.samples) > 0 {
		media.HeldDuration = now.Sub(next.samples[0].arrivedAt)
	}
	if next.index == 0 {
		r.isFiller, r.segmentHasSample = countEncodedSamples(next.samples) == 0, false
		media.TimedDateRanges, media.SwitchHoldBack = r.run.cues.listDateRanges(next.start), r.run.computeSwitchHoldBack()
		if media.IsIndependent || len(next.samples) == 0 {
			media.Discontinuity = r.updateFormats(next)
		}
	}
	if media.IsFiller = r.isFiller; media.Duration > 0 {
		r.updateAttributes(next, now)
		if media.Body, err = r.marshalPart(next, audioEnd, now); err != nil {
			return err
		}
		media.Init = r.init
	}
	if r.publishedEnd = next.end; r.bitrates.addPart(media) {
		r.source.packager.describeRun()
	}
	_ = r.source.packager.output.Append(media, now) // The sequencer reports what it refuses, and the next segment may fit.
	return nil
}

// updateFormats adopts the formats of the segment that starts with first, and reports whether that needs a discontinuity.
func (r *rendition) updateFormats(first part) (isDiscontinuity bool) {
	adoptFormat := func(current **format, owner *track, next *format) {
		if *current == next {
			return
		}
		// All renditions must have the same discontinuities, so only EXT-X-MAP announces a change that some lack.
		isShared := !slices.ContainsFunc(r.run.renditions, func(other *rendition) bool { return other.main != owner && other.audio != owner })
		isDiscontinuity = isDiscontinuity || isShared && r.fragmentCount > 0 && !next.hasSameLayout(*current)
		*current, r.init = next, nil
		r.source.packager.describeRun()
	}
	if len(first.samples) > 0 {
		adoptFormat(&r.mainFormat, r.main, first.samples[0].format)
	}
	if audio := r.listAudio(min(first.end, first.start+formatLookahead)); len(audio) > 0 {
		adoptFormat(&r.audioFormat, r.audio, audio[len(audio)-1].format)
	}
	return isDiscontinuity
}

// updateAttributes updates the multivariant playlist with what next shows.
func (r *rendition) updateAttributes(next part, now time.Time) {
	startsWithoutKeyframe := !r.segmentHasSample && len(next.samples) > 0 && !next.samples[0].isKeyframe
	if r.segmentHasSample = r.segmentHasSample || len(next.samples) > 0; startsWithoutKeyframe {
		r.source.ReportProblem(now, "a segment of rendition %s starts without a keyframe, because none arrived within the target duration of %s: "+
			"give the encoder a fixed keyframe interval", r.name, r.run.targetDuration)
	}
	isDependent := r.hasDependentSegment || r.hasOpenGOP || startsWithoutKeyframe
	if r.captions != r.main.parser.captions || r.hasDependentSegment != isDependent {
		r.captions, r.hasDependentSegment = r.main.parser.captions, isDependent
		r.source.packager.describeRun()
	}
}

func (r *rendition) marshalPart(next part, audioEnd time.Duration, now time.Time) (body []byte, err error) {
	tracks := []fragmentTrack{{r.mainFormat, next.samples, r.main.getLanguage()}}
	if audio := r.replaceForeignAudio(r.takeAudio(audioEnd), now); r.audioFormat != nil {
		tracks = append(tracks, fragmentTrack{r.audioFormat, audio, r.audio.getLanguage()})
	}
	if r.init == nil {
		if r.init, err = marshalInit(tracks); err != nil {
			return nil, err
		}
		if !r.main.isVideo() && r.source.hasVideo {
			r.init.Path = formatAudioPath(r.source.getVariantName())
		}
	}
	r.fragmentCount++
	return marshalFragment(r.fragmentCount, next.start, r.run.timestampOrigin, tracks)
}

// replaceForeignAudio returns samples with silence in place of those that init cannot describe. A new initialization
// section has to wait for a keyframe, because players drop the video between the two.
func (r *rendition) replaceForeignAudio(samples []sample, now time.Time) (kept []sample) {
	for _, next := range samples {
		if r.audioFormat.canDescribe(next.format) {
			kept, r.audioEnd = append(kept, next), next.getEnd()
			continue
		}
		r.source.recordRenditionLoss(r.name, r.audio, convertToBit(!next.isGenerated), reasonNewFormat, now)
		if (r.audioEnd - next.dts).Abs() > r.audioFormat.getFrameDuration() {
			r.audioEnd = next.dts
		}
		for r.audioEnd+r.audioFormat.getFrameDuration()/2 <= next.getEnd() {
			silence := r.audioFormat.buildSilence(r.audioEnd, now)
			kept, r.audioEnd = append(kept, silence), silence.getEnd()
		}
	}
	return kept
}
