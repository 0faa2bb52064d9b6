package packager

import (
	"slices"
	"time"
)

// part is an interval of decoding time, with the samples of a rendition's main track that start in it.
type part struct {
	index      int
	isLast     bool
	start, end time.Duration
	samples    []sample
}

// computePartTarget returns the PART-TARGET for partDuration. It does not depend on the frame rate, so it is equal for
// all connections and publishers of a stream. The margin admits 5 frames at 23.976 a second in a part of 200 ms.
func computePartTarget(partDuration time.Duration) time.Duration {
	return (partDuration + partDuration/20).Round(time.Millisecond)
}

// roundingMargin covers RTMP's rounding of two timestamps to milliseconds.
const roundingMargin = 2 * time.Millisecond

// cutter divides the samples of one track into parts. Its caller decides where segments start.
//
// Unless a part ends its segment or is independent, it lasts 85 to 100% of the part target (HLS section 4.4.4.9). It
// ends between two samples if any start in that range, and otherwise after partDuration, within a sample.
type cutter struct {
	partDuration, maxPartDuration, minPartDuration time.Duration
	// isAudio exempts every part with a sample from minPartDuration, because all audio is independent.
	isAudio bool
	// frameDuration predicts the distance to the next sample.
	frameDuration time.Duration
	// maxSegmentDuration ends a segment without a keyframe. A longer one would be invalid, and would stall the viewers of whole segments.
	maxSegmentDuration time.Duration
	// open receives the samples, and its start is 0 before the first. closed holds the parts that the caller has not taken.
	open   part
	closed []part
	// segmentStart is the DTS at which the newest segment starts, and segmentBytes its size with sampleOverhead.
	segmentStart time.Duration
	segmentBytes int
	// previousDurations belong to the two segments before the newest.
	previousDurations [2]time.Duration
}

func newCutter(partDuration, frameDuration time.Duration, isAudio bool) cutter {
	partTarget := computePartTarget(partDuration)
	created := cutter{partDuration: partDuration, maxPartDuration: partTarget, minPartDuration: partTarget * 85 / 100, isAudio: isAudio, frameDuration: frameDuration}
	if isAudio {
		created.maxPartDuration = partDuration + roundingMargin // Audio then has as many parts in a segment as video.
	}
	return created
}

// addSample appends next, which starts a segment if isBoundary.
func (c *cutter) addSample(next sample, isBoundary bool) {
	if c.open.start == 0 {
		c.open.start = next.dts
		c.startSegment()
	}
	if count := len(c.open.samples); count > 0 {
		c.open.samples[count-1].duration = next.dts - c.open.samples[count-1].dts
	}
	c.advanceTo(next.dts)
	if isBoundary && (len(c.open.samples) > 0 || c.open.index > 0) {
		c.closeSegmentAt(next.dts)
	} else if c.isFullAt(next.dts) {
		c.closePart(next.dts, false)
	}
	c.open.samples = append(c.open.samples, next)
	c.segmentBytes += len(next.payload) + sampleOverhead
}

// extendLastSample makes the last sample of the open part, if there is one, last at least until end.
func (c *cutter) extendLastSample(end time.Duration) {
	if count := len(c.open.samples); count > 0 {
		last := &c.open.samples[count-1]
		last.duration = max(last.duration, end-last.dts)
	}
}

func (c *cutter) getSegmentLimit() time.Duration { return c.segmentStart + c.maxSegmentDuration }

func (c *cutter) getLatestPartEnd() time.Duration {
	return min(c.open.start+c.maxPartDuration, c.getSegmentLimit())
}

// mayEndAt reports whether the open part is long enough if it ends at end.
func (c *cutter) mayEndAt(end time.Duration) bool {
	isIndependent := c.isAudio && len(c.open.samples) > 0 && c.open.samples[0].dts < end
	return end-c.open.start >= c.minPartDuration || isIndependent || end > c.open.start && c.endsSegmentAt(end)
}

// endsSegmentAt reports whether no frame fits in the segment after end.
func (c *cutter) endsSegmentAt(end time.Duration) bool {
	return end+min(c.frameDuration, c.minPartDuration) > c.getSegmentLimit()
}

