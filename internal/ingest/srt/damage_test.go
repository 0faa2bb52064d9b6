package srt

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/testutil"

	gosrt "github.com/datarhei/gosrt"
)

const videoPID = 256

func getPID(packet []byte) uint16 { return binary.BigEndian.Uint16(packet[1:]) & pidMask }

func TestLossOfAnUnalignedPayloadCostsOneFrame(t *testing.T) {
	payloads := slices.Collect(slices.Chunk(packagertest.Encode(t, largeFrameOptions), 500))
	payloads[3] = nil
	if sink, err := receiveConnection(&recordedConn{payloads: payloads, closeReason: gosrt.ErrPeerShutdown}); err != nil || len(sink.Frames) != 14 {
		t.Errorf("expected 14 frames, got %d and %v", len(sink.Frames), err)
	}
}

func TestWrongSyncByteCostsOneFrame(t *testing.T) {
	stream := bytes.Clone(packagertest.Encode(t, largeFrameOptions))
	stream[8*packetSize] = 0
	if sink, err := receiveStream(stream, 7*packetSize); err != nil || len(sink.Frames) != 14 || len(sink.Problems) == 0 {
		t.Errorf("expected 14 frames and a report, got %d, %q and %v", len(sink.Frames), sink.Problems, err)
	}
	if _, err := receiveStream(append(stream, make([]byte, 2<<20)...), 7*packetSize); err == nil {
		t.Error("expected an error for a stream that is no longer MPEG-TS")
	}
}

func TestLossOfATablePacketIsReported(t *testing.T) {
	payloads := slices.Collect(slices.Chunk(packagertest.Encode(t, largeFrameOptions), packetSize))
	payloads[10+slices.IndexFunc(payloads[10:], func(packet []byte) bool { return getPID(packet) == 0 })] = nil
	if sink, _ := receiveConnection(&recordedConn{payloads: payloads}); len(sink.Problems) != 1 || !strings.Contains(sink.Problems[0], "lost") {
		t.Errorf("expected one report of the loss, got %q", sink.Problems)
	}
}

func TestMediaBeforeTheFirstPMTIsCarried(t *testing.T) {
	stream := packagertest.Encode(t, largeFrameOptions+" -pat_period 9 -sdt_period 9")
	expected, err := receiveStream(stream, packetSize)
	testutil.Must(t, err)
	const tablesEnd, mediaEnd = 3 * packetSize, 9 * packetSize
	actual, err := receiveStream(slices.Concat(stream[tablesEnd:mediaEnd], stream[:tablesEnd], stream[mediaEnd:]), packetSize)
	if err != nil || !reflect.DeepEqual(actual.Frames, expected.Frames) {
		t.Errorf("expected %d equal frames, got %d and %v", len(expected.Frames), len(actual.Frames), err)
	}
}

// removeTimestamps keeps those of every fifth picture. The others' fields become stuffing.
func removeTimestamps(stream []byte) []byte {
	edited, pictureCount := bytes.Clone(stream), 0
	for packet := range slices.Chunk(edited, packetSize) {
		if getPID(packet) == videoPID && packet[1]&0x40 != 0 {
			if pictureCount++; pictureCount%5 != 1 {
				packet[bytes.Index(packet, []byte{0, 0, 1, 0xe0})+7] = 0
			}
		}
	}
	return edited
}

func TestPicturesWithoutAPTSAreInterpolatedOrReported(t *testing.T) {
	stream := packagertest.Encode(t, packagertest.H264+"-an -bf 0 -f mpegts")
	expected, err := receiveStream(stream, packetSize)
	testutil.Must(t, err)
	actual, err := receiveStream(removeTimestamps(stream), packetSize)
	if err != nil || !slices.EqualFunc(actual.Frames, expected.Frames, func(a, b packager.Frame) bool {
		return len(a.Data) == len(b.Data) && (a.PTS-b.PTS).Abs() < time.Millisecond
	}) {
		t.Errorf("expected %d equal frames, got %d and %v", len(expected.Frames), len(actual.Frames), err)
	}
	reordered, err := receiveStream(removeTimestamps(packagertest.Encode(t, packagertest.H264+"-bf 2 -f mpegts")), packetSize)
	if problems := strings.Join(reordered.Problems, "\n"); err != nil || !strings.Contains(problems, "no PTS") {
		t.Errorf("expected a report of reordered pictures without a PTS, got %q and %v", problems, err)
	}
}

func TestPTSAppliesToTheFirstAudioFrameThatStartsInItsPacket(t *testing.T) {
	sink := packagertest.NewSink()
	defer sink.Close()
	audio := &elementaryStream{demuxer: newDemuxer(sink), frame: packager.Frame{Track: packager.Track{Codec: packager.CodecAAC}}}
	frame := []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x5f, 0xfc, 1, 2, 3}
	for index, payload := range [][]byte{frame[:8], slices.Concat(frame[8:], frame)} {
		header := []byte{0, 0, 1, 0xc0, 0, byte(8 + len(payload)), 0x80, 0x80, 5, 0x21, 0, byte(4*index + 1), 0, 1}
		testutil.Must(t, audio.readPayload(true, append(header, payload...)))
	}
	if expected := mediatime.ConvertToDuration(1<<16, timescale); len(sink.Frames) != 2 || sink.Frames[0].PTS != 0 || sink.Frames[1].PTS != expected {
		t.Errorf("expected frames at 0s and %s, got %+v", expected, sink.Frames)
	}
}
