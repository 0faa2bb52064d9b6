package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// renditionTimeout is how long joins wait for the remaining renditions of a stream before they omit them.
const renditionTimeout = 1500 * time.Millisecond

// offeredRenditionTimeout replaces renditionTimeout for a rendition that a parent offers.
const offeredRenditionTimeout = 15 * time.Second

// authenticatedJoin is the Request.State of a join whose JWT has been verified.
type authenticatedJoin struct{}

// serveJoin admits a viewer and returns the multivariant playlist with its session token.
func (h *Handler) serveJoin(request *transport.Request, streamName string, now time.Time) transport.Result {
	if segment.ValidateName(streamName) != nil {
		return h.refuse(request, reasonUnknownStream, now)
	}
	settings := h.settings.Load()
	if verifier := settings.Verifiers[streamName]; verifier != nil && request.State == nil {
		if _, err := verifier.Verify(findJWT(request), streamName, now); err != nil {
			return h.refuseJWT(request, err, now)
		}
		request.State = authenticatedJoin{}
	}
	if h.isDraining.Load() || readVia(request) != nil && h.findUnhealthyReason() != 0 {
		return h.forwardJoin(request, streamName, reasonNoEdge, now)
	}
	changed := h.options.Store.Changed()
	if result, isServing := h.followStream(request, streamName, changed, now); !isServing {
		return result
	}
	stream := h.options.Store.Stream(streamName)
	multivariant := findMultivariant(stream)
	highest, isComplete := h.inspectRenditions(stream, multivariant, now)
	if highest == nil {
		return h.waitOrRefuse(request, changed, missTimeout, reasonUpstreamTimeout, now)
	}
	if !isComplete {
		since, _ := h.incompleteSince.LoadOrStore(stream, now)
		if deadline := since.(time.Time).Add(renditionTimeout); now.Before(deadline) {
			return transport.Result{Wait: changed, Deadline: deadline}
		}
		// A viewer never learns of a rendition that its join omitted, so a slow fetch is worth a retry.
		if now.Sub(since.(time.Time)) < offeredRenditionTimeout && h.awaitsRendition(stream, multivariant) {
			return h.waitOrRefuse(request, changed, missTimeout, reasonUpstreamTimeout, now)
		}
	}

	if h.refreshLoad(now); h.router.IsRestoringReserve() {
		return h.forwardJoin(request, streamName, reasonFull, now)
	}
	var token string
	var backup routing.Edge
	claims := tokenClaims{issuedAt: now, home: routing.ComputeEdgeID(settings.Self.Name), zone: h.findHomeZone(request), isAuthenticated: request.State != nil}
	join := session.Join{Stream: stream.Name, Highest: highest, ReceivedAt: request.ReceivedAt, RoundTripTime: request.RoundTripTime}
	verdict := h.sessions.Join(join, now, func() string {
		if canFailOver(request) {
			if chosen, exists := h.router.ChooseBackup(); exists && settings.canSendViewersTo(chosen) {
				backup, claims.backup = chosen, routing.ComputeEdgeID(chosen.Name)
			}
		}
		token = signToken(claims, stream.Name, h.options.GetSessionKeys()[0])
		return token
	})
	if verdict == admission.Defer {
		return transport.Result{Wait: h.ticked.Changed(), Deadline: request.ReceivedAt.Add(admission.MaxJoinDelay)}
	}
	if verdict != admission.Admit {
		return h.forwardJoin(request, streamName, reasonFull, now)
	}
	h.metrics.joins.Inc()

	options := playlist.MultivariantOptions{
		// Shaka Player sorts redundant URIs as strings, and "./" precedes "http".
		Pathways:    []playlist.Pathway{{ID: homePathway, Prefix: "./" + sessionDirectory + token + "/"}},
		IsAvailable: func(name string) bool { return findWindow(stream, name) != nil },
	}
	if claims.backup != 0 {
		options.Pathways = append(options.Pathways, playlist.Pathway{ID: backupPathway, Prefix: formatSessionURL(backup, stream.Name, token)})
		if settings.HasContentSteering && canSteer(request, backup) {
			options.SteeringURI = options.Pathways[0].Prefix + steeringName
		}
	}
	body := playlist.RenderMultivariant(multivariant, options)
	if body == nil {
		return h.refuse(request, reasonUpstreamTimeout, now) // The variants were removed during the call.
	}
	// A load balancer reads Segrelay-Session to keep the session on this edge.
	return respond(h.newPlaylistResponse(body, "no-store", acceptsGzip(request.AcceptEncoding), transport.HeaderField{Name: "Segrelay-Session", Value: token}))
}

func (h *Handler) refuseJoin(request *transport.Request, cause reason, now time.Time) transport.Result {
	h.metrics.refusedJoinCount.Add(1)
	if !h.retryLimiter.AllowN(now, 1) {
		cause = reasonCrowded
	}
	return h.refuse(request, cause, now)
}

// findMultivariant returns the description in the newest record of stream. It returns nil for a nil stream.
func findMultivariant(stream *cache.Stream) *segment.Multivariant {
	if stream == nil {
		return nil
	}
	var newest *segment.Segment
	for _, rendition := range stream.Renditions {
		candidate := rendition.Head()
		if window := rendition.Window(); candidate.Multivariant == nil && window != nil {
			candidate = window.Last()
		}
		if candidate.Multivariant != nil && (newest == nil || cmp.Or(candidate.Epoch.Compare(newest.Epoch), cmp.Compare(candidate.MSN, newest.MSN)) > 0) {
			newest = candidate
		}
	}
	if newest == nil {
		return nil
	}
	return newest.Multivariant
}

func findWindow(stream *cache.Stream, name string) *cache.Window {
	if rendition := stream.Renditions[name]; rendition != nil {
		return rendition.Window()
	}
	return nil
}

// inspectRenditions returns the listed variant with the highest rate, or nil, and whether the node
// lists every rendition of multivariant, which may be nil.
func (h *Handler) inspectRenditions(stream *cache.Stream, multivariant *segment.Multivariant, now time.Time) (highest *session.Media, isComplete bool) {
	if multivariant == nil {
		return nil, false
	}
	isComplete = true
	for _, entry := range multivariant.Entries {
		if window := findWindow(stream, entry.Rendition); window == nil {
			isComplete = isComplete && entry.Rendition == ""
		} else if entry.Tag == playlist.TagStreamInf {
			if media := &h.prepareWindow(stream.Renditions[entry.Rendition], window, now).media; highest == nil || media.Demand.ByteRate > highest.Demand.ByteRate {
				highest = media
			}
		}
	}
	return highest, isComplete
}

// awaitsRendition reports whether a rendition of multivariant is offered but not listed yet.
func (h *Handler) awaitsRendition(stream *cache.Stream, multivariant *segment.Multivariant) bool {
	return slices.ContainsFunc(multivariant.Entries, func(entry segment.MultivariantEntry) bool {
		return findWindow(stream, entry.Rendition) == nil && h.options.IsRenditionOffered(stream.Name, entry.Rendition)
	})
}
