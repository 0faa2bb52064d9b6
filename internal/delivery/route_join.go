package delivery

import (
	"net/url"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// viaParameter is the query parameter that carries a routing.Via.
const viaParameter = "segrelay-via"

func readVia(request *transport.Request) routing.Via {
	text, _ := findQueryValue(request.Query, viaParameter)
	return routing.ParseVia(text)
}

func newHopRedirect(request *transport.Request, location string, via routing.Via) *transport.Response {
	return newRedirect(appendQuery(location, request, via))
}

// appendQuery returns location with the query of request, in which via replaces any earlier one.
func appendQuery(location string, request *transport.Request, via routing.Via) string {
	var pairs []string
	for pair := range strings.SplitSeq(request.Query, "&") {
		if name, _, _ := strings.Cut(pair, "="); pair != "" && name != viaParameter {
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
	if readVia(request) == nil {
		return routing.ComputeZoneID(h.settings.Load().Self.Zone)
	}
	zone, _ := h.router.FindHomeZone(h.findViewerZone(request))
	return zone
}

// redirectJoin answers /join: it sends a new viewer to an edge with room.
func (h *Handler) redirectJoin(request *transport.Request, stream string, now time.Time) transport.Result {
	return h.routeJoin(request, stream, nil, reasonNoEdge, now)
}

// forwardJoin answers a join that this edge cannot admit. A viewer who chose this edge is refused, unless it drains.
func (h *Handler) forwardJoin(request *transport.Request, stream string, cause reason, now time.Time) transport.Result {
	via := readVia(request)
	if isRouted := via != nil && h.hasOverflow(); !isRouted && !(h.isDraining.Load() && h.canRedirect()) {
		return h.refuseJoin(request, cause, now)
	}
	return h.routeJoin(request, stream, via, cause, now)
}

// hasOverflow reports whether there is another zone or a CDN. Without either, a join is redirected only once,
// with an unchanged query, and a full edge always refuses it.
func (h *Handler) hasOverflow() bool {
	return h.router.CountZones() > 1 || h.settings.Load().CDN.URL != ""
}

// canRedirect reports whether viewers may be sent to another healthy edge.
func (h *Handler) canRedirect() bool {
	_, hasOwnURL := h.router.HasHealthyEdge()
	return hasOwnURL && h.settings.Load().HasBackupVariants
}

// routeJoin redirects a join that came through via. cause is the reason for a refusal.
func (h *Handler) routeJoin(request *transport.Request, stream string, via routing.Via, cause reason, now time.Time) transport.Result {
	h.refreshLoad(now)
	route := h.router.ChooseForJoin(h.findViewerZone(request), via, now.Sub(request.ReceivedAt))
	if route.RetryDelay > 0 {
		return transport.Result{Deadline: now.Add(route.RetryDelay)}
	}
	if route.Hop == nil {
		return h.overflowJoin(request, stream, cause, now)
	}
	if !h.hasOverflow() && !h.isDraining.Load() {
		route.Hop.Via = nil
	}
	return h.confirmRedirect(request, newJoinRedirect(request, stream, route.Hop), *route.Hop, routing.JoinSlot, now)
}

// redirectDeferredJoin returns a redirect for a routed join that waits at an edge that is starved or probably full, or nil.
func (h *Handler) redirectDeferredJoin(request *transport.Request, stream string, now time.Time) *transport.Response {
	if via := readVia(request); via != nil && h.hasOverflow() && (h.refreshLoad(now).JoinRoom <= 1 || h.router.IsStarved(now)) {
		if route := h.router.ChooseForJoin(h.findViewerZone(request), via, now.Sub(request.ReceivedAt)); route.Hop != nil && !route.Hop.Via.IsFinal() {
			return newJoinRedirect(request, stream, route.Hop)
		}
	}
	return nil
}

func newJoinRedirect(request *transport.Request, stream string, hop *routing.Hop) *transport.Response {
	return newHopRedirect(request, hop.Edge.URL+"/live/"+stream+"/"+multivariantName, hop.Via)
}
