package operations

import (
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func TestCheckFailsUntilANodeRestartsForAReloadedKey(t *testing.T) {
	t.Parallel()
	testCluster := cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1}})
	origin := testCluster.GetNode("origin-1")
	// The second reload changes nothing that needs a restart, and must not clear the problem.
	for _, edit := range []func(*config.Cluster){
		func(settings *config.Cluster) {
			settings.Window.ListedSegments, settings.Viewer.MaxConnections = 20, 500
		},
		setJoinLimit,
	} {
		testutil.Must(t, testCluster.EditConfig(edit))
		testutil.Must(t, origin.Reload())
		waitForTree(t, testCluster.ConfigPath, func(tree *status.Tree) bool {
			return tree.Nodes[0].Reporting && tree.Nodes[0].ConfigDigest == testCluster.Config().Digest
		})
		waitForProblems(t, testCluster.ConfigPath, "origin-1: needs a restart to apply viewer.max_connections, window")
		requireFailure(t, "critical problem", "status", "--config", testCluster.ConfigPath, "--check", "--timeout", "10s")
	}
	cluster.Restart(t, origin.Process)
	waitForProblems(t, testCluster.ConfigPath)
}
