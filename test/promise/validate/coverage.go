package validate

import (
	"fmt"
	"net/http"

	"github.com/segrelay/segrelay/test/promise/history"
)

// Coverage counts the situations that a run produced, because a rule holds trivially without them.
type Coverage struct {
	PartSessionCount, CDNSessionCount, RefusedJoinCount, SessionRedirectCount int
	HasOverload                                                               bool
}

// MeasureCoverage returns the Coverage of the checked history.
func (r *Report) MeasureCoverage() Coverage {
	x := r.index
	return Coverage{
		PartSessionCount: countMatches(x.Sessions, func(session *history.Session) bool { return session.UsesParts }),
		CDNSessionCount:  countMatches(x.Sessions, func(session *history.Session) bool { return session.Home == history.CDNNode }),
		RefusedJoinCount: countMatches(x.Exchanges, func(exchange *history.Exchange) bool {
			return exchange.Rendition == "" && exchange.Status == http.StatusServiceUnavailable && x.hasOverload(exchange.Start, exchange.End)
		}),
		SessionRedirectCount: countMatches(x.Exchanges, func(exchange *history.Exchange) bool {
			return exchange.Role == history.RoleViewer && exchange.Resource == history.ResourcePlaylist && exchange.Status == http.StatusFound
		}),
		HasOverload: x.hasOverload(0, x.IngestEnd),
	}
}

func (c Coverage) String() string {
	return fmt.Sprintf("%d sessions of parts, %d sessions on the CDN, %d joins refused under overload, %d redirects of sessions",
		c.PartSessionCount, c.CDNSessionCount, c.RefusedJoinCount, c.SessionRedirectCount)
}

func countMatches[T any](values []T, matches func(*T) bool) (count int) {
	for index := range values {
		if matches(&values[index]) {
			count++
		}
	}
	return count
}
