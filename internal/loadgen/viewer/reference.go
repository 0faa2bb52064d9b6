package viewer

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
)

const (
	maxSegmentSize = 256 << 20
	// retainedBodyCount is the number of segments behind the newest whose bytes
	// stay in memory. An older segment is verified by its checksum again.
	retainedBodyCount = 8
	// retainedReferenceCount bounds the checksums and listing times kept per rendition.
	retainedReferenceCount = 256
)

// renditionState is what all viewers of one process know about a rendition,
// whichever server they use.
type renditionState struct {
	// name identifies the rendition in reports.
	name string
	// stream and bandwidth, where not zero, are what its synthetic segments must carry.
	stream    string
	bandwidth int

	mu         sync.Mutex
	references map[referenceKey]*reference
	// listedAt is the time at which any viewer first saw each MSN listed.
	listedAt map[int64]time.Time
	endMSN   int64
	// serverEndMSNs holds the MSN after the newest that each server has listed.
	serverEndMSNs map[string]int64
	// synthetic is set by the first synthetic segment. Any other body is then wrong.
	synthetic bool
}

type referenceKey struct {
	// msn is resourceMSN for an initialization section or a key.
	msn      int64
	fileName string
}

const resourceMSN = -1

// reference is the one copy of a body with which every response is compared.
// Whichever response is furthest ahead extends it, and the first complete
// response has it verified. The renditionState's mutex guards it.
type reference struct {
	body      []byte
	verified  *verifiedSegment
	createdAt time.Time
	// checksumMatched is false while an evicted body is being received again.
	checksumMatched bool
}

// verifiedSegment describes a body that passed verification. It is immutable.
type verifiedSegment struct {
	size      int
	checksum  uint32
	synthetic bool
	info      encoder.SegmentInfo
	// firstResponseTime is when any viewer first began to receive the body.
	firstResponseTime time.Time
}

func newRenditionState(name, stream string, bandwidth int) *renditionState {
	return &renditionState{
		name: name, stream: stream, bandwidth: bandwidth,
		references: map[referenceKey]*reference{}, listedAt: map[int64]time.Time{}, serverEndMSNs: map[string]int64{},
	}
}

// observePlaylist notes the segments that media lists and evicts old references.
// It returns the first MSN that no earlier playlist from host has listed.
func (r *renditionState) observePlaylist(host string, media *playlist, now time.Time) (firstNewMSN int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	firstNewMSN = r.serverEndMSNs[host]
	if media.getEndMSN() > firstNewMSN {
		r.serverEndMSNs[host] = media.getEndMSN()
	}
	if media.getEndMSN() <= r.endMSN {
		return firstNewMSN
	}
	for msn := max(r.endMSN, media.getFirstMSN()); msn < media.getEndMSN(); msn++ {
		r.listedAt[msn] = now
	}
	r.endMSN = media.getEndMSN()
	maps.DeleteFunc(r.listedAt, func(msn int64, _ time.Time) bool { return msn < r.endMSN-retainedReferenceCount })
	for key, old := range r.references {
		switch {
		case key.msn == resourceMSN && len(r.references) <= 2*retainedReferenceCount:
		case key.msn < r.endMSN-retainedReferenceCount:
			delete(r.references, key)
		case key.msn < r.endMSN-retainedBodyCount && old.body != nil:
			r.references[key] = &reference{verified: old.verified}
		}
	}
	return firstNewMSN
}

// getListingTime returns the time at which msn was first seen listed, or zero.
func (r *renditionState) getListingTime(msn int64) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.listedAt[msn]
}

// countListedBefore returns the number of segments from firstMSN on that were
// listed before deadline.
func (r *renditionState) countListedBefore(firstMSN int64, deadline time.Time) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	endMSN := r.endMSN
	for endMSN > firstMSN && r.listedAt[endMSN-1].After(deadline) {
		endMSN--
	}
	return max(0, endMSN-firstMSN)
}

