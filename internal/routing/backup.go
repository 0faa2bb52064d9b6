package routing

import (
	"maps"
	"slices"
)

// An edge with fullSizeShare of the mean session limit gets a full share of the backups.
const fullSizeShare = 0.9

// rankBackups groups the edges that have a URL other than that of self, the best backups first: the nearest other zones, then
// other machines of its own zone. A reserve for a whole zone lies in all other zones, so backups in all of them save the redirects.
func rankBackups(network *Network, self *Edge) (groups [][]*Edge) {
	byRank := map[int][]*Edge{}
	for _, z := range network.zones {
		for _, edge := range z.edges {
			rank := 0
			if edge.Host != self.Host {
				rank += 1 << 16
			}
			if z != self.zone {
				rank += 1 << 17
			}
			if !edge.HasZoneReserve {
				rank += measureProximity(self.Zone, edge.Zone)
			}
			if edge.URL != self.URL {
				byRank[rank] = append(byRank[rank], edge)
			}
		}
	}
	for _, rank := range slices.Backward(slices.Sorted(maps.Keys(byRank))) {
		groups = append(groups, byRank[rank])
	}
	return groups
}

// ChooseBackup returns an edge outside this one's failure domain. It takes them in turn, so that the viewers spread evenly,
// and skips a small or slow machine in proportion to its size.
// A viewer from another homeZone gets an edge there, to which steering can return it. An edge that is reported
// down still beats none, because the reports may be what has failed. Among those it prefers one that only runs at another URL.
func (r *Router) ChooseBackup(homeZone ZoneID) (Edge, bool) {
	s := r.current.Load()
	groups := s.listBackups()
	if len(groups) == 0 {
		return Edge{}, false
	}
	best, minFullSize := groups[0], fullSizeShare*float64(s.others.Viewers+s.others.SessionRoom)/float64(max(s.others.HealthyCount, 1))
	if home := s.findZone(homeZone); home != nil && home.zone != s.self.zone {
		groups = append([][]*Edge{home.edges}, groups...)
	}
	for _, edges := range groups {
		if edges[0].zone == s.self.zone && s.takenAt.Sub(s.foreignReportAt) < deficitTimeout {
			break // It may be this zone that is cut off. Its edges would soon lack media.
		}
		var healthy *Edge
		turn := int(r.backupTurn.Load())
		for offset := range edges {
			edge := edges[(turn+offset)%len(edges)]
			if load := s.estimateLoad(edge); edge.URL != s.self.URL && load.IsHealthy {
				if healthy = edge; float64(load.Viewers+load.SessionRoom) >= minFullSize*r.drawFraction() {
					r.backupTurn.Add(uint32(offset) + 1)
					return *edge, true
				}
			}
		}
		if healthy != nil {
			return *healthy, true
		}
	}
	if running := s.listEdgesAtRunningURLs(groups); len(running) > 0 {
		best = running
	}
	return s.describeEdge(best[int(r.backupTurn.Add(1))%len(best)]), true
}

// listEdgesAtRunningURLs returns the healthy edges among groups that run at neither the URL of the cluster file nor this edge's.
func (s *snapshot) listEdgesAtRunningURLs(groups [][]*Edge) (edges []*Edge) {
	for _, edge := range slices.Concat(groups...) {
		if url := s.describeEdge(edge).URL; url != edge.URL && url != s.self.URL {
			edges = append(edges, edge)
		}
	}
	return edges
}

// findZone returns the zone with the given ID, or nil.
func (s *snapshot) findZone(id ZoneID) *zoneView {
	if index := slices.IndexFunc(s.zones, func(z *zone) bool { return z.edges[0].ZoneID == id }); index >= 0 {
		return &s.views[index]
	}
	return nil
}
