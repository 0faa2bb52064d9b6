package delivery

import (
	"fmt"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// An edge calls another at /edge/TOKEN/CALL on its public URL. TOKEN is a session token that was signed for the
// call instead of a stream, so a request reveals no secret and permits nothing else.
const (
	edgeCallDirectory = "/edge/"
	// forwardCallFormat has a session's key and the ID of the edge that it was forwarded to.
	forwardCallFormat = "forward/%x/%x"
)

// callEdge reports whether edge answers call with 200.
func (h *Handler) callEdge(edge routing.Edge, call string, now time.Time) bool {
	token := signToken(tokenClaims{issuedAt: now}, "", edgeCallDirectory+call, h.options.GetSessionKeys()[0])
	isUp, _, _ := h.prober.fetchHealth(edge.URL + edgeCallDirectory + token + "/" + call)
	return isUp
}

// serveEdgeCall answers callEdge. path follows edgeCallDirectory.
func (h *Handler) serveEdgeCall(request *transport.Request, path string, now time.Time) transport.Result {
	token, call, _ := strings.Cut(path, "/")
	if _, isValid := h.verifyToken(token, edgeCallDirectory+call, now); !isValid {
		return h.refuse(request, reasonNotFound, now)
	}
	if stream, isComparison := strings.CutPrefix(call, comparisonCall); isComparison {
		return h.serveFaultComparison(stream, now)
	}
	if stream, isComparison := strings.CutPrefix(call, isolationCall); isComparison {
		return h.serveIsolationCall(stream)
	}
	if arguments, isComparison := strings.CutPrefix(call, lagCall); isComparison {
		return h.serveLagComparison(arguments)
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
