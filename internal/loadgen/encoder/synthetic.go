package encoder

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"math/rand/v2"
	"time"
)

// A synthetic segment is a header of syntheticHeaderSize bytes (the magic line
// and a SegmentInfo in JSON, padded with spaces), a pseudorandom payload, and
// the SHA-256 of the payload followed by the header. Hashing the payload first
// lets the encoder set UploadStart immediately before the upload. A part has the same
// form, and a segment with parts is their concatenation.
const (
	syntheticMagic      = "segrelay synthetic segment 1\n"
	syntheticHeaderSize = 512
	minSyntheticSize    = syntheticHeaderSize + sha256.Size
)

// ErrNotSynthetic reports a body that the synthetic encoder did not produce.
var ErrNotSynthetic = errors.New("not a synthetic segment")

// SegmentInfo is the description that a synthetic segment carries.
type SegmentInfo struct {
	Stream    string `json:"stream"`
	Rendition string `json:"rendition"`
	// Bandwidth is the BANDWIDTH attribute of the rendition's variant stream.
	Bandwidth int `json:"bandwidth"`
	// Instance identifies one run of an encoder. A restart changes it.
	Instance uint64 `json:"instance"`
	// Number is the encoder's own sequence number, from 0 in each Instance.
	Number      uint64    `json:"number"`
	UploadStart time.Time `json:"upload_start"`
	// PartSize is zero unless this describes a part, whose index is Part.
	Part     int `json:"part,omitempty"`
	PartSize int `json:"part_size,omitempty"`
}

// VerifySegment checks a segment or a part, and returns the description of it or of its last part.
func VerifySegment(body []byte) (info SegmentInfo, err error) {
	for index := 0; ; index++ {
		var unverified SegmentInfo
		_ = json.Unmarshal(body[min(len(body), len(syntheticMagic)):min(len(body), syntheticHeaderSize)], &unverified) // verifyChecksum reports a wrong header.
		size, previous := len(body), info
		if unverified.PartSize > 0 {
			size = min(size, unverified.PartSize)
		}
		if info, err = verifyChecksum(body[:size]); err != nil && index == 0 {
			return info, err
		} else if err != nil {
			return info, fmt.Errorf("part %d: %s", index, err.Error()) // The segment as a whole is synthetic.
		}
		isContinuation := info.Part == index && previous.Part == index-1 && info.Number == previous.Number &&
			info.Instance == previous.Instance && info.Stream == previous.Stream && info.Rendition == previous.Rendition
		if index > 0 && !isContinuation {
			return info, fmt.Errorf("index %d holds part %d of %s segment %d, after part %d of segment %d", index, info.Part, info.Rendition, info.Number, previous.Part, previous.Number)
		}
		if body = body[size:]; len(body) == 0 {
			return info, nil
		}
	}
}

func verifyChecksum(body []byte) (SegmentInfo, error) {
	var info SegmentInfo
	if !bytes.HasPrefix(body, []byte(syntheticMagic)) {
		return info, ErrNotSynthetic
	}
	if len(body) < minSyntheticSize {
		return info, fmt.Errorf("synthetic segment has %d bytes, expected at least %d", len(body), minSyntheticSize)
	}
	header, trailerOffset := body[:syntheticHeaderSize], len(body)-sha256.Size
	digest := sha256.New()
	digest.Write(body[syntheticHeaderSize:trailerOffset])
	digest.Write(header)
	if expected, actual := body[trailerOffset:], digest.Sum(nil); !bytes.Equal(expected, actual) {
		return info, fmt.Errorf("checksum mismatch: expected %x, got %x", expected[:4], actual[:4])
	}
	if err := json.Unmarshal(header[len(syntheticMagic):], &info); err != nil {
		return info, fmt.Errorf("parse synthetic segment header: %w", err)
	}
	return info, nil
}

// unsealedSegment is a synthetic segment that lacks its header and checksum.
type unsealedSegment struct {
	body   []byte
	digest hash.Hash
}

func generatePayload(size int, seed uint64) unsealedSegment {
	unsealed := unsealedSegment{body: make([]byte, max(size, minSyntheticSize)), digest: sha256.New()}
	payload := unsealed.body[syntheticHeaderSize : len(unsealed.body)-sha256.Size]
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	rand.NewChaCha8(key).Read(payload)
	unsealed.digest.Write(payload)
	return unsealed
}

// seal completes the segment with info. It may be called once.
func (u unsealedSegment) seal(info SegmentInfo) ([]byte, error) {
	description, err := json.Marshal(info)
	if err != nil {
		return nil, err
	}
	header := fmt.Appendf(nil, "%s%s", syntheticMagic, description)
	if len(header) > syntheticHeaderSize {
		return nil, fmt.Errorf("stream %q and rendition %q exceed the %d-byte segment header", info.Stream, info.Rendition, syntheticHeaderSize)
	}
	header = append(header, bytes.Repeat([]byte(" "), syntheticHeaderSize-len(header))...)
	copy(u.body, header)
	u.digest.Write(header)
	copy(u.body[len(u.body)-sha256.Size:], u.digest.Sum(nil))
	return u.body, nil
}
