package route

import (
	"net/url"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

func newHopRedirect(request *transport.Request, location string, via routing.Via) *transport.Response {
	return reply.NewRedirect(inbound.AppendQuery(location, request, via))
}

// findViewerZone returns the first of these that is related to a zone with edges: the query's zone, the zone
// of the viewer's address, and the zone of the edge that the viewer asked first.
func (s *Stage) findViewerZone(request *transport.Request) string {
	settings := s.settings.Load()
	escaped, _ := inbound.FindQueryValue(request.Query, "zone")
	requested, _ := url.QueryUnescape(escaped) // An invalid value names no zone.
	located := settings.Locator.FindZone(settings.Locator.FindViewerAddress(request.PeerAddress, request.ForwardedFor))
	for _, zone := range []string{requested, located} {
		if _, isRelated := s.Router.FindHomeZone(zone); isRelated && zone != "" {
			return zone
		}
	}
	if via := inbound.ReadVia(request); via != nil {
		if first, _, exists := s.Router.Find(via[0]); exists {
			return first.Zone
		}
	}
	return settings.Self.Zone
}

// FindHomeZone returns the zone to which a new session returns. A viewer who chose this edge belongs to its zone.
func (s *Stage) FindHomeZone(request *transport.Request) routing.ZoneID {
	if !inbound.IsRouted(request) {
		return s.Router.GetSelf().ZoneID
	}
	zone, _ := s.Router.FindHomeZone(s.findViewerZone(request))
	return zone
}

// RouteJoin chooses the edge of a join. A viewer who chose this edge stays, unless it drains. needsDemand is true if the edge is full
// only for the latest join's stream, and must load this one to learn its demand.
func (s *Stage) RouteJoin(request *transport.Request, stream string, now time.Time) (_ routing.JoinRoute, needsDemand bool) {
	if !inbound.IsRouted(request) && !s.IsDraining() {
		return routing.JoinRoute{IsLocal: true}, false
	}
	highest := s.Renderer.InspectRenditions(s.Catalog.Store.Stream(stream), ladder.RecentGap, now).Highest
	if highest != nil {
		s.Capacity.ExpectJoin(highest.Demand)
	}
	state := s.Catalog.Source.StreamState(stream)
	isBehind := state != cache.StateServing && state != cache.StateCatchingUp
	prefersOtherEdge := isBehind || s.settings.Load().IsDisabled
	chosen := s.chooseJoinRoute(request, prefersOtherEdge, now)
	if prefersOtherEdge && chosen.Hop.Via == nil {
		chosen = s.chooseJoinRoute(request, false, now)
	}
	isRefused := !chosen.IsLocal && chosen.Hop.Via == nil && chosen.RetryDelay == 0
	lacksDemand := highest == nil && !isBehind
	return chosen, isRefused && lacksDemand && s.Capacity.HasRoomForSmallerJoin()
}

// ForwardJoin is FollowJoinRoute for a join that this edge has not admitted.
func (s *Stage) ForwardJoin(request *transport.Request, stream string, now time.Time) (transport.Result, bool) {
	return s.FollowJoinRoute(request, stream, s.chooseJoinRoute(request, true, now), now)
}

func (s *Stage) chooseJoinRoute(request *transport.Request, isRefusedHere bool, now time.Time) routing.JoinRoute {
	if !inbound.IsRouted(request) && !(s.IsDraining() && s.canRedirect()) {
		return routing.JoinRoute{}
	}
	join := routing.Join{ViewerZone: s.findViewerZone(request), Via: inbound.ReadVia(request), WaitTime: now.Sub(request.ReceivedAt), IsRefusedHere: isRefusedHere}
	// Under a name that several edges share, the playlist's relative URIs could lead to any of them.
	join.NeedsRedirect = strings.HasPrefix(request.Path, inbound.EntryDirectory) && !s.isAtOwnURL(request)
	return s.Router.RouteJoin(join)
}

// isAtOwnURL reports whether request names the host of this edge's URL.
func (s *Stage) isAtOwnURL(request *transport.Request) bool {
	return inbound.HasHost(s.settings.Load().Self.URL, request.Host)
}

// FollowJoinRoute redirects or holds a join. It returns false if the caller must refuse it.
func (s *Stage) FollowJoinRoute(request *transport.Request, stream string, route routing.JoinRoute, now time.Time) (transport.Result, bool) {
	switch {
	case route.Hop.Via != nil:
		return reply.Respond(newHopRedirect(request, route.Hop.Edge.URL+"/live/"+stream+"/"+inbound.MultivariantName, route.Hop.Via)), true
	case route.RetryDelay > 0:
		return transport.Result{Deadline: now.Add(route.RetryDelay)}, true
	case !inbound.IsRouted(request):
		return transport.Result{}, false
	case s.findUnhealthyReason() == reply.ReasonCatchingUp && now.Sub(request.ReceivedAt) < reply.MissTimeout:
		return transport.Result{Deadline: now.Add(routing.ExchangeInterval / 2)}, true // An edge that has just started knows of no room yet.
	}
	return s.overflowJoin(request, stream, now)
}

// canRedirect reports whether viewers may be sent to another healthy edge.
func (s *Stage) canRedirect() bool {
	_, hasOwnURL := s.Router.HasHealthyEdge()
	return hasOwnURL && s.settings.Load().HasBackupVariants
}

// ChooseBackup returns the backup edge of the session that request, a join for zone, starts, or the zero value.
func (s *Stage) ChooseBackup(request *transport.Request, zone routing.ZoneID) routing.Edge {
	if player.CanFailOver(request) {
		if chosen, exists := s.Router.ChooseBackup(zone); exists && s.settings.Load().canSendViewersTo(chosen) {
			return chosen
		}
	}
	return routing.Edge{}
}

// IsPinned reports whether only a redirect can take the session that request starts to an edge that it does not list.
func (s *Stage) IsPinned(request *transport.Request) bool {
	return s.isAtOwnURL(request) && s.settings.Load().SharedURL == "" && !s.Router.HasSharedURL()
}

// DescribePathways returns the pathways and the steering URI of the session that request has started. backup may be the zero value.
func (s *Stage) DescribePathways(request *transport.Request, stream, token string, backup routing.Edge, listsParts bool) playlist.MultivariantOptions {
	settings := s.settings.Load()
	options := playlist.MultivariantOptions{
		Pathways: []playlist.Pathway{{ID: HomePathway, Prefix: inbound.GetSessionPrefix(request, stream) + token + "/"}}, ListsParts: listsParts,
	}
	// Steering gives a script without a backup one as soon as there is an edge for it.
	isSteered := player.IsBrowserScript(request) && s.hasReplacement.Load() && s.IsPinned(request)
	if backup.ID != 0 {
		options.Pathways = append(options.Pathways, playlist.Pathway{ID: BackupPathway, Prefix: inbound.FormatSessionURL(backup, stream, token)})
		isSteered = settings.HasContentSteering && player.HaveDistinctHosts("//"+request.Host, backup.URL)
	}
	if isSteered {
		hasGroups := s.hasReplacement.Load() && ladder.HasAlternatePlaylist(ladder.FindMultivariant(s.Catalog.Store.Stream(stream)))
		traits := steeringTraits{isScriptOfParts: listsParts && player.IsBrowserScript(request), hasGroups: hasGroups && player.IsBrowserScript(request)}
		options.SteeringURI = options.Pathways[0].Prefix + inbound.SteeringName + traits.formatQuery()
		if settings.FallbackURL != "" {
			prefix := inbound.FormatSessionURL(routing.Edge{URL: settings.FallbackURL}, stream, token)
			options.Pathways = append(options.Pathways, playlist.Pathway{ID: FallbackPathway, Prefix: prefix})
		}
		s.setIsNotShaka(token, true)
	}
	if settings.SharedURL != "" && !player.IsBrowserScript(request) {
		options.Pathways[0].Prefix = inbound.FormatSessionURL(routing.Edge{URL: settings.SharedURL}, stream, token)
	}
	return options
}
