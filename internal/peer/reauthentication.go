package peer

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/listener"
)

// After a reload, each end closes the connections whose other end it no longer trusts. In a rotation that would be every
// connection at once, because all began with the old certificates. The client therefore exchanges proofs of the present ones.

const (
	proofPath     = "/v1/credentials"
	maxProofBytes = 16 << 10
	// The labels of the keying material (RFC 5705) that each end signs.
	clientProofLabel, serverProofLabel = "EXPERIMENTAL segrelay client", "EXPERIMENTAL segrelay server"
	keyingMaterialSize                 = 32
)

// certificateProof shows that one end of a TLS connection holds the private key of Certificate. It is invalid on any other connection.
type certificateProof struct {
	Certificate []byte `json:"certificate"`
	Signature   []byte `json:"signature"`
}

func encodeProof(own *tls.Certificate, state *tls.ConnectionState, label string) ([]byte, error) {
	material, err := state.ExportKeyingMaterial(label, nil, keyingMaterialSize)
	if err != nil {
		return nil, err
	}
	signature, err := crypto.SignMessage(own.PrivateKey.(crypto.Signer), rand.Reader, material, crypto.SHA256)
	if err != nil {
		return nil, err
	}
	return json.Marshal(certificateProof{own.Certificate[0], signature})
}

// remoteCredential holds the newest certificate that the other end of a connection has proven.
type remoteCredential struct {
	tlsConfig *tls.Config
	// state has that certificate in PeerCertificates. It is nil before the first request or response.
	state atomic.Pointer[tls.ConnectionState]
}

// isRetired reports whether the present bundle refuses the certificate.
func (c *remoteCredential) isRetired() bool {
	state := c.state.Load()
	return state != nil && c.tlsConfig.VerifyConnection(*state) != nil
}

// acceptProof replaces the certificate with that of the proof in body, if it is trusted and has the same subject.
func (c *remoteCredential) acceptProof(body io.Reader, label string) error {
	var proof certificateProof
	if err := json.NewDecoder(io.LimitReader(body, maxProofBytes)).Decode(&proof); err != nil {
		return err
	}
	certificate, err := x509.ParseCertificate(proof.Certificate)
	if err != nil {
		return err
	}
	state := *c.state.Load()
	if !bytes.Equal(certificate.RawSubject, state.PeerCertificates[0].RawSubject) {
		return errors.New("expected a certificate with the subject of the handshake's")
	}
	state.PeerCertificates = []*x509.Certificate{certificate}
	material, err := state.ExportKeyingMaterial(label, nil, keyingMaterialSize)
	if err := errors.Join(err, c.tlsConfig.VerifyConnection(state), certificate.CheckSignature(x509.ECDSAWithSHA256, material, proof.Signature)); err != nil {
		return err
	}
	c.state.Store(&state)
	return nil
}

// clientCredential is a server's view of one connection.
type clientCredential struct {
	remoteCredential
	admission  sync.Once
	isAdmitted bool
}

type credentialKey struct{}

// trackClient is the http.Server.ConnContext hook, and untrackClient the ConnState hook.
func (s *Server) trackClient(ctx context.Context, connection net.Conn) context.Context {
	credential := &clientCredential{remoteCredential: remoteCredential{tlsConfig: s.tlsConfig}}
	s.clients.Store(connection, credential)
	return context.WithValue(listener.AttachConnection(ctx, connection), credentialKey{}, credential)
}

func (s *Server) untrackClient(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		s.clients.Delete(connection)
	}
}

// admitClient registers the certificate at a connection's first request. It returns false, and closes the
// connection, if a reload has retired the certificate since the handshake.
func admitClient(r *http.Request) bool {
	credential := r.Context().Value(credentialKey{}).(*clientCredential)
	credential.admission.Do(func() {
		credential.state.Store(r.TLS)
		if credential.isAdmitted = !credential.isRetired(); credential.isAdmitted {
			listener.MarkAuthenticated(listener.GetConnection(r.Context()))
		} else {
			closeSocket(listener.GetConnection(r.Context()))
		}
	})
	return credential.isAdmitted
}

// closeSocket closes connection without the TLS alert, whose write can block.
func closeSocket(connection net.Conn) { connection.(*tls.Conn).NetConn().Close() }

// CloseRetiredConnections closes the connections of the clients that the TLS configuration no longer accepts.
func (s *Server) CloseRetiredConnections() {
	for connection, credential := range s.clients.Range {
		if credential.(*clientCredential).isRetired() {
			closeSocket(connection.(net.Conn))
		}
	}
}

func (s *Server) serveProof(w http.ResponseWriter, r *http.Request) {
	// A client that is ahead in a rotation keeps its previous certificate here, and still needs this node's proof.
	_ = r.Context().Value(credentialKey{}).(*clientCredential).acceptProof(r.Body, clientProofLabel)
	own, _ := s.tlsConfig.GetCertificate(nil) // A bundle's function never fails.
	if proof, err := encodeProof(own, r.TLS, serverProofLabel); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	} else {
		w.Write(proof)
	}
}

// serverCredential is a client's view of both ends' certificates.
type serverCredential struct {
	remoteCredential
	// checkedAgainst is the client's certificate at the last check. Each reload of a bundle yields another pointer.
	checkedAgainst atomic.Pointer[tls.Certificate]
	// exchangeMu keeps an older proof from replacing a newer one.
	exchangeMu sync.Mutex
}

// getOwnCertificate returns nil for a configuration that has no client certificate.
func (c *serverCredential) getOwnCertificate() (own *tls.Certificate) {
	if c.tlsConfig.GetClientCertificate != nil {
		own, _ = c.tlsConfig.GetClientCertificate(nil) // A bundle's function never fails.
	}
	return own
}

// reauthenticateAfterReload is called at each read, which the pings cause at least every pingInterval.
func (c *Conn) reauthenticateAfterReload() {
	if own := c.credential.getOwnCertificate(); c.credential.state.Load() != nil && c.credential.checkedAgainst.Swap(own) != own {
		go func() {
			closeIfRetired := func() {
				if c.credential.isRetired() {
					c.Close()
				}
			}
			defer time.AfterFunc(connectTimeout, closeIfRetired).Stop()
			_ = c.exchangeProofs() // After an error, the server's previous certificate decides.
			closeIfRetired()
		}()
	}
}

func (c *Conn) exchangeProofs() error {
	c.credential.exchangeMu.Lock()
	defer c.credential.exchangeMu.Unlock()
	proof, err := encodeProof(c.credential.getOwnCertificate(), c.credential.state.Load(), clientProofLabel)
	if err != nil {
		return err
	}
	response, err := c.Do(context.Background(), http.MethodPost, proofPath, bytes.NewReader(proof))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return c.credential.acceptProof(response.Body, serverProofLabel)
}
