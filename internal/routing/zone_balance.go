package routing

import (
	"cmp"
	"path"
	"strings"

	"github.com/segrelay/segrelay/internal/loadtable"
)

// A fuller edge takes longer to send each segment, so zones with one parent path share their load. Both values are a Load.Utilization.
const (
	// Up to busyUtilization, an edge stays within its join limit if it loses half of its CPU.
	busyUtilization = 36
	// Without busyMargin, half of several equally loaded zones would pass their joins on.
	busyMargin = 5
)

// zoneRating is derived from the totals of a zone and its siblings.
type zoneRating struct {
	// isBusy is true if the zone passes its joins to emptier siblings. hasSpareRoom, which returning sessions need, ends well before that.
	isBusy, hasSpareRoom bool
	// joinRate is the sum of the arrival rates of the edges that have join room.
	joinRate float64
}

func computeMeanUtilization(totals loadtable.Totals) float64 {
	return float64(totals.Utilization) / float64(max(totals.HealthyCount, 1))
}

// rateZones sets the zoneRating of every zone. own is the load of this edge.
func (s *snapshot) rateZones(own Load) {
	s.own = own
	totals, families := make([]loadtable.Totals, len(s.views)), map[string]loadtable.Totals{}
	for index, view := range s.views {
		if totals[index] = view.Totals; view.zone == s.self.zone {
			totals[index].AddLoad(own)
		}
		family := families[path.Dir(view.name)]
		family.Add(totals[index])
		families[path.Dir(view.name)] = family
	}
	for index, total := range totals {
		family := families[path.Dir(s.views[index].name)]
		utilization, familyUtilization := computeMeanUtilization(total), computeMeanUtilization(family)
		hasNoSibling := family.HealthyCount == total.HealthyCount
		s.views[index].zoneRating = zoneRating{
			isBusy:       utilization > max(familyUtilization+busyMargin, busyUtilization),
			hasSpareRoom: total.JoinRoom > 0 && (hasNoSibling || utilization < max(familyUtilization, busyUtilization)-busyMargin),
			joinRate:     float64(total.OpenCount * cmp.Or(total.ArrivalRate/max(total.HealthyCount, 1), defaultArrivalRate)),
		}
	}
}

// sharesLoadWith reports whether z passes joins to other because of its load or its arrival rate, and not because of a limit or a failure.
func (z *zoneView) sharesLoadWith(other *zone) bool {
	isLoaded := computeMeanUtilization(z.Totals) > busyUtilization
	return (isLoaded || z.JoinRoom > 0) && path.Dir(z.name) == path.Dir(other.name)
}

// rankForJoin returns a number that is greater for a better zone. A busy zone follows its siblings, and precedes all farther zones.
func (z *zoneView) rankForJoin(viewerZone string) int {
	proximity := measureProximity(viewerZone, z.name)
	if z.isBusy {
		return 2*min(proximity, strings.Count(z.name, "/")) - 1
	}
	return 2 * proximity
}
