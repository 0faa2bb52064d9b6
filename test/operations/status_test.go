package operations

import (
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/localcluster/clustertest"
	"github.com/segrelay/segrelay/internal/status"
)

func TestCheckFailsUntilANodeRestartsForAReloadedKey(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1}})
	origin := cluster.GetNode("origin-1")
	// The second reload changes nothing that needs a restart, and must not clear the problem.
	for _, edit := range []func(*config.Cluster){
		func(settings *config.Cluster) {
			settings.Window.ListedSegments, settings.Viewer.MaxConnections = 20, 500
		},
		setJoinLimit,
	} {
		must(t, cluster.EditConfig(edit))
		must(t, origin.Reload())
		waitForTree(t, cluster.ConfigPath, func(tree *status.Tree) bool {
			return tree.Nodes[0].Reporting && tree.Nodes[0].ConfigDigest == cluster.Config().Digest
		})
		waitForProblems(t, cluster.ConfigPath, "origin-1: needs a restart to apply viewer.max_connections, window")
		requireFailure(t, "critical problem", "status", "--config", cluster.ConfigPath, "--check", "--timeout", "10s")
	}
	clustertest.Restart(t, origin.Process)
	waitForProblems(t, cluster.ConfigPath)
}
