package jwtauth

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"
)

// Description is a Verifier without its secrets, so any node may receive it. Equal verifiers have equal descriptions.
type Description struct {
	// PublicKeys are in PKIX DER.
	PublicKeys [][]byte `json:"public_keys,omitempty"`
	// SecretDigests identify the HMAC secrets.
	SecretDigests [][]byte `json:"secret_digests,omitempty"`
	Issuer        string   `json:"issuer,omitempty"`
	Audience      string   `json:"audience,omitempty"`
}

// computeSecretDigest has a prefix, because HMAC replaces a long secret with its plain SHA-256, which could therefore sign.
func computeSecretDigest(secret []byte) []byte {
	digest := sha256.Sum256(slices.Concat([]byte("segrelay JWT secret digest 1\x00"), secret))
	return digest[:]
}

// Describe returns the description of v.
func (v *Verifier) Describe() Description {
	description := Description{Issuer: v.issuer, Audience: v.audience}
	for _, key := range v.keys {
		if secret, isSecret := key.([]byte); isSecret {
			description.SecretDigests = append(description.SecretDigests, computeSecretDigest(secret))
		} else {
			encoded, _ := x509.MarshalPKIXPublicKey(key) // The key was parsed from this form.
			description.PublicKeys = append(description.PublicKeys, encoded)
		}
	}
	for _, list := range []*[][]byte{&description.PublicKeys, &description.SecretDigests} {
		slices.SortFunc(*list, bytes.Compare)
		*list = slices.CompactFunc(*list, bytes.Equal)
	}
	return description
}

// NewVerifier returns the verifier that description describes, with those of its secrets that local holds. local may be nil.
func NewVerifier(description Description, local *Verifier) (*Verifier, error) {
	verifier := &Verifier{issuer: description.Issuer, audience: description.Audience}
	for index, encoded := range description.PublicKeys {
		key, err := x509.ParsePKIXPublicKey(encoded)
		if err != nil {
			return nil, fmt.Errorf("public key %d: %w", index+1, err)
		}
		verifier.keys = append(verifier.keys, key)
	}
	for _, digest := range description.SecretDigests {
		if secret := local.findSecret(digest); secret != nil {
			verifier.keys = append(verifier.keys, secret)
		} else {
			verifier.lacksSecret = true
		}
	}
	return verifier, nil
}

// findSecret returns the secret with the given digest, or nil. v may be nil.
func (v *Verifier) findSecret(digest []byte) []byte {
	if v == nil {
		return nil
	}
	for _, key := range v.keys {
		if secret, isSecret := key.([]byte); isSecret && bytes.Equal(computeSecretDigest(secret), digest) {
			return secret
		}
	}
	return nil
}

// LacksSecret reports whether v was described with a secret that the node does not hold.
func (v *Verifier) LacksSecret() bool { return v.lacksSecret }

// HasKey reports whether v can accept any JWT.
func (v *Verifier) HasKey() bool { return len(v.keys) > 0 }
