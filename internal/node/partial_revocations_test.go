package node

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRestartedOriginStillWaitsForRevocationsThatWereNotRepeated(t *testing.T) {
	t.Parallel()
	files, dataDirectory := createClusterFiles(t, config.TierSizes{Origins: 1, Edges: 2}), t.TempDir()
	joinPath := requireJWT(t, files, "pirate")
	lost := startNodeInProcess(t, files, "origin-1", t.TempDir())
	startNodeInProcess(t, files, "edge-2", t.TempDir())
	testutil.Must(t, revokeSubject(t, files, "pirate"))
	lost.Close()
	replaced := startNodeInProcess(t, files, "origin-1", dataDirectory)
	testutil.Must(t, revokeSubject(t, files, "other"))
	waitForRevocationHolders(t, replaced, "edge-2")
	replaced.Close()
	restarted := startNodeInProcess(t, files, "origin-1", dataDirectory)
	waitForRevocationHolders(t, restarted, "edge-2")
	edge := startNodeInProcess(t, files, "edge-1", t.TempDir())
	if reason := fetchReason(t, edge, joinPath); reason != "catching-up" {
		t.Fatalf("expected the reason catching-up for the token of a revoked subject, got %q", reason)
	}
	testutil.Must(t, revokeSubject(t, files, "pirate"))
	waitForRevocationHolders(t, restarted)
	waitForReason(t, edge, joinPath, "revoked")
	testutil.WaitUntil(t, revocationTimeout, func() error {
		if _, err := os.Stat(buildAudiencePath(restarted, "revocations-incomplete.json")); !errors.Is(err, fs.ErrNotExist) {
			return errors.New("expected no marker of incomplete revocations after all were repeated")
		}
		return nil
	})
}
