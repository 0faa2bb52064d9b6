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
	// firstKeyframeTime is the media time at which a run starts. It keeps every DTS positive, as MP4 requires.
	firstKeyframeTime = 30 * time.Second
	// minSegmentDuration keeps the segments of any keyframe interval under 1.5 s within a target duration of 1.
	minSegmentDuration = 740 * time.Millisecond
	// boundaryTolerance is the distance within which two keyframes are simultaneous.
	boundaryTolerance = 8 * time.Millisecond
	maxBoundaryCount  = 64
	// maxArrivalSkew is how much later one connection of an encoder may deliver a timestamp than another.
	maxArrivalSkew = time.Second
)

// run holds what the renditions of a stream share.
type run struct {
	output *sequencer.Run
	// timestampOrigin is the Unix time of the run's start in whole seconds. Timestamps therefore keep rising across
	// reconnections and takeovers, which players that ignore discontinuities need.
	timestampOrigin time.Duration
	// segmentDuration is that of the longest first segment.
	segmentDuration, partTarget time.Duration
	// boundaries holds the PTS at which the newest video segments start, in ascending order. It is never empty.
	boundaries []time.Duration
	// renditions includes those whose source has closed, because it may reconnect.
	renditions []*rendition
}

// newRun returns the run for sources, which are measured. The first has video if any has.
func newRun(output *sequencer.Run, sources []*Source, partDuration time.Duration, now time.Time) *run {
	created := &run{output: output, timestampOrigin: time.Duration(max(now.Unix(), 0)) * time.Second, boundaries: []time.Duration{firstKeyframeTime}}
	output.JoinParts = created.joinParts
	hasVideo := sources[0].tracks[0].isVideo()
	for _, source := range sources {
		for _, current := range source.tracks {
			if current.isVideo() == hasVideo {
				measured := current.measureProbe()
				created.segmentDuration = max(created.segmentDuration, measured.segmentDuration)
				created.partTarget = max(created.partTarget, computePartTarget(partDuration, measured.frameDuration))
			}
		}
	}
	if !hasVideo {
		created.segmentDuration = time.Second
	}
	return created
}

// computePartTarget rounds partDuration to whole frames, with a margin for RTMP's rounding of timestamps to milliseconds.
func computePartTarget(partDuration, frameDuration time.Duration) time.Duration {
	return max(partDuration.Round(frameDuration), frameDuration).Round(time.Millisecond) + 2*time.Millisecond
}

func (r *run) getTargetDuration() time.Duration { return r.segmentDuration.Round(time.Second) }

// chooseOffset returns the Source.offset of joining, which is measured. reference is an active source or nil.
func (r *run) chooseOffset(joining, reference *Source) time.Duration {
	first := joining.tracks[0].probe[0]
	if reference == nil {
		return firstKeyframeTime - first.pts
	}
	// Frames that arrive together were captured together, unless the timestamps show that the connections share a clock.
	offset := reference.newestDTS + reference.offset + joining.newestAt.Sub(reference.newestAt) - joining.newestDTS
	if (offset - reference.offset).Abs() <= maxArrivalSkew {
		offset = reference.offset
	}
	if !joining.tracks[0].isVideo() {
		return offset
	}
	// The least shift that puts one of the keyframes on a boundary aligns the segments.
	var shifts []time.Duration
	for _, probed := range joining.tracks[0].probe[:joining.tracks[0].segmentSampleCount] {
		if start := probed.pts + offset; probed.isKeyframe {
			nearest := slices.MinFunc(r.boundaries, func(a, b time.Duration) int { return cmp.Compare((a - start).Abs(), (b - start).Abs()) })
			shifts = append(shifts, nearest+(start-nearest).Round(r.segmentDuration)-start)
		}
	}
	return offset + slices.MinFunc(shifts, func(a, b time.Duration) int { return cmp.Compare(a.Abs(), b.Abs()) })
}

// claimBoundary reports whether a variant whose segment started at the PTS previous starts the next at the keyframe
// with PTS keyframe. The first variant to arrive sets a boundary, and the others follow at their next keyframe.
func (r *run) claimBoundary(previous, keyframe time.Duration) (isBoundary, isAligned bool) {
	index, _ := slices.BinarySearch(r.boundaries, previous+boundaryTolerance)
	isBehind := index < len(r.boundaries)
	isAligned = !isBehind || keyframe <= r.boundaries[index]+boundaryTolerance
	isBoundary = isBehind && keyframe >= min(r.boundaries[index], previous+r.segmentDuration)-boundaryTolerance
	if keyframe-r.boundaries[len(r.boundaries)-1] >= minSegmentDuration {
		r.boundaries = append(r.boundaries[max(0, len(r.boundaries)+1-maxBoundaryCount):], keyframe)
		isBoundary = true
	}
	return isBoundary, isAligned
}

// findNextBoundary returns the boundary after the PTS previous, or where it was due if every variant lacks that keyframe.
func (r *run) findNextBoundary(previous time.Duration) time.Duration {
	due := previous + r.segmentDuration
	if index, _ := slices.BinarySearch(r.boundaries, previous+boundaryTolerance); index < len(r.boundaries) && r.boundaries[index]-due < minSegmentDuration {
		return r.boundaries[index]
	}
	return due
}

// addRenditions returns the renditions of source, which is measured.
func (r *run) addRenditions(source *Source) ([]*rendition, error) {
	var added []*rendition
	multiplexed := source.findMultiplexedTrack()
	for _, main := range source.tracks {
		if main != multiplexed {
			added = append(added, newRendition(source.getRenditionName(main), source, r, main, multiplexed))
		}
	}

	renditions := slices.Clone(r.renditions)
	for _, current := range added {
		if err := segment.ValidateName(current.name); err != nil {
			return nil, fmt.Errorf("rendition: %w", err)
		}
		index := slices.IndexFunc(renditions, func(other *rendition) bool { return other.name == current.name })
		if index < 0 {
			renditions = append(renditions, current)
			continue
		}
		previous := renditions[index]
		if slices.Contains(previous.source.renditions, previous) {
			return nil, fmt.Errorf("%s is already publishing rendition %s", previous.source.description, current.name)
		}
		current.publishedEnd, current.publishedBoundary, renditions[index] = previous.publishedEnd, previous.publishedBoundary, current
	}
	if len(renditions) > MaxTrackCount {
		return nil, fmt.Errorf("the stream would have %d renditions, which exceeds the limit of %d", len(renditions), MaxTrackCount)
	}
	r.renditions = renditions
	return added, nil
}
