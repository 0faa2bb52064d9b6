package routing

import "slices"

// selectBackups keeps the other edges with the best rank. The caller holds r.mu.
func (r *Router) selectBackups() {
	var bestRank []int
	r.backups = nil
	for _, edge := range r.edges[1:] {
		switch rank := r.rankBackup(edge); slices.Compare(rank, bestRank) {
		case 1:
			bestRank, r.backups = rank, []*edgeState{edge}
		case 0:
			r.backups = append(r.backups, edge)
		}
	}
	r.backupIndex = r.random.IntN(len(r.edges))
}

// rankBackup returns the criteria for a backup, the most important first. Higher is better. An edge that is
// reported down still beats none, because the reports may be what has failed.
func (r *Router) rankBackup(edge *edgeState) []int {
	var rank []int
	for _, isMet := range []bool{edge.URL != r.self.URL, edge.load.IsHealthy, !edge.isReported, edge.zone != r.self.zone, edge.Host != r.self.Host} {
		if rank = append(rank, 0); isMet {
			rank[len(rank)-1] = 1
		}
	}
	if edge.HasZoneReserve {
		return rank // The reserve lies in all other zones, so backups in all of them save the redirects.
	}
	return append(rank, measureProximity(r.self.Zone, edge.Zone))
}

// ChooseBackup returns an edge outside this one's failure domain: in another zone, or else on another
// machine. It takes them in turn, so that the viewers spread evenly. A viewer from another homeZone gets an
// edge there, to which steering can return it. It returns false only if there is no other edge.
func (r *Router) ChooseBackup(homeZone ZoneID) (Edge, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, zone := range r.zones {
		if zone.id != homeZone || zone == r.self.zone {
			continue
		}
		if healthy := listEdges([]*zoneState{zone}, func(edge *edgeState) bool { return edge.load.IsHealthy && edge.URL != r.self.URL }); len(healthy) > 0 {
			return healthy[r.random.IntN(len(healthy))].Edge, true
		}
	}
	if len(r.backups) == 0 {
		return Edge{}, false
	}
	r.backupIndex++
	return r.backups[r.backupIndex%len(r.backups)].Edge, true
}
