package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/testutil"
)

const rotationTimeout = 10 * time.Second

// rotationFixture is one connection from the bundle child to a server with the bundle parent.
type rotationFixture struct {
	t             *testing.T
	authority     *credentials.Authority
	directory     config.Path
	parent, child *credentials.Bundle
	server        *Server
	conn          *Conn
}

func newRotationFixture(t *testing.T) *rotationFixture {
	authority, err := credentials.NewAuthority()
	testutil.Must(t, err)
	f := &rotationFixture{t: t, authority: authority, directory: config.Path(t.TempDir())}
	issueBundle := func(role credentials.Role) *credentials.Bundle {
		testutil.Must(t, authority.IssueBundles(f.directory, credentials.Identity{Name: string(role), Role: role}))
		bundle, err := credentials.Load(f.directory, string(role))
		testutil.Must(t, err)
		return bundle
	}
	f.parent, f.child = issueBundle(credentials.RoleShield), issueBundle(credentials.RoleEdge)
	f.server, err = Listen(ServerOptions{Address: "127.0.0.1:0", TLS: f.parent.ServerTLS(), Store: cache.NewStore(cache.Limits{}), Logger: slog.New(slog.DiscardHandler)})
	testutil.Must(t, err)
	f.server.Start(nil)
	t.Cleanup(f.server.Close)
	f.conn = f.dialServer()
	return f
}

func (f *rotationFixture) dialServer() *Conn {
	conn, err := Dial(f.t.Context(), f.server.Addr().String(), f.child.ClientTLS(f.parent.Identity().Name))
	testutil.Must(f.t, err)
	f.t.Cleanup(conn.Close)
	testutil.Must(f.t, sendPing(conn))
	return conn
}

func sendPing(conn *Conn) error {
	response, err := conn.Do(context.Background(), http.MethodGet, "/v1/ping", nil)
	if err == nil {
		response.Body.Close()
	}
	return err
}

// rotateBundles takes step, and reloads only bundles.
func (f *rotationFixture) rotateBundles(step credentials.RotationStep, bundles ...*credentials.Bundle) {
	testutil.Must(f.t, f.authority.Rotate(step))
	for _, bundle := range bundles {
		testutil.Must(f.t, errors.Join(f.authority.IssueBundles(f.directory, bundle.Identity()), bundle.Reload()))
	}
	f.server.CloseRetiredConnections()
}

func TestConnectionOfARetiredCredentialCloses(t *testing.T) {
	for _, retiredEnd := range []string{"child", "parent"} {
		f := newRotationFixture(t)
		rotated := map[string]*credentials.Bundle{"child": f.parent, "parent": f.child}[retiredEnd]
		for range 3 {
			f.rotateBundles(f.authority.GetNextStep(), rotated)
		}
		testutil.WaitUntil(t, rotationTimeout, func() error {
			if sendPing(f.conn) == nil {
				return errors.New("the connection of the retired " + retiredEnd + " is open")
			}
			return nil
		})
	}
}

func TestRotationOfBothEndsKeepsTheirConnection(t *testing.T) {
	f := newRotationFixture(t)
	f.rotateBundles(credentials.StepAdd, f.parent, f.child)
	f.rotateBundles(credentials.StepActivate, f.parent, f.child)
	clientCertificate := f.conn.credential.getOwnCertificate().Leaf
	testutil.WaitUntil(t, rotationTimeout, func() error {
		testutil.Must(t, sendPing(f.conn))
		for _, credential := range f.server.clients.Range {
			if !credential.(*clientCredential).state.Load().PeerCertificates[0].Equal(clientCertificate) {
				return errors.New("the server lacks the client's new certificate")
			}
		}
		return nil
	})
	f.rotateBundles(credentials.StepRetire, f.parent, f.child)
	serverCertificate, err := f.server.tlsConfig.GetCertificate(nil)
	testutil.Must(t, err)
	testutil.WaitUntil(t, rotationTimeout, func() error {
		if testutil.Must(t, sendPing(f.conn)); !f.conn.credential.state.Load().PeerCertificates[0].Equal(serverCertificate.Leaf) {
			return errors.New("the client lacks the server's new certificate")
		}
		return nil
	})
	testutil.Must(t, sendPing(f.conn))
}

func TestProofIsValidOnlyForItsConnectionDirectionAndSubject(t *testing.T) {
	f := newRotationFixture(t)
	credential := &f.conn.credential
	serverCertificate, err := f.server.tlsConfig.GetCertificate(nil)
	testutil.Must(t, err)
	for name, test := range map[string]struct {
		certificate *tls.Certificate
		conn        *Conn
		label       string
	}{
		"valid":              {serverCertificate, f.conn, serverProofLabel},
		"another connection": {serverCertificate, f.dialServer(), serverProofLabel},
		"another direction":  {serverCertificate, f.conn, clientProofLabel},
		"another subject":    {credential.getOwnCertificate(), f.conn, serverProofLabel},
	} {
		proof, err := encodeProof(test.certificate, test.conn.credential.state.Load(), test.label)
		testutil.Must(t, err)
		if err := credential.acceptProof(bytes.NewReader(proof), serverProofLabel); (err == nil) != (name == "valid") {
			t.Errorf("%s: got the error %v", name, err)
		}
	}
}
