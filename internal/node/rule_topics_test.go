package node

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/segrelay/segrelay/internal/admin"
	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestWatchDoesNotResendTheRulesThatAChildHas(t *testing.T) {
	t.Parallel()
	const ruleCount, maxByteCount = 55_000, 25_000
	files, directory := createClusterFiles(t, config.TierSizes{Origins: 1, Edges: 1}), t.TempDir()
	origin, rules := startNodeInProcess(t, files, "origin-1", t.TempDir()), audience.Rules{}
	for index := range ruleCount {
		maps.Copy(rules, audience.NewRevocation(fmt.Sprint(index), true, 1))
	}
	origin.audience.Revocations.Merge(rules)
	var totalByteCount float64
	// measureTransfer waits until edge is ready with the origin's rules, and returns the watch's bytes since the last call.
	measureTransfer := func(edge *Node) (byteCount float64) {
		testutil.WaitUntil(t, revocationTimeout, func() error {
			if edge.audience.Revocations.ComputeDigest() != origin.audience.Revocations.ComputeDigest() {
				return errors.New("the edge's revocations differ from the origin's")
			}
			return edge.CheckReady()
		})
		families, err := origin.registry.Gather()
		testutil.Must(t, err)
		byteCount = admin.IndexMetrics(families).Sum("segrelay_peer_watch_bytes_total") - totalByteCount
		totalByteCount += byteCount
		return byteCount
	}
	edge := startNodeInProcess(t, files, "edge-1", directory)
	measureTransfer(edge)
	origin.audience.Revocations.Merge(audience.NewRevocation("pirate", true, 1))
	if byteCount := measureTransfer(edge); byteCount > maxByteCount {
		t.Errorf("expected at most %d bytes for one rule, got %.0f", maxByteCount, byteCount)
	}
	testutil.Must(t, edge.audience.revocationFile.save())
	edge.Close()
	if byteCount := measureTransfer(startNodeInProcess(t, files, "edge-1", directory)); byteCount > maxByteCount {
		t.Errorf("expected at most %d bytes for a new watch, got %.0f", maxByteCount, byteCount)
	}
}
