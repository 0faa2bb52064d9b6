package route

import (
	"net/url"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/transport"
)

// overflowJoin redirects a join for which no edge has room to the CDN, or returns false. A JWT moves
// into the path, where relative URIs inherit it.
func (s *Stage) overflowJoin(request *transport.Request, stream string, now time.Time) (transport.Result, bool) {
	settings := s.settings.Load()
	if settings.CDNURL == "" || !s.Authorizer.AllowsCDN(stream) {
		return transport.Result{}, false
	}
	baseURL := settings.CDNURL
	if s.Authorizer.RequiresJWT(stream) {
		baseURL += "/jwt/" + url.PathEscape(inbound.FindJWT(request))
	}
	s.overflows.Inc()
	return reply.Respond(reply.NewRedirect(player.AppendForm(baseURL+inbound.CDNDirectory+stream+"/"+inbound.MultivariantName+inbound.FormatLatencyQuery(request), request))), true
}

// overflowSession redirects the media playlist of a watching viewer for whom no edge has room to the CDN, or else
// steps the viewer down or refuses it.
func (s *Stage) overflowSession(request *transport.Request, t *inbound.Target, now time.Time) transport.Result {
	settings := s.settings.Load()
	if !s.canOverflowSession(t.Stream) {
		if t.Session.ReserveLowestRendition(now) {
			return transport.Result{Deadline: now} // The session is active when the request is handled again.
		}
		if hop, exists := s.Router.SendBack(describeSession(request, t)); exists && settings.canSendViewersTo(hop.Edge) {
			return reply.Respond(s.moveSession(request, t, hop, now))
		}
		return s.Refuser.Refuse(request, reply.ReasonReserveFull, now)
	}
	return reply.Respond(s.redirectToCDN(request, t))
}

// canOverflowSession is false for a stream that requires a JWT, because a session holds none that the CDN could verify.
func (s *Stage) canOverflowSession(stream string) bool {
	return s.settings.Load().CDNURL != "" && !s.Authorizer.RequiresJWT(stream)
}

// redirectToCDN returns the redirect of a session's media playlist.
func (s *Stage) redirectToCDN(request *transport.Request, t *inbound.Target) *transport.Response {
	s.overflows.Inc()
	if _, isBlocking := inbound.FindQueryValue(request.Query, "_HLS_msn"); !isBlocking {
		request = s.addListedEnd(request, t) // The cached playlist may end before the player's.
	}
	// inbound.FromParameter and inbound.PlayedParameter would give the viewers of each second their own cache key, and CMCD each request.
	location := inbound.AppendQuery(s.settings.Load().CDNURL+inbound.CDNDirectory+t.Stream+"/"+t.Rendition+"/"+t.FileName, request, nil, "CMCD", inbound.FromParameter, inbound.PlayedParameter)
	return reply.NewRedirect(player.AppendForm(location, request))
}
