package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/config"
)

// Bundle is one identity's private key and certificate, the trusted authority certificates
// and, for nodes, the session keys. It is one PEM file, so replacing it is atomic.
// A Bundle is safe for concurrent use.
type Bundle struct {
	path, name string
	current    atomic.Pointer[bundleContent]
}

type bundleContent struct {
	identity    Identity
	certificate tls.Certificate
	authorities *x509.CertPool
	sessionKeys [][]byte
	generations string
	// authorityDigest is the result of GetAuthorityDigest.
	authorityDigest string
}

// GetBundlePath returns the path of the bundle of name in directory.
func GetBundlePath(directory config.Path, name string) string {
	return filepath.Join(string(directory), name+".pem")
}

// Load reads the bundle of name, which is a node's name, config.PublisherName or config.OperatorName.
func Load(directory config.Path, name string) (*Bundle, error) {
	bundle := &Bundle{path: GetBundlePath(directory, name), name: name}
	if err := bundle.Reload(); err != nil {
		return nil, err
	}
	return bundle, nil
}

// Reload reads the file again. Later handshakes use the new content, also with a tls.Config
// obtained earlier; established connections continue. On an error the old content stays in use.
func (b *Bundle) Reload() error {
	content, err := readBundle(b.path, b.name)
	if previous := b.current.Load(); err == nil && previous != nil && content.identity != previous.identity {
		err = fmt.Errorf("%s: expected the role %s, got %s", b.path, previous.identity.Role, content.identity.Role)
	}
	if err != nil {
		return fmt.Errorf("load credentials of %s: %w", b.name, err)
	}
	b.current.Store(content)
	return nil
}

func readBundle(path, name string) (*bundleContent, error) {
	file, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	if len(file.privateKeys) != 1 || len(file.certificates) < 2 {
		return nil, fmt.Errorf("%s: expected 1 private key and at least 2 certificates, got %d and %d", path, len(file.privateKeys), len(file.certificates))
	}
	leaf, key := file.certificates[0], file.privateKeys[0]
	content := &bundleContent{
		certificate: tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf},
		authorities: x509.NewCertPool(),
		sessionKeys: file.sessionKeys,
		generations: formatGenerations(file.certificates[1:]),

		authorityDigest: computeAuthorityDigest(file.certificates[1:]),
	}
	for _, authority := range file.certificates[1:] {
		content.authorities.AddCert(authority)
	}
	content.identity, err = content.verifyCertificate(leaf, x509.ExtKeyUsageClientAuth)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case content.identity.Name != name:
		return nil, fmt.Errorf("%s: expected a certificate for %q, got one for %q", path, name, content.identity.Name)
	case !key.PublicKey.Equal(leaf.PublicKey):
		return nil, fmt.Errorf("%s: the private key does not match the certificate", path)
	case content.identity.Role.IsNode() && len(content.sessionKeys) == 0:
		return nil, fmt.Errorf("%s: expected at least one session key", path)
	}
	return content, nil
}

func (c *bundleContent) verifyCertificate(certificate *x509.Certificate, usage x509.ExtKeyUsage) (Identity, error) {
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: c.authorities, KeyUsages: []x509.ExtKeyUsage{usage}}); err != nil {
		return Identity{}, fmt.Errorf("verify certificate of %q: %w", certificate.Subject.CommonName, err)
	}
	return parseIdentity(certificate)
}

// Identity returns the name and role in the bundle's certificate.
func (b *Bundle) Identity() Identity { return b.current.Load().identity }

// NotAfter returns the time at which the bundle's certificate expires.
func (b *Bundle) NotAfter() time.Time { return b.current.Load().certificate.Leaf.NotAfter }

// SessionKeys returns the 32-byte keys for viewer session tokens. The first signs, and all verify.
// The call is one atomic load. The caller must not modify the result.
func (b *Bundle) SessionKeys() [][]byte { return b.current.Load().sessionKeys }

// ServerTLS returns a new configuration that accepts any identity of the cluster.
// Handlers authorize requests with IdentifyPeer.
func (b *Bundle) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection verifies the chain, because ClientCAs cannot change after a reload.
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &b.current.Load().certificate, nil },
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := b.verifyPeer(state, x509.ExtKeyUsageClientAuth)
			return err
		},
	}
}

// ClientTLS returns a new configuration that accepts only the node called peerName, at any address.
func (b *Bundle) ClientTLS(peerName string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection verifies the chain and the name, because RootCAs cannot change after a reload.
		InsecureSkipVerify: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &b.current.Load().certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			identity, err := b.verifyPeer(state, x509.ExtKeyUsageServerAuth)
			if err == nil && identity.Name != peerName {
				return fmt.Errorf("verify peer: expected node %q, got %q", peerName, identity.Name)
			}
			return err
		},
	}
}

func (b *Bundle) verifyPeer(state tls.ConnectionState, usage x509.ExtKeyUsage) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("verify peer: no certificate")
	}
	return b.current.Load().verifyCertificate(state.PeerCertificates[0], usage)
}
