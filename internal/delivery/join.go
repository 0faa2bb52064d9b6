package delivery

import (
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// serveJoin admits a viewer and returns the multivariant playlist with its session token. subject is that of its JWT, or empty.
func (h *Handler) serveJoin(request *transport.Request, streamName, subject string, now time.Time) transport.Result {
	settings := h.settings.Load()
	offer, result := h.findStreamOffer(request, streamName, now)
	if offer == nil {
		return result
	}
	stream := offer.stream
	if h.router.IsRestoringReserve() {
		return h.forwardJoin(request, streamName, reasonFull, now)
	}
	var token string
	var backup routing.Edge
	claims := tokenClaims{issuedAt: now, home: h.router.GetSelf().ID, zone: h.findHomeZone(request), isAuthenticated: subject != ""}
	media := h.chooseJoinMedia(request, offer)
	if heldDuration := now.Sub(request.ReceivedAt); h.sessions.ShouldHoldJoin(media, heldDuration) {
		if delay := session.ComputeJoinDelay(heldDuration); delay > 0 {
			return transport.Result{Deadline: now.Add(delay)}
		}
		return h.forwardJoin(request, streamName, reasonFull, now)
	}
	isAdmitted := h.sessions.Join(stream.Name, media, now, func() string {
		if canFailOver(request) {
			if chosen, exists := h.router.ChooseBackup(claims.zone); exists && settings.canSendViewersTo(chosen) {
				backup, claims.backup = chosen, chosen.ID
			}
		}
		token = signToken(claims, subject, stream.Name, h.options.GetSessionKeys()[0])
		return token
	})
	if !isAdmitted {
		return h.forwardJoin(request, streamName, reasonFull, now)
	}
	h.metrics.joins.Inc()
	h.startRecord(request, stream.Name, token, true, now)
	h.pinSession(request, token)

	options := playlist.MultivariantOptions{
		Pathways:    []playlist.Pathway{{ID: homePathway, Prefix: getSessionPrefix(request, stream.Name) + token + "/"}},
		IsAvailable: offer.listsRendition,
		ListsParts:  media != offer.highest,

		MarksDuplicates: isBrowserScript(request),
	}
	if !options.ListsParts && h.requestsParts(request, offer) {
		h.metrics.latencyFallbacks.Inc()
	}
	if claims.backup != 0 {
		options.Pathways = append(options.Pathways, playlist.Pathway{ID: backupPathway, Prefix: formatSessionURL(backup, stream.Name, token)})
		if settings.HasContentSteering && canSteer(request, backup) {
			options.SteeringURI = options.Pathways[0].Prefix + steeringName
			if options.ListsParts && isBrowserScript(request) {
				options.SteeringURI += partSteeringQuery
			}
			h.setIsNotShaka(token, true)
		}
	}
	if settings.SharedURL != "" && !isBrowserScript(request) {
		options.Pathways[0].Prefix = formatSessionURL(routing.Edge{URL: settings.SharedURL}, stream.Name, token)
	}
	source := offer.multivariant
	if isBrowserScript(request) {
		source, options.VariantQuery = h.prepareScriptStart(offer, options.ListsParts, claims.backup != 0, now)
	}
	body := playlist.RenderMultivariant(source, options)
	if body == nil {
		return h.refuse(request, reasonUpstreamTimeout, now) // The variants were removed during the call.
	}
	// A load balancer reads Segrelay-Session to keep the session on this edge.
	result = respond(h.newPlaylistResponse(body, "no-store", acceptsGzip(request.AcceptEncoding),
		transport.HeaderField{Name: "Segrelay-Session", Value: token}, transport.HeaderField{Name: "Segrelay-Session-Id", Value: audience.FormatSessionID(token)}))
	result.PrecedesMedia = isBrowserScript(request)
	return result
}

func (h *Handler) refuseJoin(request *transport.Request, cause reason, now time.Time) transport.Result {
	h.metrics.refusedJoinCount.Add(1)
	minSeconds := 0
	if h.controller.GetStatus().HasHandshakeQueue {
		minSeconds = minBacklogSeconds
	}
	if seconds := h.retries.reserveRetry(now, h.controller.GetRetryRate(), minSeconds); seconds >= minBacklogSeconds {
		return h.refuseWith(request, reasonRetryBacklog, h.responses.errors[reasonRetryBacklog][seconds-minBacklogSeconds], now)
	}
	return h.refuse(request, cause, now)
}
