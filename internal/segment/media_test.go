package segment

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/mediatime"
)

func buildDescribedRecord(decodeTime int64, sampleBytes mediatime.ByteRange) Record {
	start := time.Unix(2e9, 0).UTC()
	return Record{Stream: "final", Rendition: "720p", MSN: 7, Kind: KindMedia, PartTarget: time.Second, Media: Media{
		Broadcast: Interval{"b", start}, Period: Period{Interval{"p", start}, new(time.Second)}, EncoderOffset: -time.Hour,
		Tracks: []mediatime.Track{{ID: 1, Timescale: 1000, DecodeTime: decodeTime, Duration: 500, Ranges: []mediatime.ByteRange{sampleBytes}}},
	}}
}

func TestAssembledSegmentDescribesAllItsParts(t *testing.T) {
	var open OpenSegment
	for index := range 2 {
		part, err := SealPart(PartRecord{Record: buildDescribedRecord(1000+500*int64(index), mediatime.ByteRange{1, 3}), Index: index}, []byte("body"))
		if err != nil {
			t.Fatal(err)
		}
		open = open.Append(part)
	}
	assembled, err := open.Assemble(Epoch{})
	if err != nil {
		t.Fatal(err)
	}
	expected := buildDescribedRecord(1000, mediatime.ByteRange{1, 3}).Media
	expected.Tracks[0].Duration, expected.Tracks[0].Ranges = 1000, []mediatime.ByteRange{{1, 3}, {5, 3}}
	if !reflect.DeepEqual(assembled.Media, expected) {
		t.Errorf("expected %+v, got %+v", expected, assembled.Media)
	}
}

func TestSignatureCoversTheMediaDescription(t *testing.T) {
	unsigned, err := Seal(buildDescribedRecord(1000, mediatime.ByteRange{0, 4}), []byte("body"))
	if err != nil {
		t.Fatal(err)
	}
	signed, _ := unsigned.Sign(hashSigner{})
	record, body := splitFrame(signed.frame)
	frame, _ := buildFrame(frameMagic, bytes.Replace(record, []byte(`"decode_time":1000,`), []byte(`"decode_time":2000,`), 1), body)
	changed, err := Read(bytes.NewReader(frame))
	if err != nil || signed.VerifySignature(hashSigner{}) != nil || changed.VerifySignature(hashSigner{}) == nil {
		t.Errorf("expected only the original to verify; Read returned %v", err)
	}
}

func TestRangeOutsideTheBodyIsRefused(t *testing.T) {
	for _, sampleBytes := range []mediatime.ByteRange{{1, 4}, {-1, 1}, {1, -1}, {1 << 62, 1 << 62}} {
		if _, err := Seal(buildDescribedRecord(0, sampleBytes), []byte("body")); err == nil {
			t.Errorf("expected an error for the range %v", sampleBytes)
		}
	}
}

// Origins of two releases must assemble the same bytes from the parts of a publisher that describes no media.
func TestRecordWithoutADescriptionKeepsItsEncoding(t *testing.T) {
	part, _ := SealPart(PartRecord{Record: Record{Stream: "final", Rendition: "720p", Kind: KindMedia, PartTarget: time.Second}}, []byte("body"))
	assembled, err := OpenSegment{part}.Assemble(Epoch{})
	if err != nil || bytes.Contains(assembled.frame, []byte(`"media":`)) {
		t.Errorf("expected no member \"media\"; Assemble returned %v", err)
	}
}
