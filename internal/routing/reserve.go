package routing

import "cmp"

// ComputeReserveRatio returns the number of viewers that self must be able to take over, as a ratio to
// its join limit. The reserve covers one edge to which self is among the nearest, and with coversZone the largest zone.
// A disabled edge in others is covered like any other, but holds no reserve. getSize returns an edge's join limit in any unit, which is positive.
func ComputeReserveRatio(self Edge, others []Edge, coversZone bool, getSize func(Edge) float64) (ratio float64) {
	if len(others) == 0 {
		return 0
	}
	zones, disabledZones := map[string]*failureDomains{}, map[string]*failureDomains{}
	for _, edge := range append([]Edge{self}, others...) {
		sums := zones
		if edge.IsDisabled && edge.Name != self.Name {
			sums = disabledZones
		}
		if sums[edge.Zone] == nil {
			sums[edge.Zone] = &failureDomains{}
		}
		sums[edge.Zone].add(getSize(edge))
	}
	var network failureDomains
	for name, edges := range zones {
		network.add(edges.totalSize)
		if isAlone := edges.totalSize == edges.largestSize; !isAlone {
			if name == self.Zone {
				ratio = max(ratio, edges.computeReserveRatio())
			}
			continue
		}
		// An edge that is alone in its zone shares the reserve with the nearest other edges.
		if nearest, proximity := sumNearestZones(name, zones); name == self.Zone && len(zones) > 1 {
			nearest.add(edges.totalSize)
			ratio = max(ratio, nearest.computeReserveRatio())
		} else if name != self.Zone && measureProximity(name, self.Zone) == proximity {
			ratio = max(ratio, edges.totalSize/nearest.totalSize)
		}
	}
	if coversZone && len(zones) > 1 {
		ratio = max(ratio, network.computeReserveRatio())
	}
	for name, disabled := range disabledZones {
		enabled := *cmp.Or(zones[name], &failureDomains{})
		if nearest, proximity := sumNearestZones(name, zones); name == self.Zone {
			ratio = max(ratio, disabled.largestSize/enabled.totalSize)
		} else if enabled.totalSize == 0 && measureProximity(name, self.Zone) == proximity {
			ratio = max(ratio, disabled.largestSize/nearest.totalSize)
		}
		if coversZone && name != self.Zone {
			ratio = max(ratio, (enabled.totalSize+disabled.totalSize)/(network.totalSize-enabled.totalSize))
		}
	}
	return ratio
}

// sumNearestZones returns the edges of the other zones that are nearest to the one called zoneName, and their proximity.
func sumNearestZones(zoneName string, zones map[string]*failureDomains) (nearest failureDomains, nearestProximity int) {
	for name, edges := range zones {
		switch proximity := measureProximity(zoneName, name); {
		case name == zoneName:
		case proximity > nearestProximity:
			nearest, nearestProximity = *edges, proximity
		case proximity == nearestProximity:
			nearest = failureDomains{nearest.totalSize + edges.totalSize, max(nearest.largestSize, edges.largestSize)}
		}
	}
	return nearest, nearestProximity
}

// failureDomains sums the sizes of edges or zones, of which one may fail.
type failureDomains struct{ totalSize, largestSize float64 }

func (d *failureDomains) add(size float64) {
	d.totalSize, d.largestSize = d.totalSize+size, max(d.largestSize, size)
}

func (d *failureDomains) computeReserveRatio() float64 {
	return d.largestSize / (d.totalSize - d.largestSize)
}
