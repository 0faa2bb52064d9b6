package status

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
)

func TestStatusSaysWhetherEveryZoneFitsInTheOthers(t *testing.T) {
	cluster := config.NewDefaultCluster()
	cluster.Nodes = config.NewLocalNodes(config.TierSizes{Origins: 1, Edges: 3}, 8000)
	cluster.Nodes[1].Zone, cluster.Nodes[2].Zone, cluster.Nodes[3].Zone = "a", "b", "c"
	for third, expected := range map[*Report]string{
		{SessionRoom: new(40)}:                       "yes",
		{SessionRoom: new(39)}:                       "no",
		{SessionRoom: new(40), NotReady: "draining"}: "no",
		nil: "no",
		{}:  "unknown",
	} {
		reports := map[string]*Report{"edge-1": {Viewers: 100, SessionRoom: new(500)}, "edge-2": {Viewers: 50, SessionRoom: new(60)}}
		if third != nil {
			reports["edge-3"] = third
		}
		var text strings.Builder
		if err := BuildTree(cluster, nil, reports).WriteText(&text, false); err != nil || !strings.Contains(text.String(), "largest zone: "+expected+".") {
			t.Errorf("third edge %+v: expected %q, got %v and\n%s", third, expected, err, text.String())
		}
	}
}
