package admit

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// A player whose switch gets 410 may request the same variant from its other edge, or after a pause. That looks like the
// arrival of a viewer who plays it. Before such a request takes the reserve, the edge asks what the session has played.
const (
	// CoverageCall precedes coverageFormat: the session's token, the byte rate, whether an edge has relayed the call, and
	// the rendition. The status of the answer is one of coverageStatuses.
	CoverageCall   = "coverage/"
	coverageFormat = "%s/%d/%t/%s"
	// maxCoverageCallCount bounds the calls in progress.
	maxCoverageCallCount = 256
)

// coverageStatuses holds the HTTP status of each session.Coverage. An edge that lacks the call answers 404.
var coverageStatuses = [...]int{
	session.CoverageAbsent:          http.StatusNoContent,
	session.CoverageExceededEarlier: http.StatusConflict,
	session.CoverageUnknown:         http.StatusNotFound,
	session.CoverageExceeded:        http.StatusGone,
	session.CoverageSufficient:      http.StatusOK,
}

// refuseSwitchAtArrival holds or refuses the request for media of a session that does not play here, if it is a switch that does not fit.
func (s *Stage) refuseSwitchAtArrival(request *transport.Request, t *inbound.Target, media *session.Media, now time.Time) (transport.Result, bool) {
	if text, exists := inbound.FindQueryValue(request.Query, inbound.PlayedParameter); exists {
		msn, _ := inbound.ParsePosition(text, segment.MaxMSN) // An invalid value is 0, which has no effect.
		t.Session.RecordRemoteSegment(media, uint64(msn))
	}
	local, mayBeSwitch := t.Session.MayBeRefusedSwitch(media, now)
	if !mayBeSwitch || inbound.ReadVia(request) != nil && local != session.CoverageExceeded { // A forwarded viewer may come from any edge.
		return transport.Result{}, false
	}
	if _, wasForwarded := s.Fleet.FindForwardTarget(t.Token); wasForwarded {
		local = max(local, session.CoverageUnknown)
	}
	remote, wait := s.fetchCoverage(request, s.Fleet.GetOtherEdgeID(t.Token), t.Token, media.GetVariantRate(), false, now)
	if wait.Wait != nil {
		return wait, true
	} else if !max(local, remote).IsSwitch() {
		return transport.Result{}, false
	}
	return s.refuseVariant(request, t, reply.ReasonSwitchHeld, now)
}

// fetchCoverage returns the coverage of requested on the edge with the given ID, or else a result that waits for it.
// The viewer of an edge that is down or does not answer is failing over, so that counts as session.CoverageSufficient.
func (s *Stage) fetchCoverage(request *transport.Request, id routing.EdgeID, token string, requested session.VariantRate, isRelayed bool, now time.Time) (session.Coverage, transport.Result) {
	edge, isHealthy, exists := s.Fleet.FindOtherEdge(id)
	if !exists {
		return session.CoverageUnknown, transport.Result{}
	} else if !isHealthy {
		return session.CoverageSufficient, transport.Result{}
	}
	query := inbound.GetState(request).CoverageCall
	if query == nil {
		query = s.startCoverageQuery(edge, CoverageCall+fmt.Sprintf(coverageFormat, token, int64(requested.ByteRate), isRelayed, requested.Rendition), now)
		inbound.SetState(request, inbound.State{CoverageCall: query})
	}
	select {
	case <-query.Done:
		if index := slices.Index(coverageStatuses[:], query.Status); index >= 0 {
			return session.Coverage(index), transport.Result{}
		}
		return session.CoverageSufficient, transport.Result{}
	default:
	}
	if !now.Before(query.Deadline) {
		return session.CoverageSufficient, transport.Result{}
	}
	return session.CoverageUnknown, transport.Result{Wait: query.Done, Deadline: now.Add(routing.ExchangeInterval / 5)} // A report may end the wait.
}

func (s *Stage) startCoverageQuery(edge routing.Edge, call string, now time.Time) *inbound.PendingCall {
	query := &inbound.PendingCall{Done: make(chan struct{}), Deadline: now.Add(edgecall.Timeout)}
	if s.coverageCallCount.Add(1) > maxCoverageCallCount {
		s.coverageCallCount.Add(-1)
		close(query.Done)
		return query
	}
	url := s.Calls.FormatCallURL(edge, call, now)
	go func() {
		defer close(query.Done)
		defer s.coverageCallCount.Add(-1)
		query.Status, _, _ = s.Calls.FetchStatus(s.Calls.Context, url)
	}()
	return query
}

// ServeCoverageCall answers a CoverageCall. It relays the call once if it has forwarded the session.
func (s *Stage) ServeCoverageCall(request *transport.Request, arguments string, now time.Time) transport.Result {
	var token string
	var requested session.VariantRate
	var isRelayed bool
	coverage := session.CoverageAbsent
	if _, err := fmt.Sscan(strings.ReplaceAll(arguments, "/", " "), &token, &requested.ByteRate, &isRelayed, &requested.Rendition); err != nil {
		return s.Refuser.Refuse(request, reply.ReasonNotFound, now)
	}
	targetID, wasForwarded := s.Fleet.FindForwardTarget(token)
	if targetID != 0 && !isRelayed {
		var wait transport.Result
		if coverage, wait = s.fetchCoverage(request, targetID, token, requested, true, now); wait.Wait != nil {
			return wait
		}
	}
	if wasForwarded {
		coverage = max(coverage, session.CoverageUnknown)
	}
	if viewer := s.Sessions.Find(token); viewer != nil {
		coverage = max(coverage, viewer.GetCoverage(requested, now))
	}
	return reply.Respond(reply.NewResponse(coverageStatuses[coverage], "", "no-store", nil))
}
