package player

import (
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// buildRestartedSegments returns 40 fMP4 segments of 1 s. Number 20 follows a discontinuity and a pause, and has the decoding time restartTime.
func buildRestartedSegments(t *testing.T, restartTime, pause time.Duration) (segments []*segment.Segment) {
	var section seekablebuffer.Buffer
	testutil.Must(t, (&fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: 1, TimeScale: 1000, Codec: &codecs.Opus{ChannelCount: 2}}}}).Marshal(&section))
	for msn := range uint64(40) {
		record := segment.Record{MSN: msn, Kind: segment.KindMedia, Duration: time.Second, Discontinuity: msn == 20, Init: &segment.Resource{Data: section.Bytes()}}
		decodingTime := time.Duration(msn) * time.Second
		if record.IngestedAt = time.Unix(int64(msn), 0); msn >= 20 {
			record.DiscontinuitySequence, record.IngestedAt, decodingTime = 1, record.IngestedAt.Add(pause), decodingTime-20*time.Second+restartTime
		}
		var body seekablebuffer.Buffer
		track := &fmp4.PartTrack{ID: 1, BaseTime: uint64(decodingTime.Milliseconds()), Samples: []*fmp4.Sample{{Duration: 1000, Payload: []byte{1}}}}
		testutil.Must(t, (&fmp4.Part{Tracks: []*fmp4.PartTrack{track}}).Marshal(&body))
		segments = append(segments, &segment.Segment{Record: record, Body: body.Bytes()})
	}
	return segments
}

func TestGStreamerSkipsOneSegmentOnlyAtAJumpOfTimestamps(t *testing.T) {
	for _, test := range []struct {
		restartTime, pause time.Duration
		isJump             bool
	}{{0, 0, true}, {time.Hour, 0, true}, {18 * time.Second, 0, false}, {50 * time.Second, 30 * time.Second, true}} {
		segments := buildRestartedSegments(t, test.restartTime, test.pause)
		var firstMSN, lastMSN uint64
		for endIndex := 10; endIndex <= len(segments); endIndex++ {
			listed := AvoidTimestampJumps(segments[endIndex-10:endIndex], false)
			expectedFirst, expectedLast := uint64(endIndex-10), uint64(endIndex-1)
			if test.isJump && 20 <= expectedLast && expectedLast < 23 {
				expectedLast = 19
			} else if expectedFirst == 20 || test.isJump && expectedLast >= 23 {
				expectedFirst = max(expectedFirst, 21)
			}
			if expectedFirst < firstMSN || expectedLast < lastMSN {
				t.Fatalf("%+v: the playlist moves back from MSNs %d to %d", test, firstMSN, lastMSN)
			}
			if firstMSN, lastMSN = listed[0].MSN, listed[len(listed)-1].MSN; firstMSN != expectedFirst || lastMSN != expectedLast {
				t.Fatalf("%+v: expected MSNs %d to %d, got %d to %d", test, expectedFirst, expectedLast, firstMSN, lastMSN)
			}
		}
	}
}

func TestTimeThatGapsCoverIsNoJumpOfTimestamps(t *testing.T) {
	segments := buildRestartedSegments(t, 20*time.Second, 0)
	for _, absent := range segments[8:20] {
		absent.Kind = segment.KindGap
	}
	if indexes := listJumpIndexes(segments); len(indexes) > 0 {
		t.Errorf("expected no jump after 12 s of gaps with continuous timestamps, got the indexes %v", indexes)
	}
}
