package credentials

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// RotationStep is one of the three steps that replace the authority and the session key.
// Bundles from consecutive steps accept each other, so nodes can take each step at different times.
type RotationStep string

// The steps, in order.
const (
	// StepAdd trusts a new generation while the old one still signs.
	StepAdd RotationStep = "add"
	// StepActivate signs with the new generation while the old one is still trusted.
	StepActivate RotationStep = "activate"
	// StepRetire discards the old generation.
	StepRetire RotationStep = "retire"
)

// GetNextStep returns the only step that Rotate accepts now.
func (a *Authority) GetNextStep() RotationStep {
	certificates := a.file.certificates
	switch {
	case len(certificates) == 1:
		return StepAdd
	case certificates[0].SerialNumber.Cmp(certificates[1].SerialNumber) < 0:
		return StepActivate
	}
	return StepRetire
}

// Rotate applies step. The caller then saves the authority and issues every bundle again.
func (a *Authority) Rotate(step RotationStep) error {
	if expected := a.GetNextStep(); step != expected {
		return fmt.Errorf("rotate credentials: expected step %s, got %s; the order is add, activate, retire", expected, step)
	}
	file := &a.file
	switch step {
	case StepAdd:
		return a.addGeneration()
	case StepActivate:
		slices.Reverse(file.certificates)
		slices.Reverse(file.privateKeys)
		slices.Reverse(file.sessionKeys)
	case StepRetire:
		file.certificates, file.privateKeys, file.sessionKeys = file.certificates[:1], file.privateKeys[:1], file.sessionKeys[:1]
	}
	return nil
}

// Generations names the trusted generations, the signing one first, as in "2,1".
func (a *Authority) Generations() string { return formatGenerations(a.file.certificates) }

// Generations is Authority.Generations at the time when the bundle was issued.
func (b *Bundle) Generations() string { return b.current.Load().generations }

// GetAuthorityDigest identifies the keys of Generations. An authority that was restored from a backup can give one number to two keys.
func (b *Bundle) GetAuthorityDigest() string { return b.current.Load().authorityDigest }

func computeAuthorityDigest(authorities []*x509.Certificate) string {
	digest := sha256.New()
	for _, authority := range authorities {
		digest.Write(authority.RawSubjectPublicKeyInfo)
	}
	return hex.EncodeToString(digest.Sum(nil)[:8])
}

// formatGenerations joins the serial numbers of authorities, which count generations from 1.
func formatGenerations(authorities []*x509.Certificate) string {
	numbers := make([]string, len(authorities))
	for index, authority := range authorities {
		numbers[index] = authority.SerialNumber.String()
	}
	return strings.Join(numbers, ",")
}
