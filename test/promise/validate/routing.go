package validate

import (
	"net/http"
	"slices"

	"github.com/segrelay/segrelay/test/promise/history"
)

// maximumRedirectCount is the documented limit on the redirects of one join to edges.
const maximumRedirectCount = 4

// validateRouting checks what a client that knows only backup variants and absolute
// redirects needs in order to move. P5 and P6 check that it then keeps playing.
func validateRouting(x *index, result *Result) {
	validateCDN(x, result)
	for _, handshake := range x.Handshakes {
		result.require("tls-resumes", handshake.IsResumed, handshake.At, "%s did not accept the session ticket of an edge", handshake.Node)
	}
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if exchange.Role != history.RoleViewer {
			continue
		}
		if exchange.Status/100 == 3 {
			isOtherEdge := x.nodes[exchange.RedirectNode].Tier == history.TierEdge && exchange.RedirectNode != exchange.Node
			hasValidTarget := exchange.RedirectNode == history.CDNNode || isOtherEdge && exchange.RedirectCount < maximumRedirectCount
			isValid := exchange.Resource == history.ResourceRedirect || hasValidTarget && exchange.URI == ""
			result.require("redirect-form", exchange.Status == http.StatusFound && isValid, exchange.End,
				"%v: redirected to node %q after %d redirects", exchange, exchange.RedirectNode, exchange.RedirectCount)
		}
		if exchange.IsAdmission() && exchange.Node != history.CDNNode {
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
