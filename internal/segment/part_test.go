package segment

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func sealParts(t interface{ Fatal(...any) }, record Record, bodies ...[]byte) (open OpenSegment) {
	record.Duration, record.PartTarget = 200*time.Millisecond, 200*time.Millisecond
	for index, body := range bodies {
		part, err := SealPart(PartRecord{Record: record, Index: index}, body)
		if err != nil || !open.Accepts(part) {
			t.Fatal("part", index, "was not accepted:", err)
		}
		open = open.Append(part)
	}
	return open
}

func TestRemainderRestoresTheSegmentOrFails(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bodies := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 40), 1, 6).Draw(t, "bodies")
		open := sealParts(t, newRecord(7), bodies...)
		closed, err := open.Assemble(rapid.SampledFrom([]Epoch{open[0].Epoch, {Counter: 99, Publisher: "standby"}}).Draw(t, "epoch"))
		if err != nil || !bytes.Equal(closed.Body, slices.Concat(bodies...)) || closed.CountPartsThrough(open.GetLastName()) != len(open) {
			t.Fatalf("expected a segment with the parts' bodies and names, got error %v", err)
		}
		held := open[:rapid.IntRange(1, len(open)).Draw(t, "heldCount")]
		buffers := closed.EncodeRemainder(held.GetLastName())
		encoded := slices.Concat(buffers...)
		if actual, err := ReadRemainder(bytes.NewReader(encoded), held); err != nil || !bytes.Equal(actual.Frame(), closed.Frame()) ||
			len(buffers[1]) != len(closed.Body)-held.CountBodyBytes() {
			t.Fatalf("expected the segment from the bytes that were not held, got error %v", err)
		}
		if _, err := ReadRemainder(bytes.NewReader(encoded), held[:len(held)-1]); !errors.Is(err, ErrMissingParts) {
			t.Fatalf("expected ErrMissingParts, got %v", err)
		}
		offset := rapid.IntRange(0, len(encoded)-1).Draw(t, "offset")
		encoded[offset] ^= 1
		for _, damaged := range [][]byte{encoded, encoded[:offset]} {
			if _, err := ReadRemainder(bytes.NewReader(damaged), held); err == nil {
				t.Fatalf("damage at offset %d was not detected", offset)
			}
		}
	})
}

func TestDamagedPartIsRefused(t *testing.T) {
	frame := sealParts(t, newRecord(7), []byte("body"))[0].Frame()
	for offset := range frame {
		damaged := bytes.Clone(frame)
		damaged[offset] ^= 1
		for _, input := range [][]byte{damaged, frame[:max(offset, 1)]} {
			if err := ReadParts(bytes.NewReader(input), func(*Part) error { return nil }); err == nil {
				t.Fatalf("damage at offset %d was not detected", offset)
			}
		}
	}
	if _, err := Read(bytes.NewReader(frame)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("expected Read to refuse a part, got %v", err)
	}
}

func TestPartNameDiffersByWriterAndDiscontinuity(t *testing.T) {
	record, restarted, resumed := newRecord(7), newRecord(7), newRecord(7)
	restarted.Epoch.Publisher += "2"
	resumed.DiscontinuitySequence++
	open := sealParts(t, record, []byte("a"))
	for _, other := range []Record{restarted, resumed} {
		if parts := sealParts(t, other, []byte("b"), []byte("c")); parts[0].FileName() == open[0].FileName() || open.Accepts(parts[1]) {
			t.Errorf("expected %s to be unrelated to %s", parts[1].FileName(), open[0].FileName())
		}
	}
}

func FuzzReadNext(f *testing.F) {
	open := sealParts(f, newRecord(7), []byte("first"), []byte("second"))
	closed, _ := open.Assemble(open[0].Epoch)
	encoded, _ := json.Marshal(open)
	for _, seed := range [][]byte{open[1].Frame(), closed.Frame(), slices.Concat(closed.EncodeRemainder(open[0].FileName())...), encoded} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_ = json.Unmarshal(input, new(OpenSegment))
		part, whole, err := ReadNext(bytes.NewReader(input), open[:1], func() {}, func([]byte) {})
		if err == nil && (part != nil && part.Digest != open[part.Index].Digest || part == nil && whole.Digest != closed.Digest) {
			t.Fatalf("accepted a frame that nobody sealed: %q", input)
		}
	})
}
