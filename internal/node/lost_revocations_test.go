package node

import (
	"fmt"
	"slices"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func waitForRevocationHolders(t *testing.T, origin *Node, expected ...string) {
	t.Helper()
	testutil.WaitUntil(t, revocationTimeout, func() error {
		if actual := origin.buildReport().RevocationHolders; !slices.Equal(actual, expected) {
			return fmt.Errorf("expected the revocation holders %q, got %q", expected, actual)
		}
		return nil
	})
}

func TestLoneOriginWithAnEmptyDiskWaitsForRevocationsThatAnEdgeHas(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 1, Edges: 2})
	joinPath := requireJWT(t, files, "pirate")
	lost := startNodeInProcess(t, files, "origin-1", t.TempDir())
	startNodeInProcess(t, files, "edge-2", t.TempDir())
	testutil.Must(t, revokeSubject(t, files, "pirate"))
	lost.Close()
	origin := startNodeInProcess(t, files, "origin-1", t.TempDir())
	edge := startNodeInProcess(t, files, "edge-1", t.TempDir())
	if actual := fetchReason(t, edge, joinPath); actual != "catching-up" || edge.CheckReady() == nil {
		t.Fatalf("expected the reason catching-up from an edge that is not ready, got %q and %v", actual, edge.CheckReady())
	}
	waitForRevocationHolders(t, origin, "edge-2")
	testutil.Must(t, revokeSubject(t, files, "pirate"))
	waitForRevocationHolders(t, origin)
	testutil.WaitUntil(t, revocationTimeout, edge.CheckReady)
	waitForReason(t, edge, joinPath, "revoked")
}
