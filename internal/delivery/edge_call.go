package delivery

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// An edge calls another at /edge/TOKEN/CALL on its public URL. TOKEN is a session token that was signed for the
// call instead of a stream, so a request reveals no secret and permits nothing else.
const (
	edgeCallDirectory = "/edge/"
	// holdCallPrefix precedes a routing.SlotKind.
	holdCallPrefix = "hold/"
	// forwardCallFormat has a session's key and the ID of the edge that it was forwarded to.
	forwardCallFormat = "forward/%x/%x"
	// admissionCall is answered with 503 while routing.Router.IsStarved is true.
	admissionCall = "admission"
)

// callEdge returns the result of prober.fetchStatus for call at edge.
func (h *Handler) callEdge(edge routing.Edge, call string, now time.Time) int {
	return h.prober.fetchStatus(h.prober.client, h.formatCallURL(edge, call, now))
}

func (h *Handler) formatCallURL(edge routing.Edge, call string, now time.Time) string {
	token := signToken(tokenClaims{issuedAt: now}, "", edgeCallDirectory+call, h.options.GetSessionKeys()[0])
	return edge.URL + edgeCallDirectory + token + "/" + call
}

func isRefusalOrTimeout(status int) bool {
	return status == http.StatusGatewayTimeout || status == http.StatusServiceUnavailable
}

// checkAdmission tells the router whether edge answers on a new connection and admits joins.
func (h *Handler) checkAdmission(edge routing.Edge, now time.Time) {
	status := h.prober.fetchStatus(h.prober.handshakeClient, h.formatCallURL(edge, admissionCall, now))
	h.router.RecordAdmissionCheck(edge, isRefusalOrTimeout(status))
}

// serveEdgeCall answers callEdge. path follows edgeCallDirectory.
func (h *Handler) serveEdgeCall(request *transport.Request, path string, now time.Time) transport.Result {
	token, call, _ := strings.Cut(path, "/")
	if _, isValid := h.verifyToken(token, edgeCallDirectory+call, now); !isValid {
		return h.refuse(request, reasonNotFound, now)
	}
	if call == admissionCall && h.router.IsStarved(now) {
		return respond(h.responses.errors[reasonFull].choose())
	}
	var forward routing.LostForward
	if kind, isHold := strings.CutPrefix(call, holdCallPrefix); isHold {
		if h.refreshLoad(now); !h.router.HoldSlot(routing.SlotKind(kind), computeSessionKey(token), now) {
			return respond(h.responses.errors[reasonFull].choose())
		}
	} else if _, err := fmt.Sscanf(call, forwardCallFormat, &forward.Key, &forward.Target); err == nil {
		h.router.RecordLostForward(forward, now)
		h.isEdgeDown(forward.Target) // This starts the direct check.
		h.prober.changed.Notify()
	}
	return respond(h.responses.healthy)
}

// holdDeadlines end the search for a slot before a player's timeout. The redirect is then sent without a hold.
var holdDeadlines = map[routing.SlotKind]time.Duration{routing.JoinSlot: 4 * time.Second, routing.SessionSlot: time.Second}

// pendingHold is the Request.State of a request whose final redirect waits for its target to hold a slot.
type pendingHold struct {
	previousState any
	// redirect is nil if the target has no slot. It is valid once done is closed.
	redirect *transport.Response
	done     chan struct{}
}

// confirmRedirect responds with redirect, which leads to hop. If that is a final hop whose target has no slot of
// kind, it handles the request again instead. So it does if the target is too busy to answer. A target to which this edge cannot
// connect at all may still be reachable for the viewer.
func (h *Handler) confirmRedirect(request *transport.Request, redirect *transport.Response, hop routing.Hop, kind routing.SlotKind, now time.Time) transport.Result {
	if !hop.Via.IsFinal() || now.Sub(request.ReceivedAt) > holdDeadlines[kind] {
		return respond(redirect)
	}
	pending := &pendingHold{previousState: request.State, redirect: redirect, done: make(chan struct{})}
	request.State = pending
	go func() {
		defer close(pending.done)
		if status := h.callEdge(hop.Edge, holdCallPrefix+string(kind), now); isRefusalOrTimeout(status) {
			h.router.RecordRefusedHold(hop, kind, status == http.StatusGatewayTimeout, now)
			pending.redirect = nil
		}
	}()
	return pending.waitForAnswer(now)
}

func (p *pendingHold) waitForAnswer(now time.Time) transport.Result {
	return transport.Result{Wait: p.done, Deadline: now.Add(probeTimeout)}
}

// resumeRequest returns the result of request, or false if the handler must choose again.
func (p *pendingHold) resumeRequest(request *transport.Request, now time.Time) (transport.Result, bool) {
	select {
	case <-p.done:
		request.State = p.previousState
		return respond(p.redirect), p.redirect != nil
	default:
		return p.waitForAnswer(now), true
	}
}

// reportLostForwards tells the edge that steers each forwarded session that the session's target has failed.
func (h *Handler) reportLostForwards(now time.Time) {
	for alternate, forwards := range h.router.TakeLostForwards() {
		go func() {
			for _, forward := range forwards {
				if h.callEdge(alternate, fmt.Sprintf(forwardCallFormat, forward.Key, forward.Target), now) != http.StatusOK {
					return
				}
			}
		}()
	}
}
