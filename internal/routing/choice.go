package routing

import (
	"cmp"
	"math"
	"slices"
)

// zoneChoice is a zone with its preference. A higher rank is better.
type zoneChoice struct {
	*zoneView
	rank int
	// order is random, and tends to be lower for a zone with more room.
	order float64
}

// rankZones returns the zones for which getRank returns a positive room, the best first. Among those of equal rank, the
// probability that a zone is first is proportional to its room.
func (r *Router) rankZones(s *snapshot, getRank func(*zoneView) (rank, room int)) []zoneChoice {
	choices := make([]zoneChoice, 0, len(s.views))
	for index := range s.views {
		if rank, room := getRank(&s.views[index]); room > 0 {
			choices = append(choices, zoneChoice{&s.views[index], rank, -math.Log(r.drawFraction()) / float64(room)})
		}
	}
	slices.SortFunc(choices, func(a, b zoneChoice) int { return cmp.Or(b.rank-a.rank, cmp.Compare(a.order, b.order)) })
	return choices
}

// chooseEdge returns the better of two random other edges of z that isEligible accepts, or nil if there is none.
// It prefers those whose loads are exact.
func (r *Router) chooseEdge(s *snapshot, z *zone, isEligible func(*Edge, Load) bool) *Edge {
	if z == s.self.zone && len(s.sample) < len(z.edges)-1 {
		if best := r.chooseAmong(s, s.sample, isEligible); best != nil {
			return best
		}
	}
	return r.chooseAmong(s, z.edges, isEligible)
}

func (r *Router) chooseAmong(s *snapshot, edges []*Edge, isEligible func(*Edge, Load) bool) (best *Edge) {
	for range 2 {
		// Consecutive edges of a scan would favour those after a run of ineligible ones, so random draws come first.
		for attempt, index := 0, 0; attempt < 2*len(edges); attempt++ {
			if index = (index + 1) % len(edges); attempt < len(edges) {
				index = r.drawIndex(len(edges))
			}
			if edge := edges[index]; edge != s.self && edge != best && isEligible(edge, s.getLoad(edge)) {
				if best == nil || s.isBetter(edge, best) {
					best = edge
				}
				break
			}
		}
	}
	return best
}

// isBetter prefers the emptier edge, unless only one of the two is slow. A slow edge is empty because its viewers have had to leave.
func (s *snapshot) isBetter(edge, other *Edge) bool {
	if isOtherSlow := s.getLoad(other).IsSlow; isOtherSlow != s.getLoad(edge).IsSlow {
		return isOtherSlow
	}
	return s.estimateFill(edge) < s.estimateFill(other)
}

// estimateFill returns the share of its join limit that edge would use with one more viewer, or 0 for an edge of another zone.
func (s *snapshot) estimateFill(edge *Edge) float64 {
	if edge.zone != s.self.zone {
		return 0
	}
	load := s.loads[edge.index]
	return float64(load.Viewers+int(s.sentCounts[edge.index].Load())+1) / float64(load.GetJoinLimit())
}

// sendViewer counts a viewer on target, and returns the redirect of its request, which came through via.
func (s *snapshot) sendViewer(target *Edge, via Via) Hop {
	if target.zone == s.self.zone {
		s.sentCounts[target.index].Add(1)
	}
	return s.buildHop(target, via)
}

func (s *snapshot) buildHop(target *Edge, via Via) Hop {
	return Hop{Edge: *target, Via: append(slices.Clip(via), s.self.ID)}
}
