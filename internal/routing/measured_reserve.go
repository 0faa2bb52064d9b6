package routing

// measuredReserveRatio is the most viewers that an edge admits for each one that fits in the others' reserves. The excess
// fits in the slack above those reserves, and covers the error of their measurement.
const measuredReserveRatio = 1.25

// computeCoveredCount returns how many of this edge's viewers the other edges could take over, or 0 if that is unknown. Without
// configured limits, ComputeReserveRatio assumes equal edges, so an edge that is larger than the others must limit itself.
// The count is unknown while another edge has failed, is slow or has not measured itself, and if a summary hides that.
func (s *snapshot) computeCoveredCount() int {
	reserveCount := 0
	for _, z := range s.zones {
		if z != s.self.zone && len(z.edges) > 1 {
			return 0
		}
		for _, edge := range z.edges {
			load := s.getLoad(edge)
			if z != s.self.zone {
				load.JoinRoom, load.SessionRoom = s.views[z.index].joinRoom, s.views[z.index].sessionRoom
			}
			if edge == s.self {
				continue
			} else if !edge.HasMeasuredSize || !load.IsHealthy || load.IsSlow || load.SessionRoom <= max(load.JoinRoom, 0) {
				return 0
			}
			reserveCount += load.SessionRoom - load.JoinRoom
		}
	}
	return int(measuredReserveRatio * float64(reserveCount))
}
