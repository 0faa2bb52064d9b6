package segment

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// OpenSegment holds the first parts of a segment that no writer has closed yet, in order. It may be empty.
// Its elements never change, so copies may share them.
type OpenSegment []*Part

// Accepts reports whether part is the next one of o.
func (o OpenSegment) Accepts(part *Part) bool {
	if len(o) == 0 {
		return part.Index == 0
	}
	return part.Stream == o[0].Stream && part.Rendition == o[0].Rendition && part.FileName() == o[0].FormatPartName(len(o)) &&
		o.CountBodyBytes()+len(part.Body) <= MaxBodySize
}

// Append returns a copy of o with part, which o accepts.
func (o OpenSegment) Append(part *Part) OpenSegment { return append(o[:len(o):len(o)], part) }

// CountBodyBytes returns the size of the parts' bodies.
func (o OpenSegment) CountBodyBytes() (byteCount int) {
	for _, part := range o {
		byteCount += len(part.Body)
	}
	return byteCount
}

// GetLastName returns the public name of the last part, or "".
func (o OpenSegment) GetLastName() string {
	if len(o) == 0 {
		return ""
	}
	return o[len(o)-1].FileName()
}

// CountPartsThrough is like Record.CountPartsThrough.
func (o OpenSegment) CountPartsThrough(partName string) int {
	if _, index, ok := ParsePartName(partName); ok && index < len(o) && o[index].FileName() == partName {
		return index + 1
	}
	return 0
}

// ListPartsAfter returns the parts of o that a node lacks whose last held part is called heldPartName. It may hold more than o.
func (o OpenSegment) ListPartsAfter(heldPartName string) []*Part {
	if _, index, ok := ParsePartName(heldPartName); ok && len(o) > 0 && o[0].FormatPartName(index) == heldPartName {
		return o[min(index+1, len(o)):]
	}
	return o
}

// BuildRecord returns the record of the segment that has exactly the parts of o, which is not empty.
func (o OpenSegment) BuildRecord() Record {
	record := o[0].Record
	record.Duration, record.Parts = 0, make([]PartEntry, len(o))
	record.Media.Tracks = joinTracks(o)
	for index, part := range o {
		record.Parts[index] = PartEntry{Size: len(part.Body), Duration: part.Duration, IsIndependent: part.IsIndependent}
		record.Duration += part.Duration
		record.PartTarget, record.IngestedAt = max(record.PartTarget, part.PartTarget), part.IngestedAt
	}
	return record
}

// Assemble seals the segment that has exactly the parts of o, which is not empty, for the writer of epoch.
func (o OpenSegment) Assemble(epoch Epoch) (*Segment, error) {
	record, bodies := o.BuildRecord(), make([][]byte, len(o))
	if epoch != record.Epoch {
		record.Epoch, record.PartEpoch = epoch, record.Epoch
	}
	for index, part := range o {
		bodies[index] = part.Body
	}
	frame, recordSize, err := sealFrame(frameMagic, record, bodies...)
	if err != nil {
		return nil, fmt.Errorf("assemble segment %d: %w", record.MSN, err)
	}
	return decodeFrame(frame, recordSize)
}

// MarshalJSON encodes the parts' frames.
func (o OpenSegment) MarshalJSON() ([]byte, error) {
	var frames []byte
	for _, part := range o {
		frames = append(frames, part.frame...)
	}
	return json.Marshal(frames)
}

// UnmarshalJSON decodes and verifies the result of MarshalJSON.
func (o *OpenSegment) UnmarshalJSON(encoded []byte) error {
	var frames []byte
	if err := json.Unmarshal(encoded, &frames); err != nil {
		return err
	}
	*o = nil
	return ReadParts(bytes.NewReader(frames), func(part *Part) error {
		if !o.Accepts(part) {
			return fmt.Errorf("%w: part %s does not follow %q", ErrCorrupt, part.FileName(), o.GetLastName())
		}
		*o = append(*o, part)
		return nil
	})
}