// isFullAt reports whether the open part should end before a sample that starts at dts.
func (c *cutter) isFullAt(dts time.Duration) bool {
	return c.mayEndAt(dts) && (dts-c.open.start >= c.partDuration-roundingMargin || dts+c.frameDuration > c.getLatestPartEnd())
}

// advanceTo closes the parts that cannot reach end, before which no further sample starts.
func (c *cutter) advanceTo(end time.Duration) {
	for end > c.getLatestPartEnd() {
		c.extendLastSample(end)
		cut := min(c.open.start+c.partDuration, c.getSegmentLimit())
		if count := len(c.open.samples); count > 0 {
			if last := c.open.samples[count-1].dts; last > cut || c.mayEndAt(last) {
				cut = last
			}
		}
		c.closePart(cut, false)
	}
}

// closePart ends the open part at end, which is not after getLatestPartEnd.
func (c *cutter) closePart(end time.Duration, isLast bool) {
	closed, count := c.open, len(c.open.samples)
	if index := slices.IndexFunc(closed.samples, func(candidate sample) bool { return candidate.dts >= end }); index >= 0 {
		count = index
	}
	c.open = part{index: closed.index + 1, start: end, samples: slices.Clone(closed.samples[count:])}
	closed.end, closed.samples, closed.isLast = end, closed.samples[:count], isLast || c.endsSegmentAt(end)
	if c.closed = append(c.closed, closed); closed.isLast {
		c.startSegment()
	}
}

// startSegment makes the open part the first of a segment.
func (c *cutter) startSegment() {
	c.previousDurations = [2]time.Duration{c.previousDurations[1], c.open.start - c.segmentStart}
	c.open.index, c.segmentStart, c.segmentBytes = 0, c.open.start, 0
}

// predictSegmentEnd returns the DTS of the next keyframe, if the previous two segments were equally long.
func (c *cutter) predictSegmentEnd() (end time.Duration, isPredictable bool) {
	return c.segmentStart + c.previousDurations[1], (c.previousDurations[0] - c.previousDurations[1]).Abs() <= boundaryTolerance
}

// closePartEarly closes the open part, if it is complete, without waiting for the next sample. end is where its last
// sample ends, and segmentEnd where the segment is expected to. The last part of a video segment waits, because only
// the next frame shows whether the keyframe is on time.
func (c *cutter) closePartEarly(end, segmentEnd time.Duration) {
	isLast := (end - segmentEnd).Abs() <= boundaryTolerance
	if end <= c.getLatestPartEnd() && (isLast && c.isAudio || !isLast && end < segmentEnd && c.isFullAt(end)) {
		c.closePart(end, isLast)
	}
}

// closeSegmentAt ends the open segment at end, unless it has a later sample or part. If its last sample is in a closed
// part, an empty part marks the end.
func (c *cutter) closeSegmentAt(end time.Duration) {
	if count := len(c.open.samples); count > 0 && end <= c.open.samples[count-1].dts {
		return
	}
	c.extendLastSample(end)
	c.advanceTo(end)
	switch distance := end - c.open.start; {
	case len(c.open.samples) > 0 || distance > boundaryTolerance:
		c.closePart(end, true)
	case c.open.index > 0 && distance >= -boundaryTolerance:
		c.closePart(c.open.start, true)
	}
}

// getEnd returns where the last sample ends, or the last closed part if that is later.
func (c *cutter) getEnd() time.Duration {
	count := len(c.open.samples)
	if count == 0 {
		return c.open.start
	}
	last := &c.open.samples[count-1]
	if last.duration == 0 || last.duration > maxForwardStep {
		return last.dts + c.frameDuration
	}
	return last.getEnd()
}

// finishSegment ends the open segment, and its last sample, at end. That is not before getEnd.
func (c *cutter) finishSegment(end time.Duration) {
	if count := len(c.open.samples); count > 0 {
		c.open.samples[count-1].duration = 0
	}
	c.closeSegmentAt(end)
}
