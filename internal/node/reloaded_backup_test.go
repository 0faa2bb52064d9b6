package node

import (
	"testing"
	"testing/synctest"

	"github.com/segrelay/segrelay/internal/routing"
)

func TestBackupHasItsRunningURLUntilANewListenAddressApplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newExchangeCluster()
		cluster.Nodes = cluster.Nodes[:2]
		parent, home, backup := newExchangeParent(), newExchangeEdge(t, cluster, 0), newExchangeEdge(t, cluster, 1)
		chooseBackupURL := func() string {
			runLoadExchange(parent, home, backup)
			chosen, _ := home.router.ChooseBackup(home.router.GetSelf().ZoneID)
			return chosen.URL
		}
		runningURL := backup.router.GetSelf().URL
		if actual := chooseBackupURL(); actual != runningURL {
			t.Fatalf("expected the backup URL %q before the reload, got %q", runningURL, actual)
		}
		// The backup keeps its previous URL, as after a reload that changes its listen address.
		cluster.Nodes[1].URL += ":8500"
		home.table.SetNetwork(routing.NewNetwork(listEdges(cluster)))
		home.router.SetNetwork(routing.NewNetwork(listEdges(cluster)), cluster.Nodes[0].Name)
		if actual := chooseBackupURL(); actual != runningURL {
			t.Errorf("expected the backup URL %q after the reload, got %q", runningURL, actual)
		}
		home = newExchangeEdge(t, cluster, 0)
		if actual := chooseBackupURL(); actual != runningURL {
			t.Errorf("expected the backup URL %q after a restart of the home, got %q", runningURL, actual)
		}
		runLoadExchange(parent, home)
		if chosen, _ := home.router.ChooseBackup(home.router.GetSelf().ZoneID); chosen.URL != cluster.Nodes[1].URL {
			t.Errorf("expected the new backup URL %q once the backup has stopped, got %q", cluster.Nodes[1].URL, chosen.URL)
		}
	})
}
