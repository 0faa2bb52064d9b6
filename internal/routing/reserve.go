package routing

// failureDomain sums the sizes of a zone's edges. A disabled edge can fail like any other, but holds no reserve.
type failureDomain struct{ enabledSize, totalSize, largestSize, largestDisabledSize float64 }

// ComputeReserveRatio returns the number of viewers that self must be able to take over, as a ratio to its join limit. Each zone
// covers the loss of one of its edges. The whole network covers an edge that is alone in its zone, and with coversZone every zone.
// getSize returns an edge's join limit in any unit, which is positive.
func ComputeReserveRatio(self Edge, others []Edge, coversZone bool, getSize func(Edge) float64) (ratio float64) {
	zones, networkSize := map[string]failureDomain{}, 0.0
	self.IsDisabled = false
	for _, edge := range append([]Edge{self}, others...) {
		z, size := zones[edge.Zone], getSize(edge)
		if z.totalSize += size; edge.IsDisabled {
			z.largestDisabledSize = max(z.largestDisabledSize, size)
		} else {
			z.enabledSize, z.largestSize, networkSize = z.enabledSize+size, max(z.largestSize, size), networkSize+size
		}
		zones[edge.Zone] = z
	}
	cover := func(lostSize, remainingSize float64) {
		if remainingSize > 0 {
			ratio = max(ratio, lostSize/remainingSize)
		}
	}
	own := zones[self.Zone]
	cover(own.largestSize, own.enabledSize-own.largestSize)
	cover(own.largestDisabledSize, own.enabledSize)
	for _, z := range zones {
		if coversZone {
			cover(z.totalSize, networkSize-z.enabledSize)
		} else if z.enabledSize == 0 {
			cover(z.largestDisabledSize, networkSize)
		} else if z.enabledSize == z.largestSize {
			cover(z.largestSize, networkSize-z.largestSize)
		}
	}
	return ratio
}
