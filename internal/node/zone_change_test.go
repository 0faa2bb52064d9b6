package node

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/segrelay/segrelay/internal/config"
)

func TestEdgeWithThePreviousFileCountsADeadEdgeOfAChangedZoneAsDown(t *testing.T) {
	for change, edit := range map[string]func(nodes []config.Node) []config.Node{
		"moved":   func(nodes []config.Node) []config.Node { nodes[0].Zone = "b"; return nodes },
		"renamed": func(nodes []config.Node) []config.Node { nodes[0].Zone, nodes[1].Zone = "c", "c"; return nodes },
		"removed": func(nodes []config.Node) []config.Node { return nodes[2:] },
	} {
		for _, isEdgeReloaded := range slices.Compact([]bool{false, change != "removed"}) {
			t.Run(fmt.Sprintf("%s,isEdgeReloaded=%t", change, isEdgeReloaded), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					cluster := newExchangeCluster()
					parent, changed, sibling, foreign := newExchangeParent(), newExchangeEdge(t, cluster, 0), newExchangeEdge(t, cluster, 1), newExchangeEdge(t, cluster, 2)
					runLoadExchange(parent, changed, sibling, foreign)
					if cluster.Nodes = edit(cluster.Nodes); isEdgeReloaded {
						changed = newExchangeEdge(t, cluster, 0)
					}
					runLoadExchange(parent, changed, sibling, foreign)
					runLoadExchange(parent, sibling, foreign)
					requireEdgeHealth(t, changed, false, sibling, foreign)
					requireEdgeHealth(t, foreign, true, sibling)

					cluster = newExchangeCluster() // The change is reverted.
					runLoadExchange(parent, newExchangeEdge(t, cluster, 0), sibling, foreign)
					requireEdgeHealth(t, changed, true, sibling, foreign)
				})
			})
		}
	}
}
