package node

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
)

// revocationTimeout is longer than revocationCopyInterval.
const revocationTimeout = 20 * time.Second

// requireJWT makes the stream final require a JWT, and returns the path of a join of subject.
func requireJWT(t *testing.T, files *localcluster.Cluster, subject string) string {
	secret, path := []byte(strings.Repeat("secret!", 5)), filepath.Join(t.TempDir(), "secret")
	testutil.Must(t, os.WriteFile(path, secret, 0o600))
	testutil.Must(t, files.EditConfig(func(settings *config.Cluster) {
		settings.Streams = []config.Stream{{Name: "final", JWT: &config.JWT{SecretFiles: []config.Path{config.Path(path)}}}}
	}))
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"exp": time.Now().Unix() + 600, "sub": subject}).SignedString(secret)
	testutil.Must(t, err)
	return "/live/final/master.m3u8?token=" + token
}

func revokeSubject(t *testing.T, files *localcluster.Cluster, subject string) error {
	bundle, err := credentials.Load(files.Config().CredentialsDirectory, config.OperatorName)
	testutil.Must(t, err)
	_, err = audience.Client{Bundle: bundle, Timeout: revocationTimeout}.SetRevoked(t.Context(), files.Config().Nodes, subject, true)
	return err
}

// fetchReason returns the Segrelay-Reason of the answer of node to a request for path.
func fetchReason(t *testing.T, node *Node, path string) string {
	request, err := http.NewRequest(http.MethodGet, node.self.URL+path, nil)
	testutil.Must(t, err)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	testutil.Must(t, err)
	response.Body.Close()
	return response.Header.Get("Segrelay-Reason")
}

func waitForReason(t *testing.T, node *Node, path, expected string) {
	t.Helper()
	testutil.WaitUntil(t, revocationTimeout, func() error {
		if actual := fetchReason(t, node, path); actual != expected {
			return errors.New(node.self.Name + ": expected the reason " + expected + ", got " + actual)
		}
		return nil
	})
}

func TestRunningOriginLearnsARevocationThatOnlyTheOtherOriginReceived(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 2})
	joinPath := requireJWT(t, files, "pirate")
	first, second := startNodeInProcess(t, files, "origin-1", t.TempDir()), startNodeInProcess(t, files, "origin-2", t.TempDir())
	testutil.WaitUntil(t, revocationTimeout, first.CheckReady)
	second.audience.Revocations.Merge(audience.NewRevocation("pirate", true, 1))
	waitForReason(t, first, joinPath, "revoked")
}

func TestLoneOriginCopiesRevocationsFromTheShields(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 2, Shields: 1})
	joinPath := requireJWT(t, files, "pirate")
	lost := startNodeInProcess(t, files, "origin-2", t.TempDir())
	if revokeSubject(t, files, "other") == nil {
		t.Error("expected an error for a revocation that only 1 of 3 nodes has saved")
	}
	startNodeInProcess(t, files, "shield-1", t.TempDir())
	testutil.Must(t, revokeSubject(t, files, "pirate"))
	lost.Close()
	origin := startNodeInProcess(t, files, "origin-1", t.TempDir())
	testutil.WaitUntil(t, revocationTimeout, origin.CheckReady)
	if actual := fetchReason(t, origin, joinPath); actual != "revoked" {
		t.Errorf("expected the reason revoked, got %q", actual)
	}
}

func TestEdgeBelowAnOriginThatMissedARevocationAdmitsNoSubject(t *testing.T) {
	t.Parallel()
	files, directory := createClusterFiles(t, config.TierSizes{Origins: 2, Edges: 2}), t.TempDir()
	joinPath := requireJWT(t, files, "pirate")
	holder := startNodeInProcess(t, files, "origin-2", directory)
	startNodeInProcess(t, files, "edge-2", t.TempDir())
	testutil.Must(t, revokeSubject(t, files, "pirate"))
	holder.Close()
	startNodeInProcess(t, files, "origin-1", t.TempDir())
	edge := startNodeInProcess(t, files, "edge-1", t.TempDir())
	if actual := fetchReason(t, edge, joinPath); actual != "catching-up" || edge.CheckReady() == nil {
		t.Errorf("expected the reason catching-up from an edge that is not ready, got %q and %v", actual, edge.CheckReady())
	}
	startNodeInProcess(t, files, "origin-2", directory)
	waitForReason(t, edge, joinPath, "revoked")
	testutil.WaitUntil(t, revocationTimeout, edge.CheckReady)
}
