package delivery

import (
	"strings"

	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// repeatParameter occurs in the query of a join once for each of its earlier requests to this edge.
	repeatParameter = "segrelay-repeat"
	// maxRepeatCount keeps a join within the 20 s that hls.js allows for a playlist, redirects included.
	maxRepeatCount = 3
)

// newRepeatRedirect returns a redirect of a join to itself, which restarts the client's timeout, or nil after maxRepeatCount of them.
func newRepeatRedirect(request *transport.Request) *transport.Response {
	if strings.Count(request.Query, repeatParameter) >= maxRepeatCount {
		return nil
	}
	return newRedirect(multivariantName + "?" + strings.TrimPrefix(request.Query+"&"+repeatParameter, "&"))
}
