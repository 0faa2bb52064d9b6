package credentials

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"time"

	"github.com/segrelay/segrelay/internal/config"
)

// AuthorityFileName is the name of the authority file beside a generated cluster file.
const AuthorityFileName = "authority.pem"

const (
	authorityLifetime   = 20 * 365 * 24 * time.Hour
	certificateLifetime = 2 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates so that a node with a slow clock accepts them.
	clockSkewAllowance = 30 * 24 * time.Hour
)

// Authority holds the keys that issue bundles. It never belongs on a node.
// Each generation is one authority certificate, its private key and one session key.
// The first generation signs, and all are trusted.
type Authority struct {
	file keyFile
}

// NewAuthority returns an authority with one random generation.
func NewAuthority() (*Authority, error) {
	authority := &Authority{}
	return authority, authority.addGeneration()
}

// LoadAuthority reads the file that Save wrote.
func LoadAuthority(path string) (*Authority, error) {
	file, err := readKeyFile(path)
	if err != nil {
		return nil, fmt.Errorf("load authority: %w", err)
	}
	if count := len(file.certificates); count == 0 || count != len(file.privateKeys) || count != len(file.sessionKeys) {
		return nil, fmt.Errorf("load authority: %s: expected equal, nonzero numbers of certificates, private keys and session keys, got %d, %d and %d",
			path, count, len(file.privateKeys), len(file.sessionKeys))
	}
	return &Authority{file: *file}, nil
}

// Save writes the authority to path atomically.
func (a *Authority) Save(path string) error {
	if err := a.file.write(path); err != nil {
		return fmt.Errorf("save authority: %w", err)
	}
	return nil
}

func (a *Authority) addGeneration() error {
	number := big.NewInt(1)
	if len(a.file.certificates) > 0 {
		number.Add(number, a.file.certificates[0].SerialNumber)
	}
	certificate, key, err := createCertificate(&x509.Certificate{
		SerialNumber:          number,
		Subject:               pkix.Name{CommonName: "segrelay authority " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, authorityLifetime, nil, nil)
	if err != nil {
		return err
	}
	sessionKey := make([]byte, sessionKeySize)
	rand.Read(sessionKey)
	a.file.certificates = append(a.file.certificates, certificate)
	a.file.privateKeys = append(a.file.privateKeys, key)
	a.file.sessionKeys = append(a.file.sessionKeys, sessionKey)
	return nil
}

// IssueBundles writes a bundle with a new key and certificate for each identity into directory,
// replacing any that exists. Only nodes can act as TLS servers and receive the session keys.
func (a *Authority) IssueBundles(directory config.Path, identities ...Identity) error {
	for _, identity := range identities {
		template := &x509.Certificate{
			Subject:     pkix.Name{CommonName: identity.Name, OrganizationalUnit: []string{string(identity.Role)}},
			DNSNames:    []string{identity.Name},
			KeyUsage:    x509.KeyUsageDigitalSignature,
			ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		}
		var bundle keyFile
		if identity.Role.IsNode() {
			template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
			bundle.sessionKeys = a.file.sessionKeys
		}
		certificate, key, err := createCertificate(template, certificateLifetime, a.file.certificates[0], a.file.privateKeys[0])
		if err != nil {
			return err
		}
		bundle.certificates = append([]*x509.Certificate{certificate}, a.file.certificates...)
		bundle.privateKeys = []*ecdsa.PrivateKey{key}
		if err := bundle.write(GetBundlePath(directory, identity.Name)); err != nil {
			return fmt.Errorf("write credentials of %s: %w", identity.Name, err)
		}
	}
	return nil
}

// createCertificate generates a key and signs template with issuerKey. A nil issuer self-signs.
func createCertificate(template *x509.Certificate, lifetime time.Duration, issuer *x509.Certificate, issuerKey *ecdsa.PrivateKey) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, fmt.Errorf("generate key for %q: %w", template.Subject.CommonName, err)
	}
	if issuer == nil {
		issuer, issuerKey = template, key
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkewAllowance), time.Now().Add(lifetime)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, &key.PublicKey, issuerKey)
	if err != nil {
		return nil, nil, fmt.Errorf("sign certificate for %q: %w", template.Subject.CommonName, err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	return certificate, key, err
}
