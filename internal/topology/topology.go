// Package topology ranks each node's parents. The ranking is a pure function of the
// names, tiers, zones and disabled flags in the cluster file, and not of their order,
// so every node computes the same tree without a coordinator.
package topology

import (
	"slices"

	"github.com/segrelay/segrelay/internal/config"
)

// RankParents returns the parents of every node of cluster, best first. A ranking holds
// every enabled node of the tier above. An origin's ranking is empty.
func RankParents(cluster *config.Cluster) map[string][]string {
	rankings := make(map[string][]string, len(cluster.Nodes))
	for _, tier := range config.ListTiers() {
		placement := placeTier(cluster, tier)
		for _, child := range placement.children {
			rankings[child.name] = placement.rankParents(child)
		}
	}
	return rankings
}

// RankNodeParents returns RankParents(cluster)[name] without ranking for the other nodes.
func RankNodeParents(cluster *config.Cluster, name string) []string {
	node, found := cluster.FindNode(name)
	if !found {
		return nil
	}
	placement := placeTier(cluster, node.Tier)
	index := slices.IndexFunc(placement.children, func(child *member) bool { return child.name == name })
	return placement.rankParents(placement.children[index])
}

// FindParentTier returns the nearest tier above tier that has an enabled node.
func FindParentTier(cluster *config.Cluster, tier config.Tier) (config.Tier, bool) {
	tiers := config.ListTiers()
	above := tiers[:slices.Index(tiers, tier)]
	slices.Reverse(above)
	return findPopulatedTier(cluster, above)
}

// FindChildTier returns the nearest tier below tier that has an enabled node.
func FindChildTier(cluster *config.Cluster, tier config.Tier) (config.Tier, bool) {
	tiers := config.ListTiers()
	return findPopulatedTier(cluster, tiers[slices.Index(tiers, tier)+1:])
}

func findPopulatedTier(cluster *config.Cluster, tiers []config.Tier) (config.Tier, bool) {
	for _, tier := range tiers {
		if slices.ContainsFunc(cluster.Nodes, func(node config.Node) bool { return node.Tier == tier && !node.Disabled }) {
			return tier, true
		}
	}
	return "", false
}
