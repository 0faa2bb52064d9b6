package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http/httptest"
	"testing"
)

func TestEdgeCallAcceptsOnlyAnEdgeOrATrustedProxy(t *testing.T) {
	authority := newAuthority(t)
	caller := issueBundle(t, authority, Identity{"edge-2", RoleEdge})
	for _, test := range []struct {
		name string
		// bundle is nil for a proxy, which presents httptest's certificate for 127.0.0.1.
		bundle                      *Bundle
		host                        string
		trustsProxy, expectsSuccess bool
	}{
		{"edge", issueBundle(t, authority, edgeIdentity), "edge.invalid", false, true},
		{"edge of another cluster", issueBundle(t, newAuthority(t), edgeIdentity), "edge.invalid", true, false},
		{"shield", issueBundle(t, authority, shieldIdentity), "edge.invalid", true, false},
		{"trusted proxy", nil, "127.0.0.1", true, true},
		{"trusted proxy of another host", nil, "192.0.2.1", true, false},
		{"untrusted proxy", nil, "127.0.0.1", false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			server := httptest.NewUnstartedServer(nil)
			if test.bundle != nil {
				server.TLS = &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
					return test.bundle.FindEdgeCallCertificate(hello), nil
				}}
			}
			server.StartTLS()
			defer server.Close()
			roots := x509.NewCertPool()
			if test.trustsProxy {
				roots.AddCert(server.Certificate())
			}
			connection, err := tls.Dial("tcp", server.Listener.Addr().String(), caller.NewEdgeCallTLS(test.host, roots))
			if test.expectsSuccess {
				must(t, err)
				connection.Close()
			} else if _, isRejected := errors.AsType[*tls.CertificateVerificationError](err); !isRejected {
				t.Errorf("expected a CertificateVerificationError, got %v", err)
			}
		})
	}
}
