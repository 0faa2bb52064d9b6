package delivery

import (
	"fmt"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// An edge calls another at /edge/TOKEN/CALL on its public URL. TOKEN is a session token that was signed for the
// call instead of a stream, so it permits nothing else.
const (
	edgeCallDirectory = "/edge/"
	// forwardCallFormat has a session's key and the ID of the edge that it was forwarded to.
	forwardCallFormat = "forward/%x/%x"
)

// callEdge reports whether edge answers call with 200.
func (h *Handler) callEdge(edge routing.Edge, call string, now time.Time) bool {
	isUp, _, _ := h.prober.fetchHealth(h.formatCallURL(edge, call, now))
	return isUp
}

func (h *Handler) formatCallURL(edge routing.Edge, call string, now time.Time) string {
	token := signToken(tokenClaims{issuedAt: now}, "", edgeCallDirectory+call, h.options.GetSessionKeys()[0])
	return edge.URL + edgeCallDirectory + token + "/" + call
}

// serveEdgeCall answers callEdge. path follows edgeCallDirectory.
func (h *Handler) serveEdgeCall(request *transport.Request, path string, now time.Time) transport.Result {
	token, call, _ := strings.Cut(path, "/")
	if _, isValid := h.verifyToken(token, edgeCallDirectory+call, now); !isValid {
		return h.refuse(request, reasonNotFound, now)
	}
	if arguments, isComparison := strings.CutPrefix(call, comparisonCall); isComparison {
		return h.serveFaultComparison(arguments, now)
	}
	if stream, isComparison := strings.CutPrefix(call, isolationCall); isComparison {
		return h.serveIsolationCall(stream)
	}
	if arguments, isComparison := strings.CutPrefix(call, lagCall); isComparison {
		return h.serveLagComparison(arguments)
	}
	if arguments, isCoverage := strings.CutPrefix(call, coverageCall); isCoverage {
		return h.serveCoverageCall(request, arguments, now)
	}
	if stream, isFollow := strings.CutPrefix(call, followCall); isFollow {
		h.options.Source.Follow(stream)
		return respond(h.responses.healthy)
	}
	var forward routing.LostForward
	if _, err := fmt.Sscanf(call, forwardCallFormat, &forward.Key, &forward.Target); err != nil {
		return h.refuse(request, reasonNotFound, now)
	}
	h.router.RecordLostForward(forward, now)
	h.isEdgeDown(forward.Target) // This starts the direct check.
	h.prober.changed.Notify()
	return respond(h.responses.healthy)
}

// reportLostForwards tells the edge that steers each forwarded session that the session's target has failed.
func (h *Handler) reportLostForwards(now time.Time) {
	for alternate, forwards := range h.router.TakeLostForwards() {
		go func() {
			for _, forward := range forwards {
				if !h.callEdge(alternate, fmt.Sprintf(forwardCallFormat, forward.Key, forward.Target), now) {
					return
				}
			}
		}()
	}
}
