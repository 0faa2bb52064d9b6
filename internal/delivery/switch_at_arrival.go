package delivery

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// A player whose switch gets 410 may request the same variant from its other edge, or after a pause. That looks like the
// arrival of a viewer who plays it. Before such a request takes the reserve, the edge asks what the session has played.
const (
	// coverageCall precedes coverageFormat: the session's token, the byte rate, whether an edge has relayed the call, and
	// the rendition. The status is 404, 410 or 200 for the three values of session.Coverage.
	coverageCall   = "coverage/"
	coverageFormat = "%s/%d/%t/%s"
	// maxCoverageCallCount bounds the calls in progress.
	maxCoverageCallCount = 256
)

// coverageQuery is the Request.State of a request that waits for a coverageCall. coverage is valid once done is closed.
type coverageQuery struct {
	done     chan struct{}
	deadline time.Time
	coverage session.Coverage
}

// refuseSwitchAtArrival holds or refuses the request for media of a session that does not play here, if it is a switch that does not fit.
func (h *Handler) refuseSwitchAtArrival(request *transport.Request, t *target, media *session.Media, now time.Time) (transport.Result, bool) {
	local, mayBeSwitch := t.session.MayBeRefusedSwitch(media, now)
	if !mayBeSwitch || readVia(request) != nil { // An edge forwards only what the viewer plays.
		return transport.Result{}, false
	}
	remote, wait := h.fetchCoverage(request, h.getOtherEdgeID(t.token), t.token, media.GetVariantRate(), false, now)
	if wait.Wait != nil {
		return wait, true
	} else if max(local, remote) != session.CoverageExceeded {
		return transport.Result{}, false
	}
	return h.refuseVariant(request, t, reasonSwitchHeld, now)
}

// fetchCoverage returns the coverage of requested on the edge with the given ID, or else a result that waits for it.
// The viewer of an edge that is down or does not answer is failing over, so that counts as session.CoverageSufficient.
func (h *Handler) fetchCoverage(request *transport.Request, id routing.EdgeID, token string, requested session.VariantRate, isRelayed bool, now time.Time) (session.Coverage, transport.Result) {
	edge, isHealthy, exists := h.router.Find(id)
	if !exists || edge.URL == h.settings.Load().Self.URL {
		return session.CoverageUnknown, transport.Result{}
	} else if !isHealthy {
		return session.CoverageSufficient, transport.Result{}
	}
	query, isStarted := request.State.(*coverageQuery)
	if !isStarted {
		query = h.startCoverageQuery(edge, coverageCall+fmt.Sprintf(coverageFormat, token, int64(requested.ByteRate), isRelayed, requested.Rendition), now)
		request.State = query
	}
	select {
	case <-query.done:
		return query.coverage, transport.Result{}
	default:
	}
	if !now.Before(query.deadline) {
		return session.CoverageSufficient, transport.Result{}
	}
	return session.CoverageUnknown, transport.Result{Wait: query.done, Deadline: now.Add(routing.ExchangeInterval / 5)} // A report may end the wait.
}

func (h *Handler) startCoverageQuery(edge routing.Edge, call string, now time.Time) *coverageQuery {
	query := &coverageQuery{done: make(chan struct{}), deadline: now.Add(probeTimeout), coverage: session.CoverageSufficient}
	if h.coverageCallCount.Add(1) > maxCoverageCallCount {
		h.coverageCallCount.Add(-1)
		close(query.done)
		return query
	}
	url := h.formatCallURL(edge, call, now)
	go func() {
		defer close(query.done)
		defer h.coverageCallCount.Add(-1)
		switch status, _, _ := h.prober.fetchStatus(url); status {
		case http.StatusNotFound:
			query.coverage = session.CoverageUnknown
		case http.StatusGone:
			query.coverage = session.CoverageExceeded
		}
	}()
	return query
}

// serveCoverageCall answers a coverageCall. It relays the call once if it has forwarded the session.
func (h *Handler) serveCoverageCall(request *transport.Request, arguments string, now time.Time) transport.Result {
	var token string
	var requested session.VariantRate
	var isRelayed bool
	coverage := session.CoverageUnknown
	if _, err := fmt.Sscan(strings.ReplaceAll(arguments, "/", " "), &token, &requested.ByteRate, &isRelayed, &requested.Rendition); err != nil {
		return h.refuse(request, reasonNotFound, now)
	}
	if targetID := h.router.FindForwardTarget(computeSessionKey(token)); targetID != 0 && !isRelayed {
		var wait transport.Result
		if coverage, wait = h.fetchCoverage(request, targetID, token, requested, true, now); wait.Wait != nil {
			return wait
		}
	}
	if viewer := h.sessions.Find(token); viewer != nil {
		coverage = max(coverage, viewer.GetCoverage(requested))
	}
	switch coverage {
	case session.CoverageUnknown:
		return respond(h.responses.errors[reasonNotFound].choose())
	case session.CoverageExceeded:
		return respond(h.responses.errors[reasonSwitchHeld].choose())
	}
	return respond(h.responses.healthy)
}
