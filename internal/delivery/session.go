package delivery

import (
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/catalog"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/wait"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// serveSession handles the URLs that contain a token.
func (h *Handler) serveSession(request *transport.Request, parsed *inbound.Route, now time.Time) transport.Result {
	t := inbound.Target{Stream: parsed.Stream, Token: parsed.Token, Session: parsed.Session}
	if parsed.Path == inbound.SteeringName {
		return h.route.ServeSteering(request, t.Stream, t.Token, now)
	}
	if t.Session == nil {
		if t.Session = h.admit.AdoptSession(t.Stream, t.Token, now); t.Session == nil {
			return h.refuser.Refuse(request, reply.ReasonReserveFull, now)
		} else if !h.authorizer.HasStream(t.Stream) {
			t.Session.Failover.PrecedesRules.Store(true)
		}
	}
	t.Session.Record.Store(h.recordRequest(request, t.Session.Record.Load(), t.Stream, t.Token, now))
	t.Rendition, t.FileName, _ = strings.Cut(parsed.Path, "/")
	var result transport.Result
	switch {
	case t.IsPlaylist():
		wait.RecordReturn(request, t.Session)
		result = h.serveMediaPlaylist(request, &t, now)
	case segment.IsResourceFileName(t.FileName):
		result = h.wait.ServeResource(request, &t, reply.ResourceCacheControl, now)
	default:
		h.steered.RecordSegmentRequest(t.Token, t.Rendition)
		result = h.serveMedia(request, &t, now)
	}
	result.HasSession, result.SessionState = true, t.Session
	return result
}

// serveMedia answers a request for a segment or a part.
func (h *Handler) serveMedia(request *transport.Request, t *inbound.Target, now time.Time) transport.Result {
	msn, isSegment := segment.ParseFileName(t.FileName)
	if !isSegment {
		return h.servePart(request, t, now)
	}
	prepared, isCatchUp, result := h.wait.FindSegment(request, t, msn, now)
	if prepared == nil {
		return result
	}
	if t.Session != nil {
		player.RecordChromiumSegment(t.Session, &prepared.Media)
	}
	result = h.admit.ScheduleMedia(request, t, prepared, now)
	result.IsCatchUp = isCatchUp
	return result
}

func (h *Handler) servePart(request *transport.Request, t *inbound.Target, now time.Time) transport.Result {
	prepared, isOlder, result := h.wait.FindPart(request, t, now)
	if prepared == nil {
		return result
	}
	if isOlder {
		prepared = &catalog.PreparedSegment{File: prepared.File, Media: prepared.Media.DescribeOlderPart()}
	}
	return h.admit.ScheduleMedia(request, t, prepared, now)
}
