package segment

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// MaxPartCount bounds the parts of one segment.
	MaxPartCount = 1000
	// maxPartRecordSize leaves room for Record.Parts and Media.Tracks, so that the record of every assembled segment fits.
	maxPartRecordSize = MaxRecordSize - 128*MaxPartCount
)

// PartEntry describes one part in the record of its segment.
type PartEntry struct {
	Size          int           `json:"size"`
	Duration      time.Duration `json:"duration"`
	IsIndependent bool          `json:"independent,omitempty"`
}

// PartRecord holds everything that a node needs to list and serve one part. Duration, IngestedAt and Media.Tracks are the part's.
// The first part has the other fields of its segment's record, and later ones only those that identify the segment.
type PartRecord struct {
	Record
	Index         int  `json:"index"`
	IsIndependent bool `json:"independent,omitempty"`
}

// Part is a verified partial segment. Only SealPart and ReadNext create one, and nobody modifies it.
type Part struct {
	PartRecord
	Body   []byte
	Digest Digest

	frame    []byte // ends with Body
	fileName string
}

// SealPart is Seal for a part.
func SealPart(record PartRecord, body []byte) (*Part, error) {
	if r := record.Record; record.Index > 0 {
		record.Record = Record{
			Stream: r.Stream, Rendition: r.Rendition, MSN: r.MSN, Epoch: r.Epoch, Kind: r.Kind, DiscontinuitySequence: r.DiscontinuitySequence,
			Extension: r.Extension, Duration: r.Duration, PartTarget: r.PartTarget, IngestedAt: r.IngestedAt,
			PreviousEpoch: r.PreviousEpoch, Media: Media{Tracks: r.Media.Tracks},
		}
	}
	frame, recordSize, err := sealFrame(partMagic, record, body)
	if err != nil {
		return nil, err
	}
	return decodePartFrame(frame, recordSize)
}

func decodePartFrame(frame []byte, recordSize int) (*Part, error) {
	decoded := &Part{Body: frame[preambleSize+recordSize:], Digest: Digest(frame[digestOffset:preambleSize]), frame: frame}
	if err := json.Unmarshal(frame[preambleSize:preambleSize+recordSize], &decoded.PartRecord); err != nil {
		return nil, fmt.Errorf("decode part record: %w", err)
	}
	switch err := decoded.validate(len(decoded.Body)); {
	case err != nil:
		return nil, fmt.Errorf("invalid part record: %w", err)
	case recordSize > maxPartRecordSize:
		return nil, fmt.Errorf("part record of %d bytes exceeds the limit of %d", recordSize, maxPartRecordSize)
	case decoded.Kind != KindMedia || decoded.PartTarget <= 0:
		return nil, fmt.Errorf("part of kind %s with part target %s: expected media and a positive part target", decoded.Kind, decoded.PartTarget)
	case decoded.Index < 0 || decoded.Index >= MaxPartCount:
		return nil, fmt.Errorf("part index %d: expected 0 to %d", decoded.Index, MaxPartCount-1)
	}
	decoded.fileName = decoded.FormatPartName(decoded.Index)
	return decoded, nil
}

// Frame returns the part's frame, which the caller must not modify.
func (p *Part) Frame() []byte { return p.frame }

// FileName returns the part's public name. It does not allocate.
func (p *Part) FileName() string { return p.fileName }

// GetMediaEpoch returns the epoch whose writer numbered the record's media.
func (r *Record) GetMediaEpoch() Epoch { return cmp.Or(r.PartEpoch, r.Epoch) }

// FormatPartName returns the public name, "MSN.INDEX-WRITER.EXTENSION", of a part of r's segment. A preload hint names a
// part before its bytes exist, so the name has no digest. It has one body because a writer seals each position once.
func (r *Record) FormatPartName(index int) string {
	return r.formatPartName(r.GetMediaEpoch(), r.MSN, index)
}

// FormatNextPartName returns the name of the next segment's first part, if r's writer continues without a discontinuity.
func (r *Record) FormatNextPartName() string { return r.formatPartName(r.Epoch, r.MSN+1, 0) }

// WithdrawsHint reports whether the name of r's first part differs from previous.FormatNextPartName in more than the MSN.
func (r *Record) WithdrawsHint(previous *Record) bool {
	return r.GetMediaEpoch() != previous.Epoch || r.DiscontinuitySequence != previous.DiscontinuitySequence || r.Extension != previous.Extension
}

func (r *Record) formatPartName(epoch Epoch, msn uint64, index int) string {
	return formatFileName(fmt.Sprintf("%d.%d-", msn, index), hashWriter(epoch, r.DiscontinuitySequence), r.Extension)
}

func hashWriter(epoch Epoch, discontinuitySequence uint64) Digest {
	return sha256.Sum256(fmt.Appendf(nil, "%s/%d", epoch, discontinuitySequence))
}

// ParsePartName returns the position in a part's public name. The caller still compares the whole name.
func ParsePartName(name string) (msn uint64, index int, ok bool) {
	position, _, hasWriter := strings.Cut(name, "-")
	msnText, indexText, hasIndex := strings.Cut(position, ".")
	if !hasWriter || !hasIndex {
		return 0, 0, false
	}
	msn, msnError := strconv.ParseUint(msnText, 10, 53)
	parsedIndex, indexError := strconv.ParseUint(indexText, 10, 16)
	return msn, int(parsedIndex), msnError == nil && indexError == nil && parsedIndex < MaxPartCount
}

// CountPartsThrough returns the number of r's parts up to and including the one called partName, or 0 if r lacks it.
func (r *Record) CountPartsThrough(partName string) int {
	if _, index, ok := ParsePartName(partName); ok && index < len(r.Parts) && r.FormatPartName(index) == partName {
		return index + 1
	}
	return 0
}

// validateParts checks that r.Parts, if there are any, divide a body of bodySize bytes.
func (r *Record) validateParts(bodySize int) error {
	totalSize := 0
	for index, part := range r.Parts {
		if totalSize += part.Size; part.Size < 0 || part.Size > bodySize {
			return fmt.Errorf("part %d has size %d: expected 0 to %d", index, part.Size, bodySize)
		}
	}
	if len(r.Parts) > 0 && totalSize != bodySize || len(r.Parts) > MaxPartCount {
		return fmt.Errorf("%d parts have %d bytes: expected at most %d parts with %d bytes", len(r.Parts), totalSize, MaxPartCount, bodySize)
	}
	return nil
}
