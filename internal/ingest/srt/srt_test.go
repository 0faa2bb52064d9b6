package srt

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/testutil"
)

func receiveStream(stream []byte, payloadSize int) (*packagertest.Sink, error) {
	sink := packagertest.NewSink()
	defer sink.Close()
	reader := newDemuxer(sink)
	for payload := range slices.Chunk(stream, payloadSize) {
		if err := reader.write(payload); err != nil {
			return sink, err
		}
	}
	return sink, reader.flush()
}

func TestPayloadSizeAndDuplicatePacketsDoNotChangeTheFrames(t *testing.T) {
	stream := packagertest.Encode(t, packagertest.H264+"-f mpegts")
	expected, err := receiveStream(stream, 7*packetSize)
	testutil.Must(t, err)
	var doubled []byte
	for packet := range slices.Chunk(stream, packetSize) {
		doubled = slices.Concat(doubled, packet, packet)
	}
	actual, err := receiveStream(doubled, 100)
	if err != nil || len(expected.Frames) != 15+25 || !reflect.DeepEqual(expected.Frames, actual.Frames) {
		t.Errorf("expected 40 equal frames, got %d, %d and %v", len(expected.Frames), len(actual.Frames), err)
	}
}

func TestLostPacketIsReportedAndMarked(t *testing.T) {
	var stream []byte
	videoCount := 0
	for packet := range slices.Chunk(packagertest.Encode(t, packagertest.H264+"-f mpegts"), packetSize) {
		if packet[1] == 0x41 && packet[2] == 0 { // It starts a PES packet of PID 256.
			if videoCount++; videoCount == 8 {
				continue
			}
		}
		stream = append(stream, packet...)
	}
	sink, err := receiveStream(stream, packetSize)
	marked := slices.DeleteFunc(sink.Frames, func(frame packager.Frame) bool { return !frame.FollowsLoss })
	if err != nil || len(marked) != 1 || sink.RunCount != 1 || len(sink.Problems) != 3 || !strings.Contains(sink.Problems[0], "PID 256 were lost") ||
		!strings.Contains(sink.Problems[1], ": 1 frames of H.264 track 256") || !strings.Contains(sink.Problems[2], ": 2 frames of H.264 track 256") {
		t.Errorf("expected one marked frame and run, and reports of the packet, its frame and the 2 undecodable frames, got %d, %d, %q and %v", len(marked), sink.RunCount, sink.Problems, err)
	}
}

func TestProgramMapOfSeveralPackets(t *testing.T) {
	sink, err := receiveStream(packagertest.Encode(t, packagertest.H264+"-map 0:v"+strings.Repeat(" -map 0:a", 20)+" -metadata:s:a language=fra -c:a:19 mp2 -ar:a:19 32000 -f mpegts"), packetSize)
	if err != nil || len(sink.Media) != 20 || len(sink.Problems) != 1 || !strings.Contains(sink.Problems[0], "MP2 or MP3) is unsupported") ||
		!strings.Contains(sink.Multivariant.Entries[18].Attributes, `LANGUAGE="fra"`) {
		t.Errorf("expected 20 renditions with a language and a report of MP2, got %v, %q and %v", sink.Multivariant, sink.Problems, err)
	}
}

func TestParseStreamID(t *testing.T) {
	for streamID, expected := range map[string]string{"a/b": "a/b", "#!::u=x,r=a,m=publish": "a", "#!::r=a,m=request": "", "": "", "a?token=t": ""} {
		if actual, err := ParseStreamID(streamID); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("ParseStreamID(%q): expected %q, got %q and %v", streamID, expected, actual, err)
		}
	}
}

func FuzzTransportStream(f *testing.F) {
	f.Add(packagertest.Encode(f, packagertest.H264+"-f mpegts -pat_period 9 -sdt_period 9"))
	f.Add(packagertest.Encode(f, packagertest.H265+"-f mpegts -pat_period 9 -sdt_period 9"))
	cues := map[int][]byte{0: packagertest.BuildSpliceInsert(1, 2*time.Second, time.Second), 1: packagertest.BuildTimeSignal(1, 0x34, 3*time.Second, time.Second)}
	f.Add(packagertest.InsertCues(packagertest.Encode(f, packagertest.H264+"-c:a eac3 -ar 32000 -b:a 32k -f mpegts -pat_period 9 -sdt_period 9"), cues))
	f.Fuzz(func(t *testing.T, stream []byte) {
		sink, _ := receiveStream(stream, 1000)
		testutil.Must(t, sink.CheckOutput())
	})
}

func TestFramesAndCuesCrossTheTimestampWraparound(t *testing.T) {
	// ffmpeg adds 1.4 s, so the clock wraps after 1.6 s. The first cue arrives before that, and the second one after it.
	const firstPTS = 95442*time.Second + 100*time.Millisecond
	stream := packagertest.Encode(t, packagertest.H264+"-bf 0 -output_ts_offset 95440.7 -f mpegts")
	sink, err := receiveStream(packagertest.InsertCues(stream, map[int][]byte{
		1: packagertest.BuildSpliceInsert(1, firstPTS+2*time.Second, time.Minute),
		9: packagertest.BuildTimeSignal(2, 0x20, firstPTS+time.Second, 0),
	}), packetSize)
	if err != nil || len(sink.Frames) != 15+25 || sink.RunCount != 1 || len(sink.Problems) > 0 {
		t.Fatalf("expected 40 frames in one run, got %d in %d, %q and %v", len(sink.Frames), sink.RunCount, sink.Problems, err)
	}
	parts := sink.Media["video"]
	var starts []time.Duration
	for _, part := range parts {
		for _, dateRange := range part.TimedDateRanges {
			if start := (dateRange.Start - parts[0].Start).Round(time.Millisecond); !slices.Contains(starts, start) {
				starts = append(starts, start)
			}
		}
	}
	if expected := []time.Duration{2 * time.Second, time.Second}; !slices.Equal(starts, expected) {
		t.Errorf("expected date ranges at %s, got %s", expected, starts)
	}
}
