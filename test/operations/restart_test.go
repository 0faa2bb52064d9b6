package operations

import (
	"context"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func terminateProcess(t *testing.T, process *localcluster.Process) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	testutil.Must(t, process.Terminate(ctx))
}

func TestDrainMovesChildrenWithoutFailoverOrSecondFetch(t *testing.T) {
	t.Parallel()
	b := startBroadcast(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1, Regionals: 2, Edges: 1}})
	load, edge := b.startViewers(20), b.GetNode("edge-1")
	oldParent, err := edge.ReadParent(t.Context())
	testutil.Must(t, err)
	terminateProcess(t, b.GetNode(oldParent).Process)
	if newParent, err := edge.ReadParent(t.Context()); err != nil || newParent == oldParent || newParent == "" {
		t.Errorf("expected another parent when %s exits, got %q, %v", oldParent, newParent, err)
	}
	requireUninterruptedPlayback(t, load)
	b.encoder.Stop()
	for _, name := range []string{"segrelay_failovers_total", "segrelay_upstream_retries_total"} {
		if count := cluster.ReadMetric(t, edge, name); count != 0 {
			t.Errorf("%s: expected 0, got %v", name, count)
		}
	}
}

func TestDrainMovesViewersBeforeTheEdgeExits(t *testing.T) {
	t.Parallel()
	b := startBroadcast(t, localcluster.Options{Sizes: originsEdges})
	draining, backup := b.GetNode("edge-1"), b.GetNode("edge-2")
	load := b.startViewers(20, draining)
	start := time.Now()
	terminateProcess(t, draining.Process)
	if elapsed, count := time.Since(start), cluster.ReadMetric(t, backup, "segrelay_viewers"); count != 20 || elapsed >= b.Config().DrainTimeout {
		t.Errorf("expected 20 viewers on edge-2 before the drain timeout, got %v after %s", count, elapsed)
	}
	requireUninterruptedPlayback(t, load)
}

func TestRollingRestartOfEveryNodeCausesNoStall(t *testing.T) {
	t.Parallel()
	sizes, viewerCount := twoPerTier, 100
	if testutil.IsLongMode() {
		sizes, viewerCount = config.TierSizes{Origins: 2, Shields: 2, Regionals: 3, Edges: 6}, 2600
	}
	b := startBroadcast(t, localcluster.Options{Sizes: sizes})
	load := b.startViewers(viewerCount)
	for _, node := range b.ListNodes() {
		start := time.Now()
		terminateProcess(t, node.Process)
		drainTime := time.Since(start)
		cluster.Restart(t, node.Process)
		t.Logf("%s: drained in %s, ready after %s", node.Name, drainTime.Round(time.Millisecond), time.Since(start).Round(time.Millisecond))
	}
	// Failover alone avoids stalls too, so only the absence of failed requests shows that the drains worked.
	if report := requireUninterruptedPlayback(t, load); report.Errors > 0 {
		t.Errorf("expected no failed request:\n%v", report)
	}
}
