package routing

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestReservesOfTheOtherEdgesCoverEveryEdge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var edges []Edge
		sizes := map[string]float64{}
		for index, zone := range rapid.SliceOfN(rapid.SampledFrom([]string{"eu", "eu/paris", "eu/rome", "us/east", "asia"}), 2, 8).Draw(t, "zones") {
			edges = append(edges, Edge{Name: fmt.Sprint(index), Zone: zone})
			sizes[fmt.Sprint(index)] = float64(rapid.IntRange(1, 100).Draw(t, "size"))
		}
		for _, failed := range edges {
			reserve := 0.0
			for index, edge := range edges {
				if edge != failed {
					reserve += sizes[edge.Name] * ComputeReserveRatio(edge, slices.Delete(slices.Clone(edges), index, index+1), false, func(edge Edge) float64 { return sizes[edge.Name] })
				}
			}
			if reserve < sizes[failed.Name]-1e-6 {
				t.Fatalf("expected a reserve of %g for edge %s, got %g", sizes[failed.Name], failed.Name, reserve)
			}
		}
	})
}
