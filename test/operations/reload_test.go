package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func TestReloadAddsAndDisablesNodesWhileOthersHoldTheOldFile(t *testing.T) {
	t.Parallel()
	b := startBroadcast(t, localcluster.Options{Sizes: config.TierSizes{Origins: 2, Regionals: 1, Edges: 2}})
	load := b.startViewers(40)

	inventory := "tier,host,listen,peer_listen,admin_listen\n"
	for _, tier := range []string{"regional", "edge"} {
		inventory += fmt.Sprintf("%s,127.0.0.1,%s,%s,%s\n", tier, b.AllocateAddress(), b.AllocateAddress(), b.AllocateAddress())
	}
	inventoryPath := filepath.Join(t.TempDir(), "new.csv")
	testutil.Must(t, os.WriteFile(inventoryPath, []byte(inventory), 0o644))
	mustRunCommand(t, "add-nodes", "--config", b.ConfigPath, "--inventory", inventoryPath)
	testutil.Must(t, b.EditConfig(func(settings *config.Cluster) {
		settings.Nodes[slices.IndexFunc(settings.Nodes, func(node config.Node) bool { return node.Name == "regional-1" })].Disabled = true
	}))
	testutil.Must(t, b.StartNodes(t.Context()))
	addedLoad := b.startViewers(10, b.GetNode("edge-3"))

	testutil.Must(t, b.GetNode("edge-1").Reload())
	waitForParent(t, b.GetNode("edge-1"), "regional-2")
	waitForProblems(t, b.ConfigPath, "origin-1, origin-2, edge-2: cluster file differs", "edge-2: on a fallback instead of regional-2")
	waitForSegments(t, load, 1)

	b.reloadAll()
	waitForParent(t, b.GetNode("edge-2"), "regional-2")
	terminateProcess(t, b.GetNode("regional-1").Process)
	if tree := waitForProblems(t, b.ConfigPath); tree.Tiers[2].ReadyCount != 3 {
		t.Errorf("expected 3 ready edges, got %+v", tree.Tiers[2])
	}
	for _, edge := range b.ListNodes(config.TierEdge) {
		if count := cluster.ReadMetric(t, edge, "segrelay_failovers_total"); count != 0 {
			t.Errorf("%s: expected no failover, got %v", edge.Name, count)
		}
	}
	requireUninterruptedPlayback(t, addedLoad)
	requireUninterruptedPlayback(t, load)
}

func TestInvalidFileKeepsTheOldOne(t *testing.T) {
	t.Parallel()
	b := startBroadcast(t, localcluster.Options{Sizes: originsEdges})
	load, edge := b.startViewers(20), b.GetNode("edge-1")
	valid, err := os.ReadFile(b.ConfigPath)
	testutil.Must(t, err)
	operatorPath := filepath.Join(filepath.Dir(b.ConfigPath), "operator.yaml")
	testutil.Must(t, os.WriteFile(operatorPath, valid, 0o644))

	for _, test := range []struct{ content, expected string }{
		{strings.Replace(string(valid), "tier: edge", "tier: egde", 1), "nodes[2].tier: expected origin, shield, regional or edge"},
		{"", "the file is empty"},
		{string(valid[:strings.Index(string(valid), "  - {name: edge-1")]), `has no node named "edge-1"`},
	} {
		testutil.Must(t, os.WriteFile(b.ConfigPath, []byte(test.content), 0o644))
		b.reloadAll()
		waitForProblems(t, operatorPath, test.expected)
		var report status.Report
		testutil.Must(t, edge.ReadStatus(t.Context(), &report))
		if report.ConfigDigest != b.Config().Digest || cluster.ReadMetric(t, edge, "segrelay_reload_failed") != 1 || !strings.Contains(edge.ReadLog(), "reload failed") {
			t.Errorf("expected the old digest %s, and the failure in the metrics and the log, got %+v", b.Config().Digest, report)
		}
	}
	testutil.Must(t, os.WriteFile(b.ConfigPath, valid, 0o644))
	b.reloadAll()
	waitForProblems(t, operatorPath)
	if report := requireUninterruptedPlayback(t, load); report.Errors > 0 {
		t.Errorf("expected no failed request:\n%v", report)
	}
}
