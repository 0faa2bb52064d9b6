package testutil

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
)

// Certificate is a self-signed server certificate for 127.0.0.1 and localhost.
type Certificate struct {
	CertPath, KeyPath config.Path
	// Roots trusts the certificate.
	Roots *x509.CertPool
}

// WriteCertificate writes a new Certificate into a temporary directory.
func WriteCertificate(t testing.TB) Certificate {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	Must(t, err)
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "localhost " + rand.Text()},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().Add(90 * 24 * time.Hour),
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	Must(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	Must(t, err)
	directory := t.TempDir()
	certificate := Certificate{
		CertPath: config.Path(filepath.Join(directory, "cert.pem")),
		KeyPath:  config.Path(filepath.Join(directory, "key.pem")),
		Roots:    x509.NewCertPool(),
	}
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	certificate.Roots.AppendCertsFromPEM(certificatePEM)
	Must(t, os.WriteFile(string(certificate.CertPath), certificatePEM, 0o600))
	Must(t, os.WriteFile(string(certificate.KeyPath), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
	return certificate
}
