package reply

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

// AddSharedLifetime returns response with a lifetime of 1 s in place of no-store. A cache forwards every request that has waited for
// an uncacheable response, and nginx does so one at a time. A 5xx describes only this edge, and a 416 only the request's Range.
func AddSharedLifetime(response *transport.Response) *transport.Response {
	status := response.Status()
	if status >= http.StatusInternalServerError || status == http.StatusRequestedRangeNotSatisfiable || response.HeaderValue("Cache-Control") != "no-store" {
		return response
	}
	header := slices.DeleteFunc(slices.Clone(response.Header()), func(field transport.HeaderField) bool {
		return field.Name == "Cache-Control" || field.Name == "Content-Length"
	})
	return transport.NewResponse(status, append(header, transport.HeaderField{Name: "Cache-Control", Value: FormatSharedLifetime(time.Second)}), response.Body())
}

// FormatSharedLifetime returns a playlist's Cache-Control, with at least one second for shared caches. Browsers
// keep no copy, because players that repeat a URL would spin on it. nginx reads only the first lifetime.
func FormatSharedLifetime(lifetime time.Duration) string {
	return fmt.Sprintf("public, s-maxage=%d, max-age=0", max(lifetime/time.Second, 1))
}
