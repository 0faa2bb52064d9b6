package topology

import (
	"testing"

	"github.com/segrelay/segrelay/internal/config"
)

func TestChildCountsDifferByAtMostOne(t *testing.T) {
	for edgeCount, regionalCount := range map[int]int{4: 3, 25: 12, 61: 60, 899: 60, 901: 60, 930: 60} {
		cluster := newCluster(2, 0, regionalCount, edgeCount)
		rankings, childCounts := RankParents(cluster), map[string]int{}
		for _, edge := range cluster.ListEnabledNodes(config.TierEdge) {
			childCounts[rankings[edge.Name][0]]++
		}
		for _, regional := range cluster.ListEnabledNodes(config.TierRegional) {
			if actual, floor := childCounts[regional.Name], edgeCount/regionalCount; actual != floor && actual != floor+1 {
				t.Errorf("%d edges: expected %d or %d children of %s, got %d", edgeCount, floor, floor+1, regional.Name, actual)
			}
		}
	}
}
