package delivery

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// A player whose switch gets 410 may request the same variant from its other edge, or after a pause. That looks like the
// arrival of a viewer who plays it. Before such a request takes the reserve, the edge asks what the session has played.
const (
	// coverageCall precedes coverageFormat: the session's token, the byte rate, whether an edge has relayed the call, and
	// the rendition. The status of the answer is one of coverageStatuses.
	coverageCall   = "coverage/"
	coverageFormat = "%s/%d/%t/%s"
	// maxCoverageCallCount bounds the calls in progress.
	maxCoverageCallCount = 256
	// playedParameter is the query parameter of a redirect that carries the result of session.Session.FindPlayedMSN.
	playedParameter = "segrelay-played"
)

// coverageStatuses holds the HTTP status of each session.Coverage. An edge that lacks the call answers 404.
var coverageStatuses = [...]int{
	session.CoverageAbsent:          http.StatusNoContent,
	session.CoverageExceededEarlier: http.StatusConflict,
	session.CoverageUnknown:         http.StatusNotFound,
	session.CoverageExceeded:        http.StatusGone,
	session.CoverageSufficient:      http.StatusOK,
}

// pinSession tells the session of token, which request has just created, if only a redirect can take it to an edge that it does not list.
func (h *Handler) pinSession(request *transport.Request, token string) {
	if viewer := h.sessions.Find(token); viewer != nil && h.isAtOwnURL(request) && h.settings.Load().SharedURL == "" && !h.router.HasSharedURL() {
		viewer.SetPinned()
	}
}

// addPlayedMSN returns request, or a copy whose query tells another edge that t's viewer plays the requested variant or a higher one.
func (h *Handler) addPlayedMSN(request *transport.Request, t *target, now time.Time) *transport.Request {
	if rendition := h.options.Store.Rendition(t.stream, t.rendition); rendition != nil {
		if window := rendition.Window(); window != nil {
			if msn := t.session.FindPlayedMSN(&h.prepareWindow(rendition, window, now).media); msn != 0 {
				return replaceQueryValue(request, playedParameter, strconv.FormatUint(msn, 10))
			}
		}
	}
	return request
}

// coverageQuery is the Request.State of a request that waits for a coverageCall. coverage is valid once done is closed.
type coverageQuery struct {
	done     chan struct{}
	deadline time.Time
	coverage session.Coverage
}

// refuseSwitchAtArrival holds or refuses the request for media of a session that does not play here, if it is a switch that does not fit.
func (h *Handler) refuseSwitchAtArrival(request *transport.Request, t *target, media *session.Media, now time.Time) (transport.Result, bool) {
	if text, exists := findQueryValue(request.Query, playedParameter); exists {
		msn, _ := parsePosition(text, segment.MaxMSN) // An invalid value is 0, which has no effect.
		t.session.RecordRemoteSegment(media, uint64(msn))
	}
	local, mayBeSwitch := t.session.MayBeRefusedSwitch(media, now)
	if !mayBeSwitch || readVia(request) != nil && local != session.CoverageExceeded { // A forwarded viewer may come from any edge.
		return transport.Result{}, false
	}
	if _, wasForwarded := h.router.FindForwardTarget(computeSessionKey(t.token)); wasForwarded {
		local = max(local, session.CoverageUnknown)
	}
	remote, wait := h.fetchCoverage(request, h.getOtherEdgeID(t.token), t.token, media.GetVariantRate(), false, now)
	if wait.Wait != nil {
		return wait, true
	} else if !max(local, remote).IsSwitch() {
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
		status, _, _ := h.prober.fetchStatus(url)
		if index := slices.Index(coverageStatuses[:], status); index >= 0 {
			query.coverage = session.Coverage(index)
		}
	}()
	return query
}

// serveCoverageCall answers a coverageCall. It relays the call once if it has forwarded the session.
func (h *Handler) serveCoverageCall(request *transport.Request, arguments string, now time.Time) transport.Result {
	var token string
	var requested session.VariantRate
	var isRelayed bool
	coverage := session.CoverageAbsent
	if _, err := fmt.Sscan(strings.ReplaceAll(arguments, "/", " "), &token, &requested.ByteRate, &isRelayed, &requested.Rendition); err != nil {
		return h.refuse(request, reasonNotFound, now)
	}
	targetID, wasForwarded := h.router.FindForwardTarget(computeSessionKey(token))
	if targetID != 0 && !isRelayed {
		var wait transport.Result
		if coverage, wait = h.fetchCoverage(request, targetID, token, requested, true, now); wait.Wait != nil {
			return wait
		}
	}
	if wasForwarded {
		coverage = max(coverage, session.CoverageUnknown)
	}
	if viewer := h.sessions.Find(token); viewer != nil {
		coverage = max(coverage, viewer.GetCoverage(requested, now))
	}
	return respond(newResponse(coverageStatuses[coverage], "", "no-store", nil))
}
