package delivery

import (
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	entryDirectory = "/join/"
	// viaParameter is the query parameter that carries a routing.Via.
	viaParameter = "segrelay-via"
)

func readVia(request *transport.Request) routing.Via {
	text, _ := findQueryValue(request.Query, viaParameter)
	return routing.ParseVia(text)
}

func newHopRedirect(request *transport.Request, location string, via routing.Via) *transport.Response {
	return newRedirect(appendQuery(location, request, via))
}

// appendQuery returns location with the query of request, in which via replaces any earlier one.
func appendQuery(location string, request *transport.Request, via routing.Via, omittedNames ...string) string {
	var pairs []string
	for pair := range strings.SplitSeq(request.Query, "&") {
		if name, _, _ := strings.Cut(pair, "="); pair != "" && name != viaParameter && !slices.Contains(omittedNames, name) {
			pairs = append(pairs, pair)
		}
	}
	if len(via) > 0 {
		pairs = append(pairs, viaParameter+"="+via.String())
	}
	if len(pairs) > 0 {
		location += "?" + strings.Join(pairs, "&")
	}
	return location
}

// findViewerZone returns the first of these that is related to a zone with edges: the query's zone, the zone
// of the viewer's address, and the zone of the edge that the viewer asked first.
func (h *Handler) findViewerZone(request *transport.Request) string {
	settings := h.settings.Load()
	escaped, _ := findQueryValue(request.Query, "zone")
	requested, _ := url.QueryUnescape(escaped) // An invalid value names no zone.
	located := settings.Locator.FindZone(settings.Locator.FindViewerAddress(request.PeerAddress, request.ForwardedFor))
	for _, zone := range []string{requested, located} {
		if _, isRelated := h.router.FindHomeZone(zone); isRelated && zone != "" {
			return zone
		}
	}
	if via := readVia(request); via != nil {
		if first, _, exists := h.router.Find(via[0]); exists {
			return first.Zone
		}
	}
	return settings.Self.Zone
}

// findHomeZone returns the zone to which a new session returns. A viewer who chose this edge belongs to its zone.
func (h *Handler) findHomeZone(request *transport.Request) routing.ZoneID {
	if !isRouted(request) {
		return h.router.GetSelf().ZoneID
	}
	zone, _ := h.router.FindHomeZone(h.findViewerZone(request))
	return zone
}

// isRouted reports whether request is for /join, or for a join URL to which an edge has redirected it.
func isRouted(request *transport.Request) bool {
	return strings.HasPrefix(request.Path, entryDirectory) || readVia(request) != nil
}

// routeJoin answers /join and the join URL. A viewer who chose this edge is admitted or refused, unless it drains.
func (h *Handler) routeJoin(request *transport.Request, route *viewerRoute, now time.Time) transport.Result {
	if _, isValid := findLatency(request); !isValid {
		return h.refuse(request, reasonInvalidLatency, now)
	}
	if !isRouted(request) && !h.isDraining.Load() {
		return h.serveJoin(request, route.stream, route.subject, now)
	}
	highest := h.inspectRenditions(h.options.Store.Stream(route.stream), recentGap, now).highest
	if highest != nil {
		h.controller.ExpectJoin(highest.Demand)
	}
	state := h.options.Source.StreamState(route.stream)
	isBehind := state != cache.StateServing && state != cache.StateCatchingUp
	prefersOtherEdge := isBehind || h.settings.Load().IsDisabled
	chosen := h.chooseJoinRoute(request, prefersOtherEdge, now)
	if prefersOtherEdge && chosen.Hop.Via == nil {
		chosen = h.chooseJoinRoute(request, false, now)
	}
	if chosen.IsLocal {
		return h.serveJoin(request, route.stream, route.subject, now)
	}
	if isRefused := chosen.Hop.Via == nil && chosen.RetryDelay == 0; isRefused && highest == nil && !isBehind && h.controller.HasRoomForSmallerJoin() {
		// The edge is full only for the latest join's stream, and must load this one to learn its demand.
		if offer, result := h.findStreamOffer(request, route.stream, now); offer == nil && result.Wait != nil {
			return result
		}
	}
	return h.followJoinRoute(request, route.stream, chosen, reasonNoEdge, now)
}

// getSessionPrefix returns the start of the URIs with which the answer to request, a join, lists this edge.
// Shaka Player sorts redundant URIs as strings, and both forms precede "http".
func getSessionPrefix(request *transport.Request, stream string) string {
	if strings.HasPrefix(request.Path, entryDirectory) {
		return "/live/" + stream + "/" + sessionDirectory
	}
	return "./" + sessionDirectory
}

// forwardJoin answers a join that this edge has not admitted. cause is the reason for a refusal.
func (h *Handler) forwardJoin(request *transport.Request, stream string, cause reason, now time.Time) transport.Result {
	return h.followJoinRoute(request, stream, h.chooseJoinRoute(request, true, now), cause, now)
}

func (h *Handler) chooseJoinRoute(request *transport.Request, isRefusedHere bool, now time.Time) routing.JoinRoute {
	if !isRouted(request) && !(h.isDraining.Load() && h.canRedirect()) {
		return routing.JoinRoute{}
	}
	join := routing.Join{ViewerZone: h.findViewerZone(request), Via: readVia(request), WaitTime: now.Sub(request.ReceivedAt), IsRefusedHere: isRefusedHere}
	// Under a name that several edges share, the playlist's relative URIs could lead to any of them.
	join.NeedsRedirect = strings.HasPrefix(request.Path, entryDirectory) && !h.isAtOwnURL(request)
	return h.router.RouteJoin(join)
}

// isAtOwnURL reports whether request names the host of this edge's URL.
func (h *Handler) isAtOwnURL(request *transport.Request) bool {
	return hasHost(h.settings.Load().Self.URL, request.Host)
}

// hasHost reports whether host, a request's Host header, is that of baseURL. Clients may change its case, and omit a default port.
func hasHost(baseURL, host string) bool {
	scheme, expected, _ := strings.Cut(baseURL, "://")
	defaultPort := ":80"
	if scheme == "https" {
		defaultPort = ":443"
	}
	return expected != "" && strings.EqualFold(strings.TrimSuffix(expected, defaultPort), strings.TrimSuffix(host, defaultPort))
}

func (h *Handler) followJoinRoute(request *transport.Request, stream string, route routing.JoinRoute, cause reason, now time.Time) transport.Result {
	switch {
	case route.Hop.Via != nil:
		return respond(newHopRedirect(request, route.Hop.Edge.URL+"/live/"+stream+"/"+multivariantName, route.Hop.Via))
	case route.RetryDelay > 0:
		return transport.Result{Deadline: now.Add(route.RetryDelay)}
	case !isRouted(request):
		return h.refuseJoin(request, cause, now)
	case h.findUnhealthyReason() == reasonCatchingUp && now.Sub(request.ReceivedAt) < missTimeout:
		return transport.Result{Deadline: now.Add(routing.ExchangeInterval / 2)} // An edge that has just started knows of no room yet.
	}
	return h.overflowJoin(request, stream, cause, now)
}

// canRedirect reports whether viewers may be sent to another healthy edge.
func (h *Handler) canRedirect() bool {
	_, hasOwnURL := h.router.HasHealthyEdge()
	return hasOwnURL && h.settings.Load().HasBackupVariants
}
