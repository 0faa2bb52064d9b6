package node

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestBackupHasItsRunningURLUntilANewListenAddressApplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newExchangeCluster()
		cluster.Nodes = cluster.Nodes[:2]
		parent, home, backup := newLoadExchange(cluster), newExchangeEdge(t, cluster, 0), newExchangeEdge(t, cluster, 1)
		checkBackupURL := func() error {
			runLoadExchange(parent, home, backup)
			if actual, _ := home.router.ChooseBackup(home.router.GetSelf().ZoneID); actual.URL != backup.router.GetSelf().URL {
				return fmt.Errorf("expected the backup URL %q, got %q", backup.router.GetSelf().URL, actual.URL)
			}
			return nil
		}
		testutil.Must(t, checkBackupURL())
		// The backup keeps its previous URL, as after a reload that changes its listen address.
		cluster.Nodes[1].URL += ":8500"
		parent.table.SetNetwork(routing.NewNetwork(listEdges(cluster)))
		home.table.SetNetwork(routing.NewNetwork(listEdges(cluster)))
		home.router.SetNetwork(routing.NewNetwork(listEdges(cluster)), cluster.Nodes[0].Name)
		testutil.ExpectFailure(t, "N187", checkBackupURL())
	})
}
