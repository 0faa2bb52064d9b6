package admission

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// createSigningKey returns the settings of a new public key or secret, and the query of a join that it permits.
func createSigningKey(t *testing.T, isSecret bool) (settings *config.JWT, query string) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testutil.Must(t, err)
	encoded, err := x509.MarshalPKIXPublicKey(publicKey)
	testutil.Must(t, err)
	paths := []config.Path{config.Path(filepath.Join(t.TempDir(), "key"))}
	settings, content := &config.JWT{KeyFiles: paths}, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded})
	method, key := jwt.SigningMethod(jwt.SigningMethodEdDSA), any(privateKey)
	if isSecret {
		settings, content = &config.JWT{SecretFiles: paths}, fmt.Appendf(nil, "%x", privateKey.Seed())
		method, key = jwt.SigningMethodHS256, content
	}
	testutil.Must(t, os.WriteFile(string(paths[0]), content, 0o600))
	token, err := jwt.NewWithClaims(method, jwt.MapClaims{"exp": time.Now().Unix() + 600}).SignedString(key)
	testutil.Must(t, err)
	return settings, "?token=" + token
}

func waitForStatus(t *testing.T, address string, expected int) {
	t.Helper()
	testutil.WaitUntil(t, metricTimeout, func() error {
		if actual, err := httpClient.SendRequest(http.MethodGet, address, nil); err != nil {
			return err
		} else if actual.StatusCode != expected {
			return fmt.Errorf("GET %s: expected status %d, got %d: %.200s", address, expected, actual.StatusCode, actual.Body)
		}
		return nil
	})
}

// waitForStatusCheck waits until "segrelay status --check" fails with expectedProblem, or succeeds if that is empty.
func waitForStatusCheck(t *testing.T, e *environment, expectedProblem string) {
	t.Helper()
	testutil.WaitUntil(t, metricTimeout, func() error {
		output, err := exec.Command(cluster.BuildBinary(t), "status", "--check", "--config", e.ConfigPath).CombinedOutput()
		if (err != nil) != (expectedProblem != "") || !strings.Contains(string(output), expectedProblem) {
			return fmt.Errorf("expected the problem %q, got %v and\n%s", expectedProblem, err, output)
		}
		return nil
	})
}

// TestNodesWithOutdatedFilesEnforceTheAccessRules edits only the file of origin-1. The other origin, the shield, the edges and
// the publisher keep one without rules.
func TestNodesWithOutdatedFilesEnforceTheAccessRules(t *testing.T) {
	testutil.RunInParallel(t)
	e := startEnvironment(t, environmentOptions{
		sizes: config.TierSizes{Origins: 2, Shields: 1, Edges: 2}, bitrateScale: 0.02,
		prepare: func(files *localcluster.Cluster) {
			for _, node := range files.ListNodes()[1:] {
				testutil.Must(t, files.OverrideConfig(node.Process, func(*config.Cluster) {}))
			}
		},
	})
	origin, edge := e.GetNode("origin-1"), e.edges[0]
	setRules := func(settings *config.JWT) {
		testutil.Must(t, e.EditConfig(func(edited *config.Cluster) { edited.Streams[0].JWT = settings }))
	}
	waitOnEveryNode := func(query string, expected int) {
		t.Helper()
		for _, node := range e.ListNodes() {
			waitForStatus(t, node.GetJoinURL(streamName)+query, expected)
		}
	}
	waitOnEveryNode("", http.StatusOK)
	anonymousURL := listURIs(t, edge.GetJoinURL(streamName))[0]

	firstKey, firstQuery := createSigningKey(t, false)
	setRules(firstKey)
	waitForStatusCheck(t, e, "requires a JWT for other streams")
	testutil.Must(t, origin.Reload())
	waitOnEveryNode("", http.StatusUnauthorized)
	waitOnEveryNode(firstQuery, http.StatusOK)
	requireStatus(t, edge.URL+"/join/"+streamName+".m3u8", http.StatusUnauthorized)
	requireStatus(t, moveURL(t, anonymousURL, e.edges[1]), http.StatusForbidden)
	waitForStatusCheck(t, e, "")

	load := loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: []string{edge.GetJoinURL(streamName) + firstQuery}, Viewers: 10})
	secret, secretQuery := createSigningKey(t, true)
	setRules(secret)
	testutil.Must(t, origin.Reload())
	waitForStatus(t, edge.GetJoinURL(streamName)+secretQuery, http.StatusServiceUnavailable)
	requireStatus(t, edge.GetJoinURL(streamName), http.StatusUnauthorized)
	requireStatus(t, edge.AdminURL+"/readyz", http.StatusServiceUnavailable)
	waitForStatusCheck(t, e, "lacks a JWT secret")
	time.Sleep(4 * time.Second) // It exceeds the buffers of the admitted viewers, who need no secret.

	secondKey, secondQuery := createSigningKey(t, false)
	setRules(secondKey)
	testutil.Must(t, origin.Reload())
	waitOnEveryNode(secondQuery, http.StatusOK)
	waitOnEveryNode(firstQuery, http.StatusUnauthorized)
	requireUndisturbed(t, load)

	// The only origin with the rules in its file stays down, and every other node restarts before a second broadcast.
	e.encoder.End()
	for _, node := range e.ListNodes() {
		node.Kill()
	}
	for _, node := range e.ListNodes()[1:] {
		testutil.Must(t, node.Start())
	}
	loadtest.StartEncoder(t, encoder.Options{URL: e.ingestURL, Streams: []string{streamName}, BitrateScale: 0.02, InitialSegments: 4})
	testutil.WaitUntil(t, metricTimeout, func() error {
		if anonymous, err := httpClient.SendRequest(http.MethodGet, edge.GetJoinURL(streamName), nil); err == nil && anonymous.StatusCode == http.StatusOK {
			t.Fatal("a restarted edge admitted a join without a JWT")
		}
		_, err := httpClient.FetchBody(edge.GetJoinURL(streamName) + secondQuery)
		return err
	})
	requireStatus(t, edge.GetJoinURL(streamName), http.StatusUnauthorized)

	setRules(nil)
	testutil.Must(t, origin.Start())
	waitOnEveryNode("", http.StatusOK)
}

func TestRestartedEdgeWithAnOutdatedFileAdoptsNoAnonymousSession(t *testing.T) {
	testutil.RunInParallel(t)
	e := startEnvironment(t, environmentOptions{bitrateScale: 0.02, prepare: func(files *localcluster.Cluster) {
		testutil.Must(t, files.OverrideConfig(files.GetNode("edge-1").Process, func(*config.Cluster) {}))
	}})
	origin, edge := e.GetNode("origin-1"), e.edges[0]
	anonymousURL := listURIs(t, edge.GetJoinURL(streamName))[0]
	key, query := createSigningKey(t, false)
	testutil.Must(t, e.EditConfig(func(edited *config.Cluster) { edited.Streams[0].JWT = key }))
	testutil.Must(t, origin.Reload())
	waitForStatus(t, edge.GetJoinURL(streamName), http.StatusUnauthorized)

	edge.Kill()
	testutil.Must(t, origin.Pause())
	testutil.Must(t, edge.Start())
	waitForStatus(t, anonymousURL, http.StatusServiceUnavailable)
	testutil.Must(t, origin.Resume())
	waitForStatus(t, edge.GetJoinURL(streamName)+query, http.StatusOK)
	requireStatus(t, anonymousURL, http.StatusForbidden)
}
