package topology

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/config"
)

func newCluster(origins, shields, regionals, edges int) *config.Cluster {
	return &config.Cluster{Nodes: config.NewLocalNodes(config.TierSizes{Origins: origins, Shields: shields, Regionals: regionals, Edges: edges}, 1)}
}

// measureTier returns the most children of one parent of tier's nodes, and the most children
// that one parent gains when one other parent fails.
func measureTier(cluster *config.Cluster, rankings map[string][]string, tier config.Tier) (maxChildCount, maxGain int) {
	childCounts, gains := map[string]int{}, map[[2]string]int{}
	for _, node := range cluster.ListEnabledNodes(tier) {
		parents := rankings[node.Name]
		childCounts[parents[0]]++
		gains[[2]string(parents[:2])]++
	}
	return slices.Max(slices.Collect(maps.Values(childCounts))), slices.Max(slices.Collect(maps.Values(gains)))
}

// listMovedNodes returns the nodes of both rankings whose first parent differs.
func listMovedNodes(before, after map[string][]string) []string {
	var moved []string
	for name, parents := range before {
		if len(parents) > 0 && len(after[name]) > 0 && parents[0] != after[name][0] {
			moved = append(moved, name)
		}
	}
	return moved
}

func TestLoadAndFailoverGainAreBounded(t *testing.T) {
	for _, scale := range []int{1, 10} {
		cluster := newCluster(2, 12*scale, 60*scale, 900*scale)
		rankings := RankParents(cluster)
		for tier, expected := range map[config.Tier][2]int{
			config.TierShield: {6 * scale, 6 * scale}, config.TierRegional: {5, 1}, config.TierEdge: {15, 1},
		} {
			if childCount, gain := measureTier(cluster, rankings, tier); [2]int{childCount, gain} != expected {
				t.Errorf("scale %d, tier %s: expected children per parent and gain %v, got %d and %d", scale, tier, expected, childCount, gain)
			}
		}
	}
}

func TestResizingMovesFewNodes(t *testing.T) {
	for _, test := range []struct {
		name              string
		before, after     *config.Cluster
		maxMovedNodeCount int
	}{
		{"add 1 edge", newCluster(2, 12, 60, 900), newCluster(2, 12, 60, 901), 90},
		{"add 100 edges", newCluster(2, 12, 60, 900), newCluster(2, 12, 60, 1000), 135},
		{"remove 1 edge", newCluster(2, 12, 60, 900), newCluster(2, 12, 60, 899), 45},
		{"add 1 regional", newCluster(2, 12, 60, 900), newCluster(2, 12, 61, 900), 90},
		{"add 1000 edges at ten times the size", newCluster(2, 120, 600, 9000), newCluster(2, 120, 600, 10000), 1350},
	} {
		movedCount := len(listMovedNodes(RankParents(test.before), RankParents(test.after)))
		t.Logf("%s: %d nodes moved", test.name, movedCount)
		if movedCount > test.maxMovedNodeCount {
			t.Errorf("%s: expected at most %d moved nodes, got %d", test.name, test.maxMovedNodeCount, movedCount)
		}
	}
}

func TestDisablingParentMovesOnlyItsChildrenToTheirFallbacks(t *testing.T) {
	cluster := newCluster(2, 12, 60, 900)
	expected := RankParents(cluster)
	for name, parents := range expected {
		expected[name] = slices.DeleteFunc(parents, func(parent string) bool { return parent == "regional-7" })
	}
	cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node config.Node) bool { return node.Name == "regional-7" })].Disabled = true
	if !reflect.DeepEqual(RankParents(cluster), expected) {
		t.Fatal("expected the same rankings without regional-7")
	}
}

func TestZonesKeepTheBounds(t *testing.T) {
	cluster := newCluster(2, 12, 60, 900)
	for index := range cluster.Nodes {
		cluster.Nodes[index].Zone = fmt.Sprintf("zone-%d", index%6)
	}
	if childCount, gain := measureTier(cluster, RankParents(cluster), config.TierEdge); childCount != 15 || gain != 2 {
		t.Fatalf("expected 15 edges per regional and a gain of 2, got %d and %d", childCount, gain)
	}
}

func TestChildrenWithoutNearbyParentFillTheLeastLoadedOnes(t *testing.T) {
	cluster := newCluster(2, 0, 0, 8)
	for index, zone := range []string{"a", "b", "a", "a", "a", "a", "c", "c", "c", "c"} {
		cluster.Nodes[index].Zone = zone
	}
	if childCount, _ := measureTier(cluster, RankParents(cluster), config.TierEdge); childCount != 4 {
		t.Fatalf("expected 4 edges per origin, got %d", childCount)
	}
}

func TestRankingCoversTierAboveNearestZoneFirstInAnyFileOrder(t *testing.T) {
	countCommonParts := func(a, b string) (count int) {
		first, second := strings.Split(a, "/"), strings.Split(b, "/")
		for count < min(len(first), len(second)) && first[count] == second[count] {
			count++
		}
		return count
	}
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(0, 8)
		cluster := newCluster(2, size.Draw(t, "shields"), size.Draw(t, "regionals"), 3*size.Draw(t, "edges"))
		for index := range cluster.Nodes {
			cluster.Nodes[index].Zone = rapid.SampledFrom([]string{"", "eu", "eu/a", "eu/ab", "eu/b/1", "eu-2", "us/a"}).Draw(t, "zone")
			cluster.Nodes[index].Disabled = index > 0 && rapid.IntRange(0, 4).Draw(t, "disabled") == 4
		}
		rankings := RankParents(cluster)
		if shuffled := RankParents(&config.Cluster{Nodes: rapid.Permutation(cluster.Nodes).Draw(t, "order")}); !reflect.DeepEqual(shuffled, rankings) {
			t.Fatalf("file order changed the rankings from %v to %v", rankings, shuffled)
		}
		for _, node := range cluster.Nodes {
			var expected []string
			var nearness []int
			parentTier, _ := FindParentTier(cluster, node.Tier)
			for _, parent := range cluster.ListEnabledNodes(parentTier) {
				expected = append(expected, parent.Name)
			}
			for _, name := range rankings[node.Name] {
				parent, _ := cluster.FindNode(name)
				nearness = append(nearness, -countCommonParts(node.Zone, parent.Zone))
			}
			actual := RankNodeParents(cluster, node.Name)
			if !slices.Equal(actual, rankings[node.Name]) || !slices.IsSorted(nearness) || !slices.Equal(slices.Sorted(slices.Values(actual)), expected) {
				t.Fatalf("%s: expected %v nearest zone first, got %v with nearness %v", node.Name, expected, actual, nearness)
			}
			if (node.Tier == config.TierOrigin) != (len(actual) == 0) {
				t.Fatalf("%s has the parents %v", node.Name, actual)
			}
		}
	})
}

func BenchmarkRankNodeParents(b *testing.B) {
	for _, scale := range []int{1, 10} {
		cluster := newCluster(2, 12*scale, 60*scale, 900*scale)
		b.Run(fmt.Sprintf("nodes=%d", len(cluster.Nodes)), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				RankNodeParents(cluster, "edge-1")
			}
		})
	}
}
