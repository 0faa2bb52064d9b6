package credentials

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

// A signature is "r | s | certificate (DER)", so that any bundle can verify it. Nobody can derive a second valid
// signature from it: the hash covers the certificate, and s is the lower of the two values that ECDSA accepts.
const scalarSize = 32

func hashSignedMessage(message, certificate []byte) []byte {
	certificateHash := sha256.Sum256(certificate)
	hash := sha256.Sum256(slices.Concat(message, certificateHash[:]))
	return hash[:]
}

func normalizeScalar(s *big.Int) *big.Int {
	if negated := new(big.Int).Sub(elliptic.P256().Params().N, s); negated.Cmp(s) < 0 {
		return negated
	}
	return s
}

// Sign signs message with the bundle's key. message must start with a context string of its own, because TLS uses that key too.
func (b *Bundle) Sign(message []byte) ([]byte, error) {
	own := &b.current.Load().certificate
	r, s, err := ecdsa.Sign(rand.Reader, own.PrivateKey.(*ecdsa.PrivateKey), hashSignedMessage(message, own.Leaf.Raw))
	if err != nil {
		return nil, err
	}
	return slices.Concat(r.FillBytes(make([]byte, scalarSize)), normalizeScalar(s).FillBytes(make([]byte, scalarSize)), own.Leaf.Raw), nil
}

// VerifyPublisherSignature returns an error unless signature is the result of Sign for message, from a trusted bundle with RolePublisher.
func (b *Bundle) VerifyPublisherSignature(message, signature []byte) error {
	if len(signature) <= 2*scalarSize {
		return fmt.Errorf("signature of %d bytes: expected more than %d", len(signature), 2*scalarSize)
	}
	certificate, err := x509.ParseCertificate(signature[2*scalarSize:])
	if err != nil {
		return fmt.Errorf("parse the signer's certificate: %w", err)
	}
	identity, err := b.current.Load().verifyCertificate(certificate, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return err
	}
	if identity.Role != RolePublisher {
		return fmt.Errorf("signer %q has the role %s, expected %s", identity.Name, identity.Role, RolePublisher)
	}
	r, s := new(big.Int).SetBytes(signature[:scalarSize]), new(big.Int).SetBytes(signature[scalarSize:2*scalarSize])
	if key, isECDSA := certificate.PublicKey.(*ecdsa.PublicKey); !isECDSA || normalizeScalar(s) != s || !ecdsa.Verify(key, hashSignedMessage(message, certificate.Raw), r, s) {
		return errors.New("the signature does not match the message")
	}
	return nil
}
