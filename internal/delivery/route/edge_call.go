package route

import (
	"fmt"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// forwardCallFormat has a session's key and the ID of the edge that it was forwarded to.
const forwardCallFormat = "forward/%x/%x"

// ServeEdgeCall answers the verified call of another edge.
func (s *Stage) ServeEdgeCall(request *transport.Request, call string, now time.Time) transport.Result {
	if arguments, isComparison := strings.CutPrefix(call, comparisonCall); isComparison {
		return s.serveFaultComparison(arguments, now)
	}
	if stream, isComparison := strings.CutPrefix(call, isolationCall); isComparison {
		return s.serveIsolationCall(stream)
	}
	if arguments, isComparison := strings.CutPrefix(call, lagCall); isComparison {
		return s.serveLagComparison(arguments)
	}
	if stream, isFollow := strings.CutPrefix(call, FollowCall); isFollow {
		s.Catalog.Source.Follow(stream)
		return reply.Respond(s.Refuser.Healthy)
	}
	var forward routing.LostForward
	if _, err := fmt.Sscanf(call, forwardCallFormat, &forward.Key, &forward.Target); err != nil {
		return s.Refuser.Refuse(request, reply.ReasonNotFound, now)
	}
	s.Router.RecordLostForward(forward, now)
	s.isEdgeDown(forward.Target) // This starts the direct check.
	s.edgeFailed.Notify()
	return reply.Respond(s.Refuser.Healthy)
}

// reportLostForwards tells the edge that steers each forwarded session that the session's target has failed.
func (s *Stage) reportLostForwards(now time.Time) {
	for alternate, forwards := range s.Router.TakeLostForwards() {
		go func() {
			for _, forward := range forwards {
				if !s.Calls.Call(alternate, fmt.Sprintf(forwardCallFormat, forward.Key, forward.Target), now) {
					return
				}
			}
		}()
	}
}

// FindOtherEdge is routing.Router.Find, but exists is false for an edge that has this one's URL.
func (s *Stage) FindOtherEdge(id routing.EdgeID) (edge routing.Edge, isHealthy, exists bool) {
	edge, isHealthy, exists = s.Router.Find(id)
	return edge, isHealthy, exists && edge.URL != s.settings.Load().Self.URL
}

// FindForwardTarget is routing.Router.FindForwardTarget for the session with token.
func (s *Stage) FindForwardTarget(token string) (target routing.EdgeID, wasForwarded bool) {
	return s.Router.FindForwardTarget(sessiontoken.ComputeKey(token))
}
