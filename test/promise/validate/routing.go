package validate

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

const (
	// maximumRedirectCount is the documented limit on the redirects of one join.
	maximumRedirectCount = 4
	// sessionTimeout exceeds the time for which a departed viewer or a past fault affects routing.
	sessionTimeout = 8 * time.Second
)

// validateRouting checks what a client that knows only backup variants and absolute
// redirects needs in order to move. P5 and P6 check that it then keeps playing.
func validateRouting(x *index, result *Result) {
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if exchange.Role != history.RoleViewer {
			continue
		}
		if exchange.Status/100 == 3 {
			isOtherEdge := x.nodes[exchange.RedirectNode].Tier == history.TierEdge && exchange.RedirectNode != exchange.Node
			isValid := exchange.Resource == history.ResourceRedirect || isOtherEdge && exchange.URI == "" && exchange.RedirectCount < maximumRedirectCount
			result.require("redirect-form", exchange.Status == http.StatusFound && isValid, exchange.End,
				"%v: redirected to node %q after %d redirects", exchange, exchange.RedirectNode, exchange.RedirectCount)
		}
		if exchange.Resource == history.ResourceJoin && exchange.Succeeded() {
			validateBackup(x, result, exchange)
		}
	}
}

// validateBackup checks that join lists a backup edge if there is another edge, and
// one in another zone if such an edge is healthy.
func validateBackup(x *index, result *Result, join *history.Exchange) {
	home, backup, edges := x.nodes[join.Node], x.nodes[join.BackupNode], history.ListTier(x.Nodes, history.TierEdge)
	hasOtherZone := slices.ContainsFunc(edges, func(edge string) bool {
		return x.nodes[edge].Zone != home.Zone && !x.mayHaveFailed(edge, join.Start-recoveryAllowance, join.End)
	})
	if len(edges) > 1 {
		result.require("independent-backup", backup.Tier == history.TierEdge && (backup.Zone != home.Zone || !hasOtherZone), join.End,
			"%v: the edge is in zone %q, and the backup %q in zone %q", join, home.Zone, join.BackupNode, backup.Zone)
	}
}

// validateJoinZones checks that /join neither refuses a viewer nor sends it to another
// zone while no edge has failed and all have room. It is a target, because an edge
// that lacks CPU time has less room than its configured limit.
func validateJoinZones(x *index, result *Result) {
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if exchange.Resource != history.ResourceRedirect || exchange.Error != "" {
			continue
		}
		start := exchange.Start - sessionTimeout
		affectsRoom := func(fault history.Fault) bool { return fault.Target == "" || x.isEdgeFault(fault) }
		if x.hasFault(start, exchange.End, affectsRoom) || !x.hasStarted(exchange.Stream, exchange.Start) || !x.hasRoomEverywhere(start, exchange.End) {
			continue
		}
		zone := cmp.Or(exchange.Zone, x.nodes[exchange.Node].Zone)
		result.require("join-stays-in-zone", exchange.Status == http.StatusFound && x.nodes[exchange.RedirectNode].Zone == zone, exchange.End,
			"%v: redirected to node %q, but zone %q has room", exchange, exchange.RedirectNode, zone)
	}
}

// hasRoomEverywhere reports whether each edge had fewer sessions in [start, end] than
// two thirds of its limit, which leaves a reserve for one of three zones.
func (x *index) hasRoomEverywhere(start, end time.Duration) bool {
	isCounted, sessionCounts := map[[2]string]bool{}, map[string]int{}
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if !exchange.Overlaps(start, end) {
			continue
		}
		hasSession := exchange.Role == history.RoleProbe || exchange.Role == history.RoleViewer && exchange.GetKind() == history.KindVideo
		if key := [2]string{exchange.Node, exchange.Client}; hasSession && exchange.Resource != history.ResourceRedirect && !isCounted[key] {
			isCounted[key] = true
			sessionCounts[exchange.Node]++
		}
	}
	return !slices.ContainsFunc(history.ListTier(x.Nodes, history.TierEdge), func(edge string) bool { return sessionCounts[edge] >= x.JoinLimit*2/3 })
}
