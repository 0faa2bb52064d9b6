package cmaf

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/mp4box"
	"github.com/segrelay/segrelay/internal/testutil"
)

var movieFlags = []string{"empty_moov", "cmaf", "delay_moov+omit_tfhd_offset", "delay_moov+separate_moof+default_base_moof", "delay_moov+dash"}

func encodeFragments(t testing.TB, codec, flags string) []byte {
	return packagertest.Encode(t, codec+"-f mp4 -frag_duration 600000 -movflags "+flags)
}

func receiveStream(stream []byte) (*packagertest.Sink, error) {
	sink := packagertest.NewSink()
	defer sink.Close()
	return sink, Receive(bytes.NewReader(stream), sink, 1<<20)
}

func TestEveryFragmentLayoutGivesEveryFrame(t *testing.T) {
	for _, flags := range movieFlags {
		sink, err := receiveStream(encodeFragments(t, packagertest.H264, flags))
		if err != nil || len(sink.Frames) != 15+25 || sink.RunCount != 1 || len(sink.Problems) > 0 {
			t.Errorf("%s: expected 40 frames in one run, got %d in %d, %q and %v", flags, len(sink.Frames), sink.RunCount, sink.Problems, err)
		}
	}
}

func TestMalformedInputNamesItsCause(t *testing.T) {
	const fileType = "\x00\x00\x00\x08ftyp"
	valid, nested := string(encodeFragments(t, packagertest.H264, "cmaf")), []byte(fileType)
	for size := maxMetadataSize; size > 0; size -= mp4box.HeaderSize {
		nested = append(binary.BigEndian.AppendUint32(nested, uint32(size)), "moov"...)
	}
	run := strings.Index(valid, "trun")
	for stream, expected := range map[string]string{
		string(nested):                     "not fragmented",
		fileType + "\x00\x00\x00\x09mdat.": "not fragmented",
		fileType + "\x00\x00\x00\x01mdat\x7f\x00\x00\x00\x00\x00\x00\x00": "expected 16 to 1048576",
		valid[:run]:                               "unexpected EOF",
		valid[:run+8] + "\xff" + valid[run+9:]:    "more than 65536 samples",
		valid[:run+12] + "\x7f" + valid[run+13:]:  "exceed the mdat box",
		strings.Replace(valid, "moov", "free", 1): "track 1 is not in the moov box",
	} {
		if sink, err := receiveStream([]byte(stream)); !strings.Contains(fmt.Sprint(err), expected) || len(sink.Frames) > 0 {
			t.Errorf("expected no frame and an error with %q, got %d and %v", expected, len(sink.Frames), err)
		}
	}
}

func FuzzReceive(f *testing.F) {
	for index, flags := range movieFlags {
		f.Add(encodeFragments(f, []string{packagertest.H264, packagertest.H265}[index%2], flags))
	}
	cue := packagertest.BuildSpliceInsert(1, time.Second, time.Second)
	event := append([]byte("emsg\x00\x00\x00\x00"+cueScheme+"\x00\x00\x00\x00\x00\x01"+strings.Repeat("\x00", 12)), cue...)
	stream := encodeFragments(f, packagertest.H264+"-c:a ac3 -ar 32000 -b:a 32k ", "delay_moov+default_base_moof")
	f.Add(slices.Insert(stream, bytes.Index(stream, []byte("moof"))-4, append(binary.BigEndian.AppendUint32(nil, uint32(4+len(event))), event...)...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		sink, _ := receiveStream(stream)
		testutil.Must(t, sink.CheckOutput())
	})
}
