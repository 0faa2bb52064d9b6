package topology

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
)

// assignByZone gives each child one parent from the smallest zone around it that has any.
// Small zones are assigned first, so children without a nearby parent fill the least loaded ones.
func assignByZone(children, parents []*member) map[*member]*member {
	assignment := make(map[*member]*member, len(children))
	if len(parents) == 0 {
		return assignment
	}
	nearestZones := map[string]string{}
	childrenByZone := map[string][]*member{}
	for _, child := range children {
		nearest, found := nearestZones[child.zone]
		if !found {
			for _, parent := range parents {
				// Each common zone is a prefix of child.zone, so the greatest is the longest.
				nearest = max(nearest, findCommonZone(child.zone, parent.zone))
			}
			nearestZones[child.zone] = nearest
		}
		childrenByZone[nearest] = append(childrenByZone[nearest], child)
	}
	zones := slices.SortedFunc(maps.Keys(childrenByZone), func(a, b string) int { return strings.Compare(b, a) })
	loads := map[*member]int{}
	for _, zone := range zones {
		candidates := slices.DeleteFunc(slices.Clone(parents), func(parent *member) bool { return !strings.HasPrefix(parent.zone, zone) })
		for parentIndex, accepted := range matchEvenly(childrenByZone[zone], candidates, loads) {
			for _, offer := range accepted {
				assignment[offer.child] = candidates[parentIndex]
			}
			loads[candidates[parentIndex]] += len(accepted)
		}
	}
	return assignment
}

// matchEvenly returns the children of each parent, which already has loads[parent] others. A first matching has only an upper
// limit. Its spare capacity is then taken, one each, from the parents that it left emptiest, so that the second fills every parent.
func matchEvenly(children, parents []*member, loads map[*member]int) [][]proposal {
	capacities := computeCapacities(parents, loads, len(children))
	accepted := matchChildren(children, parents, capacities)
	var indexes []int
	spareCount := -len(children)
	for index, capacity := range capacities {
		if spareCount += capacity; capacity > 0 {
			indexes = append(indexes, index)
		}
	}
	countSpare := func(index int) int { return capacities[index] - len(accepted[index]) }
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(countSpare(b), countSpare(a)) })
	if countSpare(indexes[0]) <= 1 {
		return accepted
	}
	for _, index := range indexes[:spareCount] {
		capacities[index]--
	}
	return matchChildren(children, parents, capacities)
}

// computeCapacities returns how many more children each parent may take under the lowest
// load limit at which childCount more children fit.
func computeCapacities(parents []*member, loads map[*member]int, childCount int) []int {
	capacities := make([]int, len(parents))
	for limit, total := 1, 0; total < childCount; limit++ {
		for index, parent := range parents {
			if loads[parent] < limit {
				capacities[index]++
				total++
			}
		}
	}
	return capacities
}

// proposal is a child's request to the parent with which it has score.
type proposal struct {
	child *member
	score uint64
}

// matchChildren returns the children of each parent in the stable matching in which both sides
// prefer a higher rendezvous score (Gale-Shapley). The sum of capacities is at least len(children).
// Adding or removing one node changes only a short chain of displaced children.
func matchChildren(children, parents []*member, capacities []int) [][]proposal {
	accepted := make([][]proposal, len(parents))
	for _, child := range children {
		pending := proposal{child: child, score: math.MaxUint64}
		for {
			index, score := findNextParent(pending, parents)
			accepted[index] = append(accepted[index], proposal{child: pending.child, score: score})
			if len(accepted[index]) <= capacities[index] {
				break
			}
			slices.SortFunc(accepted[index], func(a, b proposal) int { return cmp.Compare(b.score, a.score) })
			pending = accepted[index][capacities[index]]
			accepted[index] = accepted[index][:capacities[index]]
		}
	}
	return accepted
}

// findNextParent returns the index and score of the best parent below the one that rejected the child.
func findNextParent(rejected proposal, parents []*member) (bestIndex int, bestScore uint64) {
	for index, parent := range parents {
		if score := computeScore(rejected.child, parent); score < rejected.score && score >= bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex, bestScore
}
