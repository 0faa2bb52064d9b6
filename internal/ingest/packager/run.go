package packager

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

const (
	// firstKeyframeTime is the media time at which a run starts. It keeps every DTS positive, as MP4 requires.
	firstKeyframeTime = 30 * time.Second
	// minSegmentDuration keeps the segments of any keyframe interval under 1.5 s within a target duration of 1.
	minSegmentDuration = 740 * time.Millisecond
	// boundaryTolerance is the distance within which two keyframes are simultaneous.
	boundaryTolerance = 8 * time.Millisecond
	maxBoundaryCount  = 64
)

// run holds what the renditions of a stream share.
type run struct {
	output *sequencer.Run
	// timestampOrigin is the Unix time of the run's start in whole seconds, or later if the previous run
	// has passed that. Timestamps therefore keep rising across reconnections and takeovers, which players that ignore
	// discontinuities need.
	timestampOrigin time.Duration
	// segmentDuration is that of the longest first video segment. targetDuration never falls.
	segmentDuration, targetDuration, partDuration time.Duration
	// boundaries holds the PTS at which the newest video segments start, in ascending order. It is never empty.
	boundaries []time.Duration
	// renditions includes those whose source has closed, because it may reconnect.
	renditions []*rendition
	cues       cueList
}

// newRun returns the run for sources, which are measured.
func newRun(output *sequencer.Run, sources []*Source, partDuration time.Duration, now time.Time) *run {
	created := &run{
		output: output, timestampOrigin: time.Duration(max(now.Unix(), 0)) * time.Second, partDuration: partDuration, boundaries: []time.Duration{firstKeyframeTime},
	}
	created.measureSegmentDuration(sources)
	output.JoinParts, output.SpliceParts = created.joinParts, spliceParts
	return created
}

// followRun raises the timestampOrigin of r, which is new, so that its samples follow those of previous, which has ended.
func (r *run) followRun(previous *run) {
	// Audio and reordered pictures may start before the first keyframe.
	const margin, resolution = maxAudioOverhang, 100 * time.Millisecond
	for _, ended := range previous.renditions {
		earliest := previous.timestampOrigin + max(ended.publishedEnd, ended.audioEnd) + margin - firstKeyframeTime
		r.timestampOrigin = max(r.timestampOrigin, (earliest + resolution).Truncate(resolution))
	}
}

// measureSegmentDuration adopts the segments of the video of sources, which are measured. Audio alone gets 1 s.
func (r *run) measureSegmentDuration(sources []*Source) {
	var longest time.Duration
	for _, source := range sources {
		for _, current := range source.listMeasuredTracks() {
			if current.isVideo() {
				longest = max(longest, current.measureProbe().segmentDuration)
			}
		}
	}
	r.segmentDuration = cmp.Or(longest, time.Second)
	r.targetDuration = max(r.targetDuration, r.segmentDuration.Round(time.Second))
}

// getMaxSegmentDuration returns the longest duration that rounds to the target duration.
func (r *run) getMaxSegmentDuration() time.Duration { return r.targetDuration + 499*time.Millisecond }

func (r *run) listVariants() []*rendition {
	return slices.DeleteFunc(slices.Clone(r.renditions), func(candidate *rendition) bool { return !candidate.main.isVideo() })
}

// computeSwitchHoldBack returns the hold-back for a switch at the last part before a keyframe, or 0 without a second variant.
func (r *run) computeSwitchHoldBack() (holdBack time.Duration) {
	variants := r.listVariants()
	if len(variants) < 2 {
		return 0
	}
	for _, variant := range variants {
		interval := variant.measured.keyframeInterval
		isIntraOnly, startsPart := interval < variant.measured.frameDuration*3/2, (interval-interval.Round(r.partDuration)).Abs() <= boundaryTolerance
		if !isIntraOnly && !startsPart {
			interval = variant.measured.segmentDuration // Players only know of the keyframes that start a part.
		}
		holdBack = max(holdBack, playlist.ComputeSwitchHoldBack((interval - boundaryTolerance).Truncate(r.partDuration)))
	}
	return holdBack
}

