package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/segrelay/segrelay/internal/config"
)

// Zone sums the reports of one zone's enabled edges.
type Zone struct {
	Zone       string `json:"zone"`
	EdgeCount  int    `json:"edge_count"`
	ReadyCount int    `json:"ready_count"`
	Viewers    int    `json:"viewers"`
	// SessionRoom sums the ready edges that know theirs.
	SessionRoom int `json:"session_room"`
	// CanBeAbsorbed tells whether Viewers fit in the other zones. It is nil if that depends on an edge that knows no limit.
	CanBeAbsorbed *bool `json:"can_be_absorbed"`

	// unlimitedCount is the number of ready edges that know no limit.
	unlimitedCount int
}

func (z *Zone) addEdge(node Node) {
	if z.EdgeCount++; !node.Reporting {
		return
	}
	if z.Viewers += node.Viewers; node.NotReady != "" {
		return
	}
	if z.ReadyCount++; node.SessionRoom == nil {
		z.unlimitedCount++
	} else {
		z.SessionRoom += *node.SessionRoom
	}
}

// sumZones sets Zones and CanAbsorbLargestZone.
func (t *Tree) sumZones() {
	var total Zone
	zones := map[string]*Zone{}
	for _, node := range t.Nodes {
		if node.Tier == config.TierEdge && node.Health != HealthDisabled {
			zones[node.Zone] = cmp.Or(zones[node.Zone], &Zone{Zone: node.Zone})
			zones[node.Zone].addEdge(node)
			total.addEdge(node)
		}
	}
	if t.Zones, t.CanAbsorbLargestZone = []Zone{}, new(len(zones) > 1); len(zones) <= 1 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(zones)) {
		zone := zones[name]
		switch {
		case zone.Viewers <= total.SessionRoom-zone.SessionRoom:
			zone.CanBeAbsorbed = new(true)
		case zone.unlimitedCount == total.unlimitedCount:
			zone.CanBeAbsorbed, t.CanAbsorbLargestZone = new(false), new(false)
		case t.CanAbsorbLargestZone != nil && *t.CanAbsorbLargestZone:
			t.CanAbsorbLargestZone = nil
		}
		t.Zones = append(t.Zones, *zone)
	}
}

func (t *Tree) writeZones(writeRow func(cells ...any)) {
	if len(t.Zones) == 0 {
		return
	}
	writeRow()
	writeRow("ZONE", "READY", "VIEWERS", "ROOM WITH RESERVE", "FITS ELSEWHERE")
	for _, zone := range t.Zones {
		writeRow(cmp.Or(zone.Zone, "-"), fmt.Sprintf("%d/%d", zone.ReadyCount, zone.EdgeCount), zone.Viewers, zone.SessionRoom, formatAnswer(zone.CanBeAbsorbed))
	}
	writeRow("The network can absorb its largest zone: " + formatAnswer(t.CanAbsorbLargestZone) + ".")
}

func formatAnswer(answer *bool) string {
	switch {
	case answer == nil:
		return "unknown"
	case *answer:
		return "yes"
	}
	return "no"
}
