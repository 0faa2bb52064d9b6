package routing

// ComputeReserveRatio returns the number of viewers that self must be able to take over, as a ratio to
// its join limit. The reserve covers one edge of its zone, and with coversZone the largest zone.
// getSize returns an edge's join limit in any unit, which is positive.
func ComputeReserveRatio(self Edge, others []Edge, coversZone bool, getSize func(Edge) float64) float64 {
	if len(others) == 0 {
		return 0
	}
	zoneSizes, nearestProximity := map[string]float64{self.Zone: getSize(self)}, 0
	for _, edge := range others {
		zoneSizes[edge.Zone] += getSize(edge)
		nearestProximity = max(nearestProximity, measureProximity(self.Zone, edge.Zone))
	}
	// An edge that is alone in its zone shares the reserve with the nearest other edges.
	var edges, zones failureDomains
	edges.add(getSize(self))
	for _, edge := range others {
		if measureProximity(self.Zone, edge.Zone) == nearestProximity {
			edges.add(getSize(edge))
		}
	}
	if !coversZone || len(zoneSizes) == 1 {
		return edges.computeReserveRatio()
	}
	for _, size := range zoneSizes {
		zones.add(size)
	}
	return max(edges.computeReserveRatio(), zones.computeReserveRatio())
}

// failureDomains sums the sizes of two or more edges or zones, of which one may fail.
type failureDomains struct{ totalSize, largestSize float64 }

func (d *failureDomains) add(size float64) {
	d.totalSize, d.largestSize = d.totalSize+size, max(d.largestSize, size)
}

func (d *failureDomains) computeReserveRatio() float64 {
	return d.largestSize / (d.totalSize - d.largestSize)
}
