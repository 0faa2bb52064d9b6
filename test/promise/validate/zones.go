package validate

import (
	"cmp"
	"maps"
	"net/http"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

const (
	// sessionTimeout exceeds the time for which a departed viewer or a past fault affects routing.
	sessionTimeout = 8 * time.Second
	// returnTimeout is how long a session may stay away from its zone once that has room.
	returnTimeout = 15 * time.Second
	// minimumFillPercent is the share of its join limit up to which a zone certainly has room.
	minimumFillPercent = 80
)

// zoneSecond identifies one second of one zone.
type zoneSecond struct {
	zone   string
	second time.Duration
}

// zoneDemand holds the sessions that used a zone's edges, or that belong to the zone and may return to it.
// Each edge also counts as a zone of its own, under its name.
type zoneDemand struct {
	*index
	clients map[zoneSecond]map[string]bool
}

func (x *index) measureZoneDemand() zoneDemand {
	demand, homeZones := zoneDemand{x, map[zoneSecond]map[string]bool{}}, map[string]string{}
	for _, session := range x.Sessions {
		homeZones[session.Client] = session.Zone
	}
	for i := range x.Exchanges {
		exchange, node := &x.Exchanges[i], x.nodes[x.Exchanges[i].Node]
		homeZone, isAdmitted := homeZones[exchange.Client]
		isEdgeProbe := exchange.Role == history.RoleProbe && node.Tier == history.TierEdge
		isVideoRequest := isAdmitted && exchange.Rendition != "" && exchange.GetKind() == history.KindVideo
		if !isEdgeProbe && !isVideoRequest {
			continue
		}
		for _, zone := range []string{node.Zone, homeZone, node.Name} {
			key := zoneSecond{zone, exchange.Start.Truncate(time.Second)}
			if demand.clients[key] == nil {
				demand.clients[key] = map[string]bool{}
			}
			demand.clients[key][exchange.Client] = true
		}
	}
	return demand
}

// hasRoom reports whether, from sessionTimeout before start until end, no edge failed or was overloaded
// and the demand on zone stayed below minimumFillPercent of its edges' limits.
func (d zoneDemand) hasRoom(zone string, start, end time.Duration) bool {
	start -= sessionTimeout
	if d.hasFault(start, end, func(fault history.Fault) bool { return fault.Target == "" || d.isEdgeFault(fault) }) {
		return false
	}
	clients, limit := map[string]bool{}, 0
	for second := start.Truncate(time.Second); second <= end; second += time.Second {
		maps.Copy(clients, d.clients[zoneSecond{zone, second}])
	}
	for _, node := range d.Nodes {
		if node.Tier == history.TierEdge && (node.Zone == zone || node.Name == zone) {
			limit += d.JoinLimit
		}
	}
	return len(clients) < limit*minimumFillPercent/100
}

// validateZones checks that an edge with room refuses nobody, and that a zone with room gets its joins and regains
// its sessions. These are targets, because an edge that lacks CPU time has less room than its configured limit.
func validateZones(x *index, result *Result) {
	demand := x.measureZoneDemand()
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if exchange.Role == history.RoleViewer && exchange.Resource == history.ResourceJoin && exchange.Error == "" &&
			demand.hasRoom(exchange.Node, exchange.Start, exchange.End) && x.hasStarted(exchange.Stream, exchange.Start-recoveryAllowance) {
			result.require("refusal-has-cause", exchange.Status != http.StatusServiceUnavailable, exchange.End, "%v: refused as %s, but the edge has room", exchange, exchange.Reason)
		}
		if exchange.Resource != history.ResourceRedirect || exchange.Error != "" {
			continue
		}
		if zone := cmp.Or(exchange.Zone, x.nodes[exchange.Node].Zone); demand.hasRoom(zone, exchange.Start, exchange.End) && x.hasStarted(exchange.Stream, exchange.Start) {
			chosen := exchange.RedirectNode
			if exchange.IsAdmission() {
				chosen = exchange.Node
			}
			result.require("join-stays-in-zone", x.nodes[chosen].Zone == zone, exchange.End, "%v: it chose node %q, but zone %q has room", exchange, chosen, zone)
		}
	}
	for _, session := range x.Sessions {
		if session.Zone == "" || session.Kind != history.KindVideo || session.Home == history.CDNNode {
			continue
		}
		var checkedAt time.Duration
		lastAtHome := session.Start
		var redirect *history.Exchange
		for _, exchange := range x.exchangesByClient[session.Client] {
			if redirect != nil && exchange.Node == redirect.Node && exchange.Start < redirect.End+recoveryAllowance {
				break // A session whose return failed stays where it is.
			}
			if x.nodes[exchange.RedirectNode].Zone == session.Zone && exchange.Resource == history.ResourcePlaylist {
				redirect = exchange
			}
			if x.nodes[exchange.Node].Zone == session.Zone {
				lastAtHome = max(lastAtHome, exchange.End)
			}
			if exchange.Resource != history.ResourcePlaylist || !exchange.Succeeded() || exchange.Start < checkedAt+time.Second {
				continue
			}
			if checkedAt = exchange.Start; demand.hasRoom(session.Zone, exchange.Start-returnTimeout, exchange.End) {
				result.require("returns-to-zone", exchange.Start-lastAtHome <= returnTimeout, exchange.End,
					"%v: its zone %q has room, and it left at %.3fs", exchange, session.Zone, lastAtHome.Seconds())
			}
		}
	}
}
