package status

import (
	"testing"

	"github.com/segrelay/segrelay/internal/config"
)

func TestAddressOfADisabledEdgeMayStayWithItsNeighbor(t *testing.T) {
	for _, isDisabled := range []bool{true, false} {
		tree := buildEditedTree(func(cluster *config.Cluster, reports map[string]*Report) {
			holder, owner := &cluster.Nodes[len(cluster.Nodes)-2], &cluster.Nodes[len(cluster.Nodes)-1]
			holder.Neighbor, owner.Neighbor, owner.Disabled = owner.Name, holder.Name, isDisabled
			reports[holder.Name].NeighborAddresses, reports[owner.Name].MissingAddresses = []string{"192.0.2.1"}, []string{"192.0.2.1"}
		})
		if expectedCount := map[bool]int{false: 2}[isDisabled]; len(tree.Problems) != expectedCount || tree.HasCriticalProblem() == isDisabled {
			t.Errorf("with isDisabled %t, expected %d critical problems, got %v", isDisabled, expectedCount, tree.Problems)
		}
	}
}
