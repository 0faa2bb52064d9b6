package player

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestGStreamerGetsNoGapOfAnAudioGroup(t *testing.T) {
	const windowSize, firstGapMSN = 10, 20
	declaration := &segment.Multivariant{Entries: []segment.MultivariantEntry{
		{Tag: "EXT-X-MEDIA", Attributes: `TYPE=AUDIO,GROUP-ID="a",NAME="a"`, Rendition: "audio"},
		{Tag: "EXT-X-MEDIA", Attributes: `TYPE=SUBTITLES,GROUP-ID="s",NAME="s"`, Rendition: "subtitles"},
	}}
	for _, rendition := range []string{"audio", "subtitles"} {
		for _, gapCount := range []int{1, 4, 2 * windowSize} {
			segments := make([]*segment.Segment, 60)
			for msn := range segments {
				segments[msn] = &segment.Segment{Record: segment.Record{MSN: uint64(msn), Kind: segment.KindMedia, Duration: time.Second, Rendition: rendition, Multivariant: declaration}}
				if firstGapMSN <= msn && msn < firstGapMSN+gapCount {
					segments[msn].Kind = segment.KindGap
				}
			}
			for endIndex := windowSize; endIndex <= len(segments); endIndex++ {
				expectedStart, expectedEnd := endIndex-windowSize, endIndex
				if rendition == "audio" && endIndex >= firstGapMSN+gapCount+MinGStreamerSegmentCount {
					expectedStart = max(expectedStart, firstGapMSN+gapCount)
				} else if rendition == "audio" { // A playlist needs one entry, even if that is a gap.
					expectedEnd = max(min(endIndex, firstGapMSN), expectedStart+1)
				}
				if listed := AvoidTimestampJumps(segments[endIndex-windowSize:endIndex], false); !slices.Equal(listed, segments[expectedStart:expectedEnd]) {
					t.Fatalf("%s with %d gaps: expected MSNs %d to %d, got %d to %d", rendition, gapCount, expectedStart, expectedEnd-1, listed[0].MSN, listed[len(listed)-1].MSN)
				}
			}
		}
	}
}

func TestGStreamerGetsNoGapAfterAnAudioOutageOfAWholePlaylist(t *testing.T) {
	declaration := &segment.Multivariant{Entries: []segment.MultivariantEntry{{Tag: "EXT-X-MEDIA", Attributes: `TYPE=AUDIO,GROUP-ID="a",NAME="a"`, Rendition: "audio"}}}
	var segments []*segment.Segment
	for msn := range uint64(10) {
		segments = append(segments, &segment.Segment{Record: segment.Record{MSN: msn, Kind: segment.KindGap, Duration: time.Second, Rendition: "audio", Multivariant: declaration}})
	}
	var violation error
	if slices.ContainsFunc(AvoidTimestampJumps(segments, false), ladder.IsGap) {
		violation = errors.New("the playlist lists a gap, at which the player stops")
	}
	testutil.ExpectFailure(t, "N324", violation)
}
