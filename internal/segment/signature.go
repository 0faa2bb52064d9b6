package segment

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// A publisher signs a frame by appending the member "signature" to its record. The value is the base64 form of
//
//	digest of the frame without that member | Signer.Sign(Proof.encodeMessage)
//
// The member is no field of Record, so a record that is derived from another never inherits it.
const (
	signaturePrefix, signatureSuffix = `,"signature":"`, `"}`
	signatureContext                 = "segrelay record signature 1"
)

// Signer signs with a publisher's key.
type Signer interface {
	Sign(message []byte) (signature []byte, err error)
}

// Verifier accepts only the results of a publisher's Signer.
type Verifier interface {
	VerifyPublisherSignature(message, signature []byte) error
}

// Proof shows that a publisher has sealed a record or part with these numbers. It needs neither the record nor the body.
type Proof struct {
	Stream                string `json:"stream"`
	Rendition             string `json:"rendition"`
	MSN                   uint64 `json:"msn"`
	Epoch                 Epoch  `json:"epoch"`
	DiscontinuitySequence uint64 `json:"discontinuity_sequence"`
	// Signature is empty if the frame is unsigned.
	Signature string `json:"signature,omitempty"`
}

func (r *Record) buildProof(signature string) Proof {
	return Proof{r.Stream, r.Rendition, r.MSN, r.Epoch, r.DiscontinuitySequence, signature}
}

func (p Proof) encodeMessage(unsigned Digest) []byte {
	return fmt.Appendf(nil, "%s %q %q %d %d %q %d %s", signatureContext, p.Stream, p.Rendition, p.MSN, p.Epoch.Counter, p.Epoch.Publisher, p.DiscontinuitySequence, unsigned)
}

// decodeSignature accepts only the canonical encoding, because another one would give the same media a second digest.
func decodeSignature(signature string) (unsigned Digest, value []byte, err error) {
	decoded, err := base64.StdEncoding.Strict().DecodeString(signature)
	if err != nil || len(decoded) < sha256.Size {
		return unsigned, nil, errors.New("the signature is missing or malformed")
	}
	return Digest(decoded), decoded[sha256.Size:], nil
}

// Verify returns an error unless a publisher has signed p.
func (p Proof) Verify(verifier Verifier) error {
	unsigned, value, err := decodeSignature(p.Signature)
	if err == nil {
		err = verifier.VerifyPublisherSignature(p.encodeMessage(unsigned), value)
	}
	if err != nil {
		return fmt.Errorf("verify %.128s/%.128s MSN %d: %w", p.Stream, p.Rendition, p.MSN, err)
	}
	return nil
}

// BuildSignature returns the signature of the frame that has the record r and the digest unsigned. It is "" if signer is nil.
func (r *Record) BuildSignature(signer Signer, unsigned Digest) (string, error) {
	if signer == nil {
		return "", nil
	}
	value, err := signer.Sign(r.buildProof("").encodeMessage(unsigned))
	if err != nil {
		return "", fmt.Errorf("sign MSN %d: %w", r.MSN, err)
	}
	return base64.StdEncoding.EncodeToString(slices.Concat(unsigned[:], value)), nil
}

// Sign returns a signed copy of s, which has another digest. It returns s if signer is nil.
func (s *Segment) Sign(signer Signer) (*Segment, error) {
	signature, err := s.BuildSignature(signer, s.Digest)
	if err != nil {
		return nil, err
	}
	return s.AttachSignature(signature)
}

// AttachSignature is Sign with a result of BuildSignature. It fails if that belongs to another frame.
func (s *Segment) AttachSignature(signature string) (*Segment, error) {
	return attachSignature(s, s.frame, signature, func(frame []byte, recordSize int) (*Segment, error) {
		return newSegment(s.Record, frame, recordSize), nil // The signature is no field of Record.
	})
}

// Sign is like Segment.Sign.
func (p *Part) Sign(signer Signer) (*Part, error) {
	signature, err := p.BuildSignature(signer, p.Digest)
	if err != nil {
		return nil, err
	}
	return attachSignature(p, p.frame, signature, decodePartFrame)
}

func attachSignature[Decoded any](unsigned *Decoded, frame []byte, signature string, decode func(frame []byte, recordSize int) (*Decoded, error)) (*Decoded, error) {
	if signature == "" {
		return unsigned, nil
	}
	if digest, _, err := decodeSignature(signature); err != nil || digest != Digest(frame[digestOffset:]) {
		return nil, fmt.Errorf("the signature does not belong to the frame with the digest %.16s", Digest(frame[digestOffset:]))
	}
	record, body := splitFrame(frame)
	record = slices.Concat(record[:len(record)-1], []byte(signaturePrefix+signature+signatureSuffix))
	signed, err := buildFrame(string(frame[:len(frameMagic)]), record, body)
	if err != nil {
		return nil, err
	}
	return decode(signed, len(record))
}

func splitFrame(frame []byte) (record, body []byte) {
	bodyOffset := preambleSize + binary.BigEndian.Uint32(frame[len(frameMagic):])
	return frame[preambleSize:bodyOffset], frame[bodyOffset:]
}

// cutSignature returns the encoded record of frame up to its signature, and the signature or "".
func cutSignature(frame []byte) (recordPrefix []byte, signature string) {
	record, _ := splitFrame(frame)
	if index := bytes.LastIndex(record, []byte(signaturePrefix)); index >= 0 {
		if value, hasSuffix := bytes.CutSuffix(record[index+len(signaturePrefix):], []byte(signatureSuffix)); hasSuffix {
			return record[:index], string(value)
		}
	}
	return nil, ""
}

// GetProof returns the proof of s, whose signature is empty if s is unsigned.
func (s *Segment) GetProof() Proof {
	_, signature := cutSignature(s.frame)
	return s.buildProof(signature)
}

// GetProof is like Segment.GetProof.
func (p *Part) GetProof() Proof {
	_, signature := cutSignature(p.frame)
	return p.buildProof(signature)
}

// VerifySignature returns an error that wraps ErrCorrupt unless a publisher has signed the record and body of s.
func (s *Segment) VerifySignature(verifier Verifier) error {
	return verifyFrame(s.frame, s.GetProof(), verifier)
}

// VerifySignature is like Segment.VerifySignature.
func (p *Part) VerifySignature(verifier Verifier) error {
	return verifyFrame(p.frame, p.GetProof(), verifier)
}

func verifyFrame(frame []byte, proof Proof, verifier Verifier) error {
	if err := proof.Verify(verifier); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	recordPrefix, _ := cutSignature(frame)
	_, body := splitFrame(frame)
	expected, _, _ := decodeSignature(proof.Signature)
	unsigned, err := buildFrame(string(frame[:len(frameMagic)]), slices.Concat(recordPrefix, []byte("}")), body)
	if err != nil || Digest(unsigned[digestOffset:]) != expected {
		return fmt.Errorf("%w: the signature of MSN %d covers another record or body", ErrCorrupt, proof.MSN)
	}
	return nil
}
