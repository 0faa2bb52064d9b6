package routing

import (
	"path"
	"strings"
)

// A zone is busy if it uses busyMargin more of its busy range than its siblings do, which is about 5% of its capacity.
// Without the margin, half of several equally loaded zones would pass their joins on.
const busyMargin = 0.15

// computeBusyUse returns the share of busyRange that is in use. It is negative below that range, and 0 without one.
func (t zoneTotals) computeBusyUse() float64 {
	if t.busyRange == 0 {
		return 0
	}
	return 1 - float64(t.joinRoom)/float64(t.busyRange)
}

// compareZones sets isBusy and spareRoom of every zone, by comparing it with all zones that have the same parent path.
func (s *snapshot) compareZones(own Load) {
	totals, siblings := make([]zoneTotals, len(s.views)), map[string]zoneTotals{}
	for index := range s.views {
		if totals[index] = s.views[index].zoneTotals; index == s.self.zone.index {
			totals[index].addLoad(own)
		}
		parent := path.Dir(s.views[index].name)
		siblings[parent] = zoneTotals{joinRoom: siblings[parent].joinRoom + totals[index].joinRoom, busyRange: siblings[parent].busyRange + totals[index].busyRange}
	}
	for index, total := range totals {
		view := &s.views[index]
		meanUse := siblings[path.Dir(view.name)].computeBusyUse()
		view.isBusy = total.computeBusyUse() > max(meanUse+busyMargin, 0)
		view.spareRoom = total.joinRoom - int(max(1-max(meanUse, 0)+busyMargin, 0)*float64(total.busyRange))
	}
}

// sharesLoadWith reports whether z passes joins to other whenever it is busy.
func (z *zoneView) sharesLoadWith(other *zone) bool {
	return z.busyRange > 0 && path.Dir(z.name) == path.Dir(other.name)
}

// rankForJoin returns a number that is greater for a better zone. A busy zone follows its siblings, and precedes all farther zones.
func (z *zoneView) rankForJoin(viewerZone string) int {
	proximity := measureProximity(viewerZone, z.name)
	if z.isBusy {
		return 2*min(proximity, strings.Count(z.name, "/")) - 1
	}
	return 2 * proximity
}
