package workload

import (
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// segment is a range of one run's media: a whole segment or a part.
type segment struct {
	// summed counts from the start of the run, and captured is on the recorder's clock.
	summed, captured history.Interval
}

func (s segment) getDuration() time.Duration { return s.summed.End - s.summed.Start }

// joinParts returns the segment that consists of parts. Its date is that of the first.
func joinParts(parts []segment) segment {
	whole := parts[0]
	whole.summed.End = parts[len(parts)-1].summed.End
	whole.captured.End = whole.captured.Start + whole.getDuration()
	return whole
}

// batch is the segments of one rendition that are uploaded with one playlist.
type batch struct {
	dueAt time.Duration
	// listed holds the run's segments so far. Those from firstNewIndex on are to be uploaded.
	listed        []segment
	firstNewIndex int
	// isLast is true if the run ends with this batch.
	isLast bool
}

// timeline decides when one run of an encoder completes each segment.
type timeline struct {
	now   time.Duration
	state EncoderState
	// captureOffset converts summed durations to capture times. A pause raises it.
	captureOffset time.Duration
	// encodedDuration is the media that is complete at now.
	encodedDuration time.Duration
	segments        map[string][]segment
}

// newTimeline returns a run whose first video segment is complete at the tick now.
func newTimeline(now time.Duration) *timeline {
	return &timeline{captureOffset: now - history.TickDuration, segments: map[string][]segment{}}
}

// getSpeed returns the ratio of encoded media to real time.
func (t *timeline) getSpeed() float64 {
	if t.state == EncoderSlow {
		return 1 / slowEncoderFactor
	}
	return 1
}

// getNextEncodedDuration returns the media that will be complete at the next tick.
func (t *timeline) getNextEncodedDuration() time.Duration {
	return t.encodedDuration + time.Duration(float64(history.TickDuration)*t.getSpeed())
}

// advanceTo moves to the tick now, from which the encoder is in state.
func (t *timeline) advanceTo(now time.Duration, state EncoderState) {
	switch state {
	case EncoderPaused:
		t.captureOffset += history.TickDuration
	case EncoderSlow:
		t.encodedDuration = t.getNextEncodedDuration()
	default:
		t.encodedDuration = now - t.captureOffset
	}
	t.now, t.state = now, state
}

// cutBatches returns the batches of r that are due before the next tick. If the run
// ends, its last segment is shortened to end with the video. Each segment is cut into partCount pieces.
func (t *timeline) cutBatches(r rendition, partCount int) []batch {
	var batches []batch
	for {
		index := len(t.segments[r.name])
		start, end := time.Duration(index)*r.segmentDuration/time.Duration(partCount), time.Duration(index+1)*r.segmentDuration/time.Duration(partCount)
		if t.state.endsRun() {
			end = min(end, t.encodedDuration)
		}
		if end <= start || end >= t.getNextEncodedDuration() {
			return batches
		}
		t.segments[r.name] = append(t.segments[r.name], segment{
			summed: history.Interval{Start: start, End: end}, captured: history.Interval{Start: start + t.captureOffset, End: end + t.captureOffset},
		})
		if isLast := t.state.endsRun() && end == t.encodedDuration; isLast || (index+1)%r.batchLength == 0 {
			dueAt := t.now + time.Duration(float64(end-t.encodedDuration)/t.getSpeed())
			batches = append(batches, batch{dueAt: dueAt, listed: t.segments[r.name], firstNewIndex: index - index%r.batchLength, isLast: isLast})
		}
	}
}
