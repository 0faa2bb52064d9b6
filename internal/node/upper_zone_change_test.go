package node

import (
	"testing"
	"testing/synctest"
)

func TestEdgesWithOneFileSeeEachOtherWhateverZonesTheirParentHas(t *testing.T) {
	for change, zones := range map[string][]string{"moved": {"b", "a", "b"}, "renamed": {"c", "c", "d"}, "merged": {"b", "b", "b"}} {
		t.Run(change, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				previous, changed := newExchangeCluster(), newExchangeCluster()
				for index, zone := range zones {
					changed.Nodes[index].Zone = zone
				}
				parent := newExchangeParent()
				edges := []exchangeEdge{newExchangeEdge(t, previous, 0), newExchangeEdge(t, previous, 1), newExchangeEdge(t, previous, 2)}
				requireAllHealthy := func() {
					t.Helper()
					runLoadExchange(parent, edges...)
					for index, edge := range edges {
						requireEdgeHealth(t, edge, true, edges[(index+1)%3], edges[(index+2)%3])
					}
				}
				requireAllHealthy()
				for index := range edges {
					edges[index] = newExchangeEdge(t, changed, index)
				}
				requireAllHealthy()
				runLoadExchange(parent, edges[1:]...)
				requireEdgeHealth(t, edges[0], false, edges[1:]...)
			})
		})
	}
}
