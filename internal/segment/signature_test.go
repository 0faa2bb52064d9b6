package segment

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"testing"
)

// hashSigner stands for a key pair. Its signature is the hash of the message.
type hashSigner struct{}

func (hashSigner) Sign(message []byte) ([]byte, error) {
	hash := sha256.Sum256(message)
	return hash[:], nil
}

func (s hashSigner) VerifyPublisherSignature(message, signature []byte) error {
	if expected, _ := s.Sign(message); !bytes.Equal(signature, expected) {
		return errors.New("wrong signature")
	}
	return nil
}

func TestSignatureCoversEveryByteOfTheFrame(t *testing.T) {
	unsigned, err := Seal(Record{Stream: "final", Rendition: "720p", MSN: 7, Kind: KindMedia, Title: `,"signature":"x"}`}, []byte("body"))
	if err != nil {
		t.Fatal(err)
	}
	signed, err := unsigned.Sign(hashSigner{})
	if err != nil || signed.VerifySignature(hashSigner{}) != nil || unsigned.VerifySignature(hashSigner{}) == nil {
		t.Fatalf("expected only the signed frame to verify; Sign returned %v", err)
	}
	record, body := splitFrame(signed.frame)
	changes := [][2][]byte{{record, []byte("bodY")}, {append(bytes.Clone(record[:len(record)-1]), `,"title":"x"}`...), body}, {append([]byte(" "), record...), body}}
	for index := range record {
		changed := bytes.Clone(record)
		changed[index] ^= 1
		changes = append(changes, [2][]byte{changed, body})
	}
	for _, change := range changes {
		frame, _ := buildFrame(frameMagic, change[0], change[1])
		if forged, err := Read(bytes.NewReader(frame)); err == nil && !errors.Is(forged.VerifySignature(hashSigner{}), ErrCorrupt) {
			t.Errorf("the signature verifies for the record %s and the body %q", change[0], change[1])
		}
	}
	if _, err := signed.AttachSignature(signed.GetProof().Signature); err == nil {
		t.Error("expected an error for the signature of another frame")
	}
}
