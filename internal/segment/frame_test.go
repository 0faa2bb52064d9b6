package segment

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func newRecord(msn uint64) Record {
	return Record{
		Stream: "final", Rendition: "720p", MSN: msn, Kind: KindMedia, Epoch: Epoch{1, "a"}, Duration: time.Second, TargetDuration: 1,
		Extension: "m4s", Init: &Resource{Extension: "mp4", Data: []byte("init")},
	}
}

func encodeFrame(t interface{ Fatal(...any) }, record Record, body []byte) (*Segment, []byte) {
	sealed, err := Seal(record, body)
	if err != nil {
		t.Fatal(err)
	}
	var frame bytes.Buffer
	if _, err := sealed.WriteTo(&frame); err != nil {
		t.Fatal(err)
	}
	return sealed, frame.Bytes()
}

func TestFrameRoundTripsAndRejectsAnyDamage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		body := rapid.SliceOf(rapid.Byte()).Draw(t, "body")
		sealed, frame := encodeFrame(t, newRecord(rapid.Uint64Max(MaxMSN).Draw(t, "msn")), body)
		actual, err := Read(bytes.NewReader(frame))
		if err != nil || actual.Digest != sealed.Digest || actual.FileName() != sealed.FileName() || !bytes.Equal(actual.Body, body) {
			t.Fatalf("round trip: %v", err)
		}
		if msn, ok := ParseFileName(actual.FileName()); !ok || msn != sealed.MSN {
			t.Fatalf("file name %s gives MSN %d, expected %d", actual.FileName(), msn, sealed.MSN)
		}

		index := rapid.IntRange(0, len(frame)-1).Draw(t, "index")
		if _, err := Read(bytes.NewReader(frame[:index])); err == nil {
			t.Fatalf("accepted a frame truncated to %d bytes", index)
		}
		frame[index] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		if _, err := Read(bytes.NewReader(frame)); !errors.Is(err, ErrCorrupt) && !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("flipped bit at byte %d: got %v", index, err)
		}
	})
}

// The frame is stored on disk, so every later release must read this one.
func TestReadsFormatVersion1(t *testing.T) {
	const record = `{"stream":"s","rendition":"r","msn":7,"epoch":{"counter":1,"publisher":"p"},"kind":"media","duration":1000000000,"extension":"ts"}`
	preamble, _ := hex.DecodeString("53475231000000820000000499e2681a19c85c0452c36d846f6072489a1030611becfe841c029843e1a37093")
	actual, err := Read(strings.NewReader(string(preamble) + record + "body"))
	if err != nil {
		t.Fatal(err)
	}
	if expected := "7-99e2681a19c85c04.ts"; actual.FileName() != expected || actual.Duration != time.Second || string(actual.Body) != "body" {
		t.Fatalf("got %s with %+v, expected %s", actual.FileName(), actual.Record, expected)
	}
}

func TestSealRejectsUnsafeRecords(t *testing.T) {
	for name, damage := range map[string]func(*Record){
		"stream escapes":    func(r *Record) { r.Stream = ".." },
		"rendition escapes": func(r *Record) { r.Rendition = "a/b" },
		"extension escapes": func(r *Record) { r.Init.Extension = "/x" },
		"gap with a body":   func(r *Record) { r.Kind = KindGap },
		"unknown kind":      func(r *Record) { r.Kind = "" },
		"MSN too large":     func(r *Record) { r.MSN = MaxMSN + 1 },
		"record too large":  func(r *Record) { r.Init.Data = make([]byte, MaxRecordSize) },
	} {
		record := newRecord(1)
		damage(&record)
		if _, err := Seal(record, []byte("body")); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func FuzzRead(f *testing.F) {
	_, frame := encodeFrame(f, newRecord(1), []byte("body"))
	f.Add(frame)
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := Read(bytes.NewReader(input))
		if err != nil {
			return
		}
		var output bytes.Buffer
		if _, err := decoded.WriteTo(&output); err != nil || !bytes.HasPrefix(input, output.Bytes()) {
			t.Fatalf("an accepted frame was not written back unchanged: %v", err)
		}
	})
}
