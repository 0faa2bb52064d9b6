package route

import (
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

func describeSession(request *transport.Request, t *inbound.Target) routing.Session {
	claims := sessiontoken.ReadClaims(t.Token)
	return routing.Session{Key: sessiontoken.ComputeKey(t.Token), Primary: claims.Home, Backup: claims.Backup, HomeZone: claims.Zone, Via: inbound.ReadVia(request)}
}

func (s *Stage) describeReload(request *transport.Request, t *inbound.Target, now time.Time) routing.Reload {
	directives, _ := inbound.ParseReloadDirectives(request.Query) // FindReload refuses an invalid query.
	reload := routing.Reload{PlaylistHash: xxhash.Sum64String(t.Rendition), SegmentDuration: time.Second, AwaitedMSN: directives.MSN}
	if rendition := s.Catalog.Store.Rendition(t.Stream, t.Rendition); rendition != nil {
		if window := rendition.Window(); window != nil {
			prepared := s.Renderer.PrepareWindow(rendition, window, now)
			reload.SegmentDuration, reload.LastMSN = prepared.TargetDuration, prepared.Media.MSN
			reload.IsOverdue = now.Sub(prepared.ListedAt) > prepared.TargetDuration*3/2
		}
	}
	return reload
}

// IsDrainingFor reports whether this edge drains, and the move of the session of request, a reload, is due.
func (s *Stage) IsDrainingFor(request *transport.Request, t *inbound.Target, now time.Time) bool {
	return s.IsDraining() &&
		(!t.Session.IsActive() || s.Router.IsDrainMoveDue(sessiontoken.ComputeKey(t.Token), s.describeReload(request, t, now).SegmentDuration, now))
}

// findMoveReason returns why the session of request should continue on another edge.
func (s *Stage) findMoveReason(request *transport.Request, t *inbound.Target, isDraining bool) admission.MoveReason {
	wasForwarded := strings.Contains(request.Query, inbound.ViaParameter)
	if s.Catalog.Source.StreamState(t.Stream) == cache.StateIsolated {
		// The reports have no state for each stream, so another edge may have forwarded the session although this one cannot serve it.
		if wasForwarded && s.findUnhealthyReason() == 0 {
			return admission.MoveMisdirected
		} else if player.IsSingleVariant(player.IdentifyRecipient(request)) { // A 503 would end this player.
			return admission.MoveUnavailable
		}
	}
	if isDraining || s.Catalog.IsLaggingFor(t) {
		return admission.MoveUnavailable
	} else if reason := t.Session.GetMoveReason(); reason != admission.MoveNone {
		return reason
	}
	// A player without a backup would depend on two edges after a return, so it stays.
	claims := sessiontoken.ReadClaims(t.Token)
	if isDisplaced := wasForwarded || claims.Zone != s.Router.GetSelf().ZoneID; isDisplaced && claims.Backup != 0 && request.WaitCount == 0 {
		return admission.MoveDisplaced
	}
	return admission.MoveNone
}

// RedirectSession returns a redirect to the same media playlist on another edge, or false if the viewer
// stays. The segments move with the playlist. They are never redirected: this node has listed them.
func (s *Stage) RedirectSession(request *transport.Request, t *inbound.Target, now time.Time) (transport.Result, bool) {
	isDraining := s.IsDrainingFor(request, t, now)
	reason := s.findMoveReason(request, t, isDraining)
	isKnown := request.WaitCount == 0 && s.Router.HasPlacement(sessiontoken.ComputeKey(t.Token))
	if !s.settings.Load().HasBackupVariants || reason == admission.MoveNone && !isKnown {
		return transport.Result{}, false
	}
	session, reload := describeSession(request, t), s.describeReload(request, t, now)
	hop, exists := s.Router.FindForward(session, reload, now)
	if !exists && !s.Authorizer.CanMoveSession(t.Stream, t.Token, now) {
		return transport.Result{}, false
	} else if !exists {
		isReachable := func(edge routing.Edge) bool { return s.Prober.ExtendProbe(edge.URL, 2*reload.SegmentDuration).IsUp }
		hop, exists = s.Router.Move(session, routing.Move{Reason: reason, IsPlaying: t.Session.IsActive(), Reload: reload, IsReachable: isReachable}, now)
	}
	if !exists && isDraining {
		return s.drainWithoutRoom(request, t, reload.SegmentDuration, now)
	} else if !exists {
		return transport.Result{}, false
	}
	redirect := s.moveSession(request, t, hop, now)
	if s.IsDraining() {
		redirect = s.adaptDrainRedirect(request, redirect, session.Backup != 0, reload.SegmentDuration, now)
	}
	return reply.Respond(redirect), true
}

// ForwardOrRefuse answers the playlist request of a watching viewer for whom this edge has no room.
func (s *Stage) ForwardOrRefuse(request *transport.Request, t *inbound.Target, now time.Time) transport.Result {
	if s.settings.Load().HasBackupVariants && s.Authorizer.CanMoveSession(t.Stream, t.Token, now) {
		session := describeSession(request, t)
		if s.Capacity.IsLate() { // Another slow edge would cost the viewer a handshake, and have no more to offer.
			if hop, exists := s.Router.MoveExcess(session, false, now); exists {
				return reply.Respond(s.moveSession(request, t, hop, now))
			} else if s.settings.Load().CDNURL == "" && t.Session.ReserveLowestRendition(now) {
				return transport.Result{Deadline: now}
			}
		}
		if deadline := request.ReceivedAt.Add(session.Via.GetForwardDelay()); now.Before(deadline) {
			return transport.Result{Deadline: deadline}
		}
		if hop, exists := s.Router.Forward(session, false, now); exists {
			return reply.Respond(s.moveSession(request, t, hop, now))
		}
	}
	return s.overflowSession(request, t, now)
}

func (s *Stage) moveSession(request *transport.Request, t *inbound.Target, hop routing.Hop, now time.Time) *transport.Response {
	t.Session.Release(now)
	t.Session.Record.Load().ObserveMove(hop.Edge.Name)
	s.redirects.Inc()
	return newHopRedirect(s.addPlayedMSN(s.addListedEnd(request, t), t, now), inbound.FormatSessionURL(hop.Edge, t.Stream, t.Token)+t.Rendition+"/"+t.FileName, hop.Via)
}

// ForwardFromPartialWindow redirects a session that may need older entries than this node lists. One that has been redirected
// stays, because every edge may be loading.
func (s *Stage) ForwardFromPartialWindow(request *transport.Request, t *inbound.Target, now time.Time) (result transport.Result, isMoved bool) {
	if described := describeSession(request, t); len(described.Via) == 0 && s.settings.Load().HasBackupVariants {
		if hop, exists := s.Router.Forward(described, false, now); exists {
			return reply.Respond(s.moveSession(request, t, hop, now)), true
		}
	}
	return transport.Result{}, false
}

// addListedEnd returns a copy of request, which is for t's playlist, whose query tells another edge what to wait for.
func (s *Stage) addListedEnd(request *transport.Request, t *inbound.Target) *transport.Request {
	directives, _ := inbound.ParseReloadDirectives(request.Query) // The target refuses an invalid query.
	end := s.Catalog.GetListedEnd(t)
	if directives.MSN > end.MSN || !inbound.ReadListedEnd(request.Query).Precedes(end) {
		return request
	}
	return inbound.ReplaceQueryValue(request, inbound.ListedParameter, end.String())
}

// addPlayedMSN returns request, or a copy whose query tells another edge that t's viewer plays the requested variant or a higher one.
func (s *Stage) addPlayedMSN(request *transport.Request, t *inbound.Target, now time.Time) *transport.Request {
	if rendition := s.Catalog.Store.Rendition(t.Stream, t.Rendition); rendition != nil {
		if window := rendition.Window(); window != nil {
			if msn := t.Session.FindPlayedMSN(&s.Renderer.PrepareWindow(rendition, window, now).Media); msn != 0 {
				return inbound.ReplaceQueryValue(request, inbound.PlayedParameter, strconv.FormatUint(msn, 10))
			}
		}
	}
	return request
}
