package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
)

// Edges call each other on their public URLs, whose certificates only the viewers need to trust. A caller therefore
// offers edgeCallProtocol in its ALPN list, and the other edge presents its certificate of the cluster instead. The
// protocol is never selected, and the server name stays the public one, so a proxy in between works as for a viewer.
const edgeCallProtocol = "segrelay-edge"

// FindEdgeCallCertificate returns the bundle's certificate if hello comes from a result of NewEdgeCallTLS, or else nil.
func (b *Bundle) FindEdgeCallCertificate(hello *tls.ClientHelloInfo) *tls.Certificate {
	if !slices.Contains(hello.SupportedProtos, edgeCallProtocol) {
		return nil
	}
	return &b.current.Load().certificate
}

// NewEdgeCallTLS returns a new configuration for the viewer port at host. It accepts any edge of the cluster, because
// several may share a URL, or a proxy whose certificate is valid for host under proxyRoots. nil selects the system's roots.
func (b *Bundle) NewEdgeCallTLS(host string, proxyRoots *x509.CertPool) *tls.Config {
	return &tls.Config{
		ServerName: host,
		NextProtos: []string{edgeCallProtocol, "http/1.1"},
		// VerifyConnection verifies the chain, because the two kinds of certificate have different roots.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if identity, err := b.verifyPeer(state, x509.ExtKeyUsageServerAuth); err == nil && identity.Role == RoleEdge {
				return nil
			}
			options := x509.VerifyOptions{DNSName: host, Roots: proxyRoots, Intermediates: x509.NewCertPool()}
			for _, intermediate := range state.PeerCertificates[1:] { // crypto/tls has rejected an empty chain.
				options.Intermediates.AddCert(intermediate)
			}
			if _, err := state.PeerCertificates[0].Verify(options); err != nil {
				err = fmt.Errorf("host %s is neither an edge of the cluster nor a trusted proxy: %w", host, err)
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}