// chooseOffset returns the Source.offset of joining, which is measured. reference is an active source or nil.
func (r *run) chooseOffset(joining, reference *Source) time.Duration {
	lead := joining.listMeasuredTracks()[0]
	if reference == nil {
		return firstKeyframeTime - lead.probe[0].pts
	}
	// Frames that arrive together were captured together, unless the timestamps show that the connections share a clock.
	offset, skew := reference.offset+joining.measureClockSkew(reference), joining.measureNewestSkew(reference).Abs()
	// If a shared clock had stepped forward instead of the connection pausing, skew would be that whole step.
	hasOnlyPaused := joining.hasJumpedForward && joining.offset == reference.offset && skew < maxForwardStep-lead.frameDuration
	if joining.sharesClock(reference) || hasOnlyPaused {
		offset = reference.offset
	}
	if !lead.isVideo() {
		return offset
	}
	if len(r.listVariants()) == 0 {
		r.boundaries = []time.Duration{lead.probe[0].pts + offset}
		return offset
	}
	// The least shift that puts one of the keyframes on a boundary aligns the segments.
	var shifts []time.Duration
	for _, probed := range lead.probe[:lead.search.endIndex] {
		if start := probed.pts + offset; probed.isKeyframe {
			nearest := slices.MinFunc(r.boundaries, func(a, b time.Duration) int { return cmp.Compare((a - start).Abs(), (b - start).Abs()) })
			shifts = append(shifts, nearest+(start-nearest).Round(r.segmentDuration)-start)
		}
	}
	return offset + slices.MinFunc(shifts, func(a, b time.Duration) int { return cmp.Compare(a.Abs(), b.Abs()) })
}

// claimBoundary reports whether a variant whose segment started at the PTS previous starts the next at the keyframe
// with PTS keyframe. The first variant to arrive sets a boundary, and the others follow at their next keyframe.
// With isRequired, the keyframe starts a segment in any case.
func (r *run) claimBoundary(previous, keyframe time.Duration, isRequired bool) (isBoundary, isAligned bool) {
	index, _ := slices.BinarySearch(r.boundaries, previous+boundaryTolerance)
	isBehind := index < len(r.boundaries)
	isAligned = !isBehind || keyframe <= r.boundaries[index]+boundaryTolerance
	isBoundary = isBehind && keyframe >= min(r.boundaries[index], previous+r.segmentDuration)-boundaryTolerance
	if distance := keyframe - r.boundaries[len(r.boundaries)-1]; distance >= minSegmentDuration || isRequired && distance > boundaryTolerance {
		r.boundaries, isBoundary = appendBounded(r.boundaries, keyframe, maxBoundaryCount), true
	}
	return isBoundary || isRequired, isAligned
}

// findNextBoundary returns the boundary after the PTS previous, or where it was due if every variant lacks that keyframe.
func (r *run) findNextBoundary(previous time.Duration) time.Duration {
	due := previous + r.segmentDuration
	if index, _ := slices.BinarySearch(r.boundaries, previous+boundaryTolerance); index < len(r.boundaries) && r.boundaries[index]-due < minSegmentDuration {
		return r.boundaries[index]
	}
	return due
}

// addRenditions adds renditions of one source, which continue the earlier ones with their names. If isComplete, the
// other renditions of that source's address are withdrawn.
func (r *run) addRenditions(added []*rendition, isComplete bool) error {
	renditions := slices.Clone(r.renditions)
	for _, current := range added {
		if err := segment.ValidateName(current.name); err != nil {
			return fmt.Errorf("rendition: %w", err)
		}
		index := slices.IndexFunc(renditions, func(other *rendition) bool { return other.name == current.name })
		if index < 0 {
			renditions = append(renditions, current)
			continue
		}
		previous := renditions[index]
		if slices.Contains(previous.source.renditions, previous) {
			return fmt.Errorf("%s is already publishing rendition %s", previous.source.description, current.name)
		}
		current.publishedEnd, current.publishedBoundary, renditions[index] = previous.publishedEnd, previous.publishedBoundary, current
	}
	renditions = slices.DeleteFunc(renditions, func(other *rendition) bool {
		return isComplete && other.source.label == added[0].source.label && !slices.Contains(added, other)
	})
	if len(renditions) > MaxTrackCount {
		return fmt.Errorf("the stream would have %d renditions, which exceeds the limit of %d", len(renditions), MaxTrackCount)
	}
	r.renditions = renditions
	return nil
}
