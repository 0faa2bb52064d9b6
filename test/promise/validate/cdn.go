package validate

import (
	"net/http"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// The lifetimes in a shared cache that docs/cdn.md states.
const (
	mediaLifetime = time.Hour
	// polledPlaylistLifetime is also what the CDN adds to the delay of a polling viewer.
	polledPlaylistLifetime = time.Second
	blockingReloadLifetime = 6 * history.SegmentDuration
)

// validateCDN checks that joins overflow to a configured CDN, and that every working
// edge, full or not, serves /cdn/ in a form that a cache can share.
func validateCDN(x *index, result *Result) {
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if !x.HasCDN || exchange.Error != "" {
			continue
		}
		if exchange.Role == history.RoleViewer && exchange.IsRouted() && !x.mayBeUnavailable(exchange) && x.hasStarted(exchange.Stream, exchange.Start-recoveryAllowance) {
			result.require("overflows-to-cdn", exchange.Status != http.StatusServiceUnavailable, exchange.End, "%v: a CDN is configured", exchange)
		}
		if exchange.Role != history.RoleCache {
			continue
		}
		if exchange.Resource != history.ResourceJoin {
			result.require("cdn-served", !x.isRefusal(exchange), exchange.End, "%v: the cache is within its reservation", exchange)
		}
		if exchange.Succeeded() {
			isValid := exchange.SharedLifetime == mediaLifetime
			if exchange.URI == "" {
				isValid = polledPlaylistLifetime <= exchange.SharedLifetime && exchange.SharedLifetime <= blockingReloadLifetime
			}
			result.require("cdn-cacheable", isValid, exchange.End, "%v: a shared cache may keep it for %v", exchange, exchange.SharedLifetime)
		}
	}
}
