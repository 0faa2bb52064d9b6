package node

import (
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestEdgeReportsItsPreviousURLUntilANewListenAddressApplies(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 1, Edges: 1})
	edge := startNodeInProcess(t, files, "edge-1", t.TempDir())
	reloadAndReport := func(listen, url string) string {
		testutil.Must(t, files.EditConfig(func(settings *config.Cluster) { settings.Nodes[1].Listen, settings.Nodes[1].URL = listen, url }))
		testutil.Must(t, edge.Reload())
		edge.loads.Update()
		running, _ := edge.routingTable.Reports.GetView(time.Now()).FindMember(routing.EdgeID(xxhash.Sum64String("edge-1")))
		return running.URL
	}
	initial := reloadAndReport(edge.self.Listen, "")
	renamed := reloadAndReport(edge.self.Listen, "http://localhost:1")
	if initial == renamed {
		t.Error("expected a change of url alone to apply at the reload")
	}
	for range 2 {
		if actual := reloadAndReport("127.0.0.1:2", ""); actual != renamed {
			t.Errorf("expected the URL %q while listen needs a restart, got %q", renamed, actual)
		}
	}
}
