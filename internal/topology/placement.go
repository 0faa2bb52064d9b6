package topology

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/config"
)

// member is a node in its role as a child or as a parent.
type member struct {
	name string
	// zone ends with a slash, so that every prefix up to a slash is an enclosing zone.
	zone     string
	hash     uint64
	disabled bool
}

// placement holds the first parent and first fallback of every node of one tier.
// Disabled nodes take part in it, so disabling a parent moves only its own children.
type placement struct {
	children, parents    []*member
	primaries, fallbacks map[*member]*member
}

func placeTier(cluster *config.Cluster, tier config.Tier) *placement {
	result := &placement{children: listMembers(cluster, tier), fallbacks: map[*member]*member{}}
	parentTier, found := FindParentTier(cluster, tier)
	if !found {
		return result
	}
	result.parents = listMembers(cluster, parentTier)
	result.primaries = assignByZone(result.children, result.parents)
	childrenByParent := map[*member][]*member{}
	for _, child := range result.children {
		parent := result.primaries[child]
		childrenByParent[parent] = append(childrenByParent[parent], child)
	}
	// Spreading each parent's children over its siblings bounds what one failure adds to any of them.
	for parent, children := range childrenByParent {
		siblings := slices.DeleteFunc(slices.Clone(result.parents), func(other *member) bool { return other == parent })
		maps.Copy(result.fallbacks, assignByZone(children, siblings))
	}
	return result
}

// rankParents orders the enabled parents: primary, first fallback, then by zone and score.
func (p *placement) rankParents(child *member) []string {
	type candidate struct {
		name     string
		priority int
		score    uint64
	}
	candidates := make([]candidate, 0, len(p.parents))
	primary, fallback := p.primaries[child], p.fallbacks[child]
	for _, parent := range p.parents {
		priority := len(findCommonZone(child.zone, parent.zone))
		switch parent {
		case primary:
			priority = len(child.zone) + 2
		case fallback:
			priority = len(child.zone) + 1
		}
		if !parent.disabled {
			candidates = append(candidates, candidate{parent.name, priority, computeScore(child, parent)})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(b.score, a.score))
	})
	names := make([]string, len(candidates))
	for index, parent := range candidates {
		names[index] = parent.name
	}
	return names
}

// listMembers returns the nodes of tier sorted by name, so that file order has no effect.
func listMembers(cluster *config.Cluster, tier config.Tier) []*member {
	var members []*member
	for _, node := range cluster.Nodes {
		if node.Tier == tier {
			members = append(members, &member{name: node.Name, zone: node.Zone + "/", hash: xxhash.Sum64String(node.Name), disabled: node.Disabled})
		}
	}
	slices.SortFunc(members, func(a, b *member) int { return strings.Compare(a.name, b.name) })
	return members
}

// computeScore returns the rendezvous score of a pair. Changing it moves nearly every child.
func computeScore(child, parent *member) uint64 {
	var pair [16]byte
	binary.LittleEndian.PutUint64(pair[:8], child.hash)
	binary.LittleEndian.PutUint64(pair[8:], parent.hash)
	return xxhash.Sum64(pair[:])
}

// findCommonZone returns the smallest zone that encloses both a and b, or "" if none does.
func findCommonZone(a, b string) string {
	length := 0
	for index := 0; index < len(a) && index < len(b) && a[index] == b[index]; index++ {
		if a[index] == '/' {
			length = index + 1
		}
	}
	return a[:length]
}
