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

// cutter divides the samples of one track into parts. Its caller decides where segments start.
type cutter struct {
	partTarget, frameDuration time.Duration
	// maxSegmentDuration ends a segment without a keyframe. A longer one would be invalid, and would stall the viewers of whole segments.
	maxSegmentDuration time.Duration
	// open receives the samples. closed holds the parts that the caller has not taken.
	open   part
	closed []part
	// segmentStart is the DTS at which the newest segment starts, and segmentBytes its size with sampleOverhead.
	segmentStart time.Duration
	segmentBytes int
	// previousDurations belong to the two segments before the newest.
	previousDurations [2]time.Duration
}

// addSample appends next, which starts a segment if isBoundary.
func (c *cutter) addSample(next sample, isBoundary bool) {
	hole, endsOpenSegment := next.dts-c.open.start, isBoundary && c.open.index > 0
	needsFiller := hole >= c.partTarget || endsOpenSegment && hole > boundaryTolerance
	if len(c.open.samples) > 0 {
		c.extendLastSample(next.dts)
		if isBoundary || c.isFullAt(next.dts) {
			c.closePart(next.dts, isBoundary)
		}
	} else if c.open.start > 0 && needsFiller {
		c.closePart(next.dts, isBoundary) // The frames after a closed part were lost.
	} else if isBoundary {
		c.finishSegment()
	}
	if c.open.start == 0 {
		c.open.start = next.dts
		c.startSegment()
	}
	c.open.samples = append(c.open.samples, next)
	c.segmentBytes += len(next.payload) + sampleOverhead
}

// extendLastSample makes the last sample of the open part, if there is one, last until end.
func (c *cutter) extendLastSample(end time.Duration) {
	if count := len(c.open.samples); count > 0 {
		c.open.samples[count-1].duration = end - c.open.samples[count-1].dts
	}
}

// isFullAt reports whether a frame that starts at dts would not fit in the open part.
func (c *cutter) isFullAt(dts time.Duration) bool { return dts+c.frameDuration > c.getLatestPartEnd() }

func (c *cutter) getLatestPartEnd() time.Duration {
	return min(c.open.start+c.partTarget, c.segmentStart+c.maxSegmentDuration)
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
// sample ends, and segmentEnd where the segment is expected to.
func (c *cutter) closePartEarly(end, segmentEnd time.Duration) {
	isLast := (end - segmentEnd).Abs() <= boundaryTolerance
	if end-c.open.start <= c.partTarget && (isLast || end < segmentEnd && c.isFullAt(end)) {
		c.closePart(end, isLast)
	}
}

// closeSegmentAt ends the open segment at end, unless it starts there or has a later sample or part.
func (c *cutter) closeSegmentAt(end time.Duration) {
	switch count := len(c.open.samples); {
	case end <= c.segmentStart+boundaryTolerance, count > 0 && end <= c.open.samples[count-1].dts:
	case count == 0 && (end-c.open.start).Abs() <= boundaryTolerance:
		c.finishSegment()
	case end > c.open.start:
		c.closePart(end, true)
	}
}

// closePart ends the open part at end. Dropped frames make it too long, and it is then divided, between samples if possible.
func (c *cutter) closePart(end time.Duration, isLast bool) {
	for c.open.start < end {
		closed, count := c.open, len(c.open.samples)
		if closed.end = min(end, c.getLatestPartEnd()); closed.end < end {
			if index := slices.IndexFunc(closed.samples, func(candidate sample) bool { return candidate.dts > closed.end }); index >= 0 {
				count = index
			}
			if count > 0 && closed.samples[count-1].dts > closed.start {
				count--
				closed.end = closed.samples[count].dts
			}
		}
		c.open = part{index: closed.index + 1, start: closed.end, samples: closed.samples[count:]}
		closed.samples = closed.samples[:count:count]
		if closed.isLast = isLast && closed.end == end || closed.end+c.frameDuration > c.segmentStart+c.maxSegmentDuration; closed.isLast {
			c.startSegment()
		}
		c.closed = append(c.closed, closed)
	}
	c.open.samples = nil
}

// finishSegment ends the open segment after its last sample. If that is in a closed part, an empty part marks the end.
func (c *cutter) finishSegment() {
	if count := len(c.open.samples); count > 0 {
		last := &c.open.samples[count-1]
		if last.duration == 0 || last.duration > c.partTarget {
			last.duration = c.frameDuration
		}
		c.closePart(last.getEnd(), true)
	} else if c.open.index > 0 {
		c.closed = append(c.closed, part{index: c.open.index, isLast: true, start: c.open.start, end: c.open.start})
		c.startSegment()
	}
}
