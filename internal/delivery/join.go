package delivery

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/delivery/admit"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// serveJoin answers /join and the join URL. A viewer who chose this edge is admitted or refused, unless it drains.
func (h *Handler) serveJoin(request *transport.Request, parsed *inbound.Route, now time.Time) transport.Result {
	if _, isValid := inbound.FindLatency(request); !isValid {
		return h.refuser.Refuse(request, reply.ReasonInvalidLatency, now)
	}
	chosen, needsDemand := h.route.RouteJoin(request, parsed.Stream, now)
	if chosen.IsLocal {
		return h.startSession(request, parsed, now)
	}
	if needsDemand {
		if offer, result := h.wait.FindStreamOffer(request, parsed.Stream, now); offer == nil && result.Wait != nil {
			return result
		}
	}
	if result, isRouted := h.route.FollowJoinRoute(request, parsed.Stream, chosen, now); isRouted {
		return result
	}
	return h.admit.RefuseJoin(request, reply.ReasonNoEdge, now)
}

// startSession admits a viewer and returns the multivariant playlist with its session token.
func (h *Handler) startSession(request *transport.Request, parsed *inbound.Route, now time.Time) transport.Result {
	offer, result := h.wait.FindStreamOffer(request, parsed.Stream, now)
	if offer == nil {
		return result
	}
	stream := offer.Stream.Name // It outlives the request.
	if h.route.Router.IsRestoringReserve() {
		return h.forwardJoin(request, stream, now)
	}
	var token string
	var backup routing.Edge
	claims := sessiontoken.Claims{IssuedAt: now, Home: h.route.Router.GetSelf().ID, Zone: h.route.FindHomeZone(request)}
	join := admit.Join{Offer: offer, RequestsParts: h.requestsParts(request, offer), IsPinned: h.route.IsPinned(request)}
	listsParts, result, outcome := h.admit.AdmitJoin(request, join, func() string {
		backup = h.route.ChooseBackup(request, claims.Zone)
		claims.Backup = backup.ID
		token = h.authorizer.IssueToken(claims, parsed.Subject, stream)
		return token
	}, now)
	switch outcome {
	case admit.Answered:
		return result
	case admit.NoRoom:
		return h.forwardJoin(request, stream, now)
	}
	h.startRecord(request, stream, token, true, now)
	response := h.renderer.RenderJoin(request, offer, token, h.route.DescribePathways(request, stream, token, backup, listsParts), now)
	if response == nil {
		return h.refuser.Refuse(request, reply.ReasonUpstreamTimeout, now) // The variants were removed during the call.
	}
	return transport.Result{Response: response, PrecedesMedia: player.IsBrowserScript(request)}
}

// ForwardJoin answers a join for which this edge has no room.
func (h *Handler) forwardJoin(request *transport.Request, stream string, now time.Time) transport.Result {
	if result, isRouted := h.route.ForwardJoin(request, stream, now); isRouted {
		return result
	}
	return h.admit.RefuseJoin(request, reply.ReasonFull, now)
}

// RequestsParts reports whether offer has parts and a join asks for them, by its query or by the stream's default.
func (h *Handler) requestsParts(request *transport.Request, offer *ladder.Offer) bool {
	if offer.Highest.WithParts == nil {
		return false
	}
	latency, _ := inbound.FindLatency(request)
	return latency == config.LatencyLow || latency == "" && slices.Contains(h.settings.Load().LowLatencyStreams, offer.Stream.Name)
}
