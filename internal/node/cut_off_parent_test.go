package node

import (
	"errors"
	"testing"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestEdgeThatStartsBelowACutOffParentAdmitsNoSubject(t *testing.T) {
	t.Parallel()
	files, directory := createClusterFiles(t, config.TierSizes{Origins: 1, Shields: 1, Edges: 1}), t.TempDir()
	joinPath := requireJWT(t, files, "pirate")
	origin, shield := startNodeInProcess(t, files, "origin-1", directory), startNodeInProcess(t, files, "shield-1", t.TempDir())
	testutil.WaitUntil(t, revocationTimeout, shield.CheckReady)
	testutil.WaitUntil(t, revocationTimeout, func() error {
		if shield.audience.GetRevocationSync() != nil {
			return errors.New("expected complete revocations on the shield")
		}
		return nil
	})
	origin.Close()
	testutil.WaitUntil(t, revocationTimeout, func() error {
		if state := shield.source.State(); state != cache.StateIsolated {
			return errors.New("expected an isolated shield, got " + state.String())
		}
		return nil
	})
	edge := startNodeInProcess(t, files, "edge-1", t.TempDir())
	if actual := fetchReason(t, edge, joinPath); actual != "catching-up" || edge.audience.GetRevocationSync() == nil {
		t.Errorf("expected the reason catching-up from an edge with incomplete revocations, got %q and the channel %v", actual, edge.audience.GetRevocationSync())
	}
	startNodeInProcess(t, files, "origin-1", directory).audience.Revocations.Merge(audience.NewRevocation("pirate", true, 1))
	waitForReason(t, edge, joinPath, "revoked")
	testutil.WaitUntil(t, revocationTimeout, edge.CheckReady)
}
