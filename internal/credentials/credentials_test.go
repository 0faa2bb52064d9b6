package credentials

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
)

var (
	shieldIdentity    = Identity{"shield-1", RoleShield}
	edgeIdentity      = Identity{"edge-1", RoleEdge}
	publisherIdentity = Identity{config.PublisherName, RolePublisher}
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newAuthority(t *testing.T) *Authority {
	authority, err := NewAuthority()
	must(t, err)
	return authority
}

func issueBundle(t *testing.T, authority *Authority, identity Identity) *Bundle {
	directory := config.Path(t.TempDir())
	must(t, authority.IssueBundles(directory, identity))
	bundle, err := Load(directory, identity.Name)
	must(t, err)
	return bundle
}

// runHandshake returns the client's identity as the server sees it, and the errors of both ends.
func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (Identity, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	must(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer connection.Close()
	clientError := make(chan error, 1)
	go func() { clientError <- tls.Client(connection, clientConfig).Handshake() }()
	accepted, err := listener.Accept()
	must(t, err)
	defer accepted.Close()
	server := accepted.(*tls.Conn)
	if err := errors.Join(server.Handshake(), <-clientError); err != nil {
		return Identity{}, err
	}
	return IdentifyPeer(new(server.ConnectionState()))
}

func TestHandshakeIdentifiesBothEnds(t *testing.T) {
	authority := newAuthority(t)
	shield, edge, publisher := issueBundle(t, authority, shieldIdentity), issueBundle(t, authority, edgeIdentity), issueBundle(t, authority, publisherIdentity)
	for _, client := range []*Bundle{edge, publisher} {
		if actual, err := runHandshake(t, client.ClientTLS("shield-1"), shield.ServerTLS()); err != nil || actual != client.Identity() {
			t.Errorf("expected %v, got %v, %v", client.Identity(), actual, err)
		}
	}
	otherAuthority := newAuthority(t)
	foreignClient := issueBundle(t, otherAuthority, edgeIdentity).ClientTLS("shield-1")
	foreignClient.VerifyConnection = nil
	foreignServer := issueBundle(t, otherAuthority, shieldIdentity).ServerTLS()
	foreignServer.VerifyConnection = nil
	for name, configs := range map[string][2]*tls.Config{
		"server with another name":  {edge.ClientTLS("shield-2"), shield.ServerTLS()},
		"publisher as server":       {edge.ClientTLS(config.PublisherName), publisher.ServerTLS()},
		"client of another cluster": {foreignClient, shield.ServerTLS()},
		"server of another cluster": {edge.ClientTLS("shield-1"), foreignServer},
		"no client certificate":     {{InsecureSkipVerify: true}, shield.ServerTLS()},
	} {
		if _, err := runHandshake(t, configs[0], configs[1]); err == nil {
			t.Errorf("%s: expected a handshake error", name)
		}
	}
}

func TestBundleHoldsOnlyTheSecretsOfItsRole(t *testing.T) {
	authority := newAuthority(t)
	edge := issueBundle(t, authority, edgeIdentity)
	content, err := os.ReadFile(edge.path)
	must(t, err)
	authorityKey, err := x509.MarshalECPrivateKey(authority.file.privateKeys[0])
	must(t, err)
	if bytes.Contains(content, pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: authorityKey})) {
		t.Error("the bundle contains the authority's private key")
	}
	info, err := os.Stat(edge.path)
	must(t, err)
	if info.Mode().Perm() != 0o600 {
		t.Errorf("expected mode 0600, got %v", info.Mode())
	}
	if keys := issueBundle(t, authority, publisherIdentity).SessionKeys(); len(keys) != 0 {
		t.Errorf("expected no session key for a publisher, got %d", len(keys))
	}
}

func TestFailedReloadKeepsTheOldContent(t *testing.T) {
	authority := newAuthority(t)
	shield, edge := issueBundle(t, authority, shieldIdentity), issueBundle(t, authority, edgeIdentity)
	content, err := os.ReadFile(edge.path)
	must(t, err)
	otherContent, err := os.ReadFile(shield.path)
	must(t, err)
	invalidContents := [][]byte{otherContent}
	for length := 0; length < len(content)-1; length += 37 {
		invalidContents = append(invalidContents, content[:length])
	}
	for _, invalid := range invalidContents {
		must(t, os.WriteFile(edge.path, invalid, 0o600))
		if err := edge.Reload(); err == nil || !strings.Contains(err.Error(), edge.path) {
			t.Fatalf("%d bytes: expected an error that names the file, got %v", len(invalid), err)
		}
	}
	_, err = runHandshake(t, edge.ClientTLS("shield-1"), shield.ServerTLS())
	must(t, err)
	must(t, os.WriteFile(edge.path, append([]byte("\ufeff"), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))...), 0o600))
	must(t, edge.Reload())
}

func TestConsecutiveRotationStepsInteroperate(t *testing.T) {
	authority, authorityPath := newAuthority(t), filepath.Join(t.TempDir(), AuthorityFileName)
	shield, edge, neverRotated := issueBundle(t, authority, shieldIdentity), issueBundle(t, authority, edgeIdentity), issueBundle(t, authority, edgeIdentity)
	clientConfig, serverConfig := edge.ClientTLS("shield-1"), shield.ServerTLS()
	verifiesSessions := func(verifier, signer *Bundle) bool {
		return slices.ContainsFunc(verifier.SessionKeys(), func(key []byte) bool { return bytes.Equal(key, signer.SessionKeys()[0]) })
	}
	for index, step := range []RotationStep{StepAdd, StepActivate, StepRetire, StepAdd, StepActivate, StepRetire} {
		must(t, authority.Rotate(step))
		if authority.Rotate(step) == nil {
			t.Fatalf("step %s was accepted twice", step)
		}
		must(t, authority.Save(authorityPath))
		var err error
		authority, err = LoadAuthority(authorityPath)
		must(t, err)
		for _, bundle := range [][]*Bundle{{shield, edge}, {edge, shield}}[index/3] {
			must(t, authority.IssueBundles(config.Path(filepath.Dir(bundle.path)), bundle.Identity()))
			must(t, bundle.Reload())
			if _, err := runHandshake(t, clientConfig, serverConfig); err != nil || !verifiesSessions(shield, edge) || !verifiesSessions(edge, shield) {
				t.Fatalf("step %s on %s: generations %s and %s do not accept each other: %v", step, bundle.name, shield.Generations(), edge.Generations(), err)
			}
		}
	}
	if _, err := runHandshake(t, neverRotated.ClientTLS("shield-1"), serverConfig); err == nil || verifiesSessions(shield, neverRotated) || shield.Generations() != "3" {
		t.Fatalf("expected generation 3 to refuse generation 1, got generations %s and error %v", shield.Generations(), err)
	}
}
