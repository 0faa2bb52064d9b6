package node

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/delivery"
)

func TestReservesOfTheEnabledEdgesCoverDisabledEdges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := &config.Cluster{Nodes: config.NewLocalNodes(config.TierSizes{Edges: rapid.IntRange(2, 8).Draw(t, "edgeCount")}, 1)}
		if rapid.Bool().Draw(t, "coversZone") {
			cluster.Routing.Reserve = config.ReserveZone
		}
		for index := range cluster.Nodes {
			node := &cluster.Nodes[index]
			node.Zone = rapid.SampledFrom([]string{"eu", "eu/paris", "eu/rome", "us/east"}).Draw(t, "zone")
			node.MaxViewers, node.Disabled = new(rapid.IntRange(1, 100).Draw(t, "maxViewers")), rapid.Bool().Draw(t, "isDisabled")
		}
		requireReserve := func(isFailed func(config.Node) bool) {
			var expected, actual float64
			for _, node := range cluster.Nodes {
				settings, size := delivery.Settings{Self: describeEdge(node)}, float64(cluster.GetViewer(node).MaxViewers)
				if err := loadRoutingSettings(cluster, &settings); err != nil {
					t.Fatal(err)
				} else if isFailed(node) {
					expected += size
				} else if !node.Disabled {
					actual += size * settings.Limits.ReserveRatio
				}
			}
			hasSurvivor := slices.ContainsFunc(cluster.Nodes, func(node config.Node) bool { return !node.Disabled && !isFailed(node) })
			if hasSurvivor && !(actual >= expected-1e-6 && actual < 1e6) {
				t.Fatalf("expected a finite reserve of at least %g, got %g", expected, actual)
			}
		}
		for _, failed := range cluster.Nodes {
			requireReserve(func(node config.Node) bool { return node.Name == failed.Name })
			if cluster.Routing.Reserve == config.ReserveZone {
				requireReserve(func(node config.Node) bool { return node.Zone == failed.Zone })
			}
		}
	})
}