// verifyBody checks a complete body. The caller holds r.mu.
func (r *renditionState) verifyBody(key referenceKey, body []byte) (*verifiedSegment, error) {
	info, err := encoder.VerifySegment(body)
	verified := &verifiedSegment{size: len(body), checksum: crc32.ChecksumIEEE(body), synthetic: err == nil, info: info}
	switch {
	case errors.Is(err, encoder.ErrNotSynthetic) && (!r.synthetic || key.msn == resourceMSN):
		return verified, nil
	case err != nil:
		return nil, err
	case r.stream != "" && info.Stream != r.stream:
		return nil, fmt.Errorf("expected stream %q, got %q", r.stream, info.Stream)
	case r.bandwidth != 0 && info.Bandwidth != r.bandwidth:
		return nil, fmt.Errorf("expected the rendition with bandwidth %d, got %q with %d", r.bandwidth, info.Rendition, info.Bandwidth)
	}
	r.synthetic = true
	return verified, nil
}

// verifier is the httpclient.Sink that compares one response with its reference.
type verifier struct {
	rendition *renditionState
	key       referenceKey
	reference *reference
	// knownPrefix is a prefix of reference.body, which may be read without the mutex.
	knownPrefix []byte
	offset      int
	// mismatch is the first difference from the reference.
	mismatch error
}

func (v *verifier) Begin(contentLength int64) {
	v.rendition.mu.Lock()
	defer v.rendition.mu.Unlock()
	v.reference = v.rendition.references[v.key]
	if v.reference == nil {
		v.reference = &reference{createdAt: time.Now()}
		v.rendition.references[v.key] = v.reference
	}
	if v.reference.body == nil {
		v.reference.body = slices.Grow([]byte{}, int(min(max(contentLength, 0), maxSegmentSize)))
	}
	v.knownPrefix, v.offset, v.mismatch = v.reference.body, 0, nil
}

func (v *verifier) Consume(chunk []byte) error {
	end := v.offset + len(chunk)
	if end > maxSegmentSize {
		return fmt.Errorf("segment exceeds %d bytes", maxSegmentSize)
	}
	if end > len(v.knownPrefix) {
		v.rendition.mu.Lock()
		if missing := end - len(v.reference.body); missing > 0 {
			v.reference.body = append(v.reference.body, chunk[len(chunk)-missing:]...)
		}
		v.knownPrefix = v.reference.body
		v.rendition.mu.Unlock()
	}
	if v.mismatch == nil && !bytes.Equal(chunk, v.knownPrefix[v.offset:end]) {
		v.mismatch = fmt.Errorf("bytes %d to %d differ from another response for the same segment", v.offset, end)
	}
	v.offset = end
	return nil
}

// finishBody judges a response that was framed as complete. first is true for
// the response that had the reference verified.
func (v *verifier) finishBody() (verified *verifiedSegment, first bool, err error) {
	v.rendition.mu.Lock()
	defer v.rendition.mu.Unlock()
	if v.mismatch != nil {
		return nil, false, v.mismatch
	}
	body := v.knownPrefix[:v.offset]
	if verified = v.reference.verified; verified == nil {
		if verified, err = v.rendition.verifyBody(v.key, body); err != nil {
			// A wrong reference would make every later response look wrong.
			delete(v.rendition.references, v.key)
			return nil, false, err
		}
		verified.firstResponseTime = v.reference.createdAt
		v.reference.verified, v.reference.checksumMatched = verified, true
		return verified, true, nil
	}
	if len(body) != verified.size {
		return nil, false, fmt.Errorf("expected %d bytes, got %d", verified.size, len(body))
	}
	if !v.reference.checksumMatched {
		if actual := crc32.ChecksumIEEE(body); actual != verified.checksum {
			v.rendition.references[v.key] = &reference{verified: verified}
			return nil, false, fmt.Errorf("body changed: expected checksum %08x, got %08x", verified.checksum, actual)
		}
		v.reference.checksumMatched = true
	}
	return verified, false, nil
}
