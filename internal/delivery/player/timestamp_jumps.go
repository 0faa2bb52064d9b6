package player

import (
	"bytes"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/segment"
)

// MinGStreamerSegmentCount is the number of segments with which GStreamer 1.22 must start, or it freezes.
const MinGStreamerSegmentCount = 3

// GStreamer applies the timestamps of an fMP4 discontinuity only when it starts or loses its position, and otherwise freezes for as
// long as they jumped. It loses its position if its playlist skips a segment. See journal/bugs/players/k23-native-players-at-discontinuities.md.

// minJumpDurationCount is the size of a jump, in segment durations, from which the freeze is longer than the wait for the next playlist.
const minJumpDurationCount = MinGStreamerSegmentCount + 4

// AvoidTimestampJumps returns the segments that GStreamer gets of a window. They end before a jump until enough follow it, and then
// begin with the second after it. An audio gap, at which the player aborts, is omitted in the same way. Neither end moves back as the window advances.
func AvoidTimestampJumps(segments []*segment.Segment, hasEnded bool) []*segment.Segment {
	jumpIndexes := append(listJumpIndexes(segments), len(segments))
	startIndex, endIndex := 0, max(jumpIndexes[0], 1)
	if first := segments[0]; first.Discontinuity && first.Init != nil && endIndex > MinGStreamerSegmentCount {
		startIndex = 1 // It was omitted if it followed a jump, which no longer shows.
	}
	for index, jumpIndex := range jumpIndexes[:len(jumpIndexes)-1] {
		if nextIndex := jumpIndexes[index+1]; nextIndex-jumpIndex > MinGStreamerSegmentCount {
			startIndex, endIndex = jumpIndex+1, nextIndex
		}
	}
	if hasEnded {
		endIndex = len(segments)
	}
	return segments[startIndex:endIndex]
}

// listJumpIndexes returns the indexes of the segments whose timestamps do not follow their predecessor's. A jump by the
// duration of an outage counts too, because the player's clock stops while it rebuffers. The time of gaps does not.
// The result also includes the index of each audio gap.
func listJumpIndexes(segments []*segment.Segment) (indexes []int) {
	var previous *segment.Segment
	var gapDuration time.Duration // since previous
	for index, current := range segments {
		if ladder.IsAudioGap(current) {
			indexes = append(indexes, index)
		}
		if current.Kind != segment.KindMedia {
			gapDuration += current.Duration
			continue
		}
		if previous != nil && previous.DiscontinuitySequence != current.DiscontinuitySequence {
			before, hasBefore := readDecodingTime(previous)
			after, hasAfter := readDecodingTime(current)
			limit := minJumpDurationCount * max(previous.Duration, current.Duration, time.Second)
			if hasBefore && hasAfter && (after-before < -limit || after-before > limit+gapDuration) {
				indexes = append(indexes, index)
			}
		}
		previous, gapDuration = current, 0
	}
	return indexes
}

// readDecodingTime returns the time of the first sample of listed, and false unless it is readable fMP4.
func readDecodingTime(listed *segment.Segment) (time.Duration, bool) {
	var section fmp4.Init
	var fragments fmp4.Parts
	if listed.Init == nil || section.Unmarshal(bytes.NewReader(listed.Init.Data)) != nil || fragments.Unmarshal(listed.Body) != nil ||
		len(fragments) == 0 || len(fragments[0].Tracks) == 0 {
		return 0, false
	}
	first := fragments[0].Tracks[0]
	for _, described := range section.Tracks {
		if described.ID == first.ID && described.TimeScale > 0 {
			return time.Duration(float64(first.BaseTime) / float64(described.TimeScale) * float64(time.Second)), true
		}
	}
	return 0, false
}
