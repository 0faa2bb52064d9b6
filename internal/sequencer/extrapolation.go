package sequencer

import (
	"math"
	"time"
)

func countSegments(interval, segmentDuration time.Duration) int64 {
	return int64(math.Round(float64(interval) / float64(max(segmentDuration, minSegmentDuration))))
}

// extrapolateMSN returns the MSN of media according to the nearest segment of history in target.
func extrapolateMSN(history []sealedSegment, media *Media, target *period, medianDuration time.Duration) (msn uint64, isFound bool) {
	var nearest *sealedSegment
	for index, candidate := range history {
		if (candidate.period == target || candidate.period.isTrailing() && target.index == 1) && (nearest == nil || (candidate.start-media.Start).Abs() < (nearest.start-media.Start).Abs()) {
			nearest = &history[index]
		}
	}
	if nearest == nil {
		return 0, false
	}
	own := locateSegment(media)
	if own.start < nearest.start {
		return uint64(max(0, int64(nearest.msn)-own.countSegmentsUntil(nearest, medianDuration))), true
	}
	return nearest.msn + uint64(nearest.countSegmentsUntil(&own, medianDuration)), true
}

// countSegmentsUntil returns the number of segments from the start of s to that of later, which a sibling may have.
// With uneven durations the times alone are ambiguous, so it first counts back through the durations that precede later.
func (s *sealedSegment) countSegmentsUntil(later *sealedSegment, medianDuration time.Duration) (count int64) {
	interval := later.start - s.start
	shortest, longest := min(s.duration, later.duration, medianDuration), max(s.duration, later.duration, medianDuration)
	for _, duration := range later.precedingDurations {
		if interval <= duration/2 {
			return count
		}
		count, interval, shortest, longest = count+1, max(0, interval-duration), min(shortest, duration), max(longest, duration)
	}
	if s.hasParts || later.hasParts {
		return count + countSegments(interval, medianDuration) // Neither segment need be complete.
	}
	// The encoder's numbers give the rest, if the mean duration that they imply lies within the known ones.
	if s.sourceNumber != nil && later.sourceNumber != nil {
		if restCount := int64(*later.sourceNumber-*s.sourceNumber) - count; restCount > 0 {
			if mean := interval / time.Duration(restCount); shortest-durationTolerance <= mean && mean <= longest+durationTolerance {
				return count + restCount
			}
		}
	}
	return count + countSegments(interval, s.duration)
}
