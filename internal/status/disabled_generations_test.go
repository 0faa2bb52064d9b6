package status

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
)

func TestRunningDisabledEdgeMustHaveTheOperatorsGenerations(t *testing.T) {
	for _, isRunning := range []bool{true, false} {
		tree := buildEditedTree(func(cluster *config.Cluster, reports map[string]*Report) {
			edge := &cluster.Nodes[len(cluster.Nodes)-1]
			edge.Disabled, reports[edge.Name].Generations = true, "0"
			if !isRunning {
				delete(reports, edge.Name)
			}
		})
		if tree.checkGenerations("1", ""); tree.HasCriticalProblem() != isRunning || isRunning && !strings.Contains(tree.Problems[0].Message, "edge-900") {
			t.Errorf("expected a critical problem: %t, got %v", isRunning, tree.Problems)
		}
	}
}
