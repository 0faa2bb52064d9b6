package node

import (
	"errors"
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
	startNodeInProcess(t, files, "origin-1", dataDirectory)
	var violation error
	if reason := fetchReason(t, startNodeInProcess(t, files, "edge-1", t.TempDir()), joinPath); reason != "catching-up" && reason != "revoked" {
		violation = errors.New("edge-1 accepted the token of a revoked subject, and answered with the reason " + reason)
	}
	testutil.ExpectIntermittentFailure(t, "N210", violation) // A slow start also gives catching-up.
}
