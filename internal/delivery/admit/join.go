package admit

import (
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// Join is a join that the route stage has left to this node.
type Join struct {
	Offer *ladder.Offer
	// RequestsParts is true if the stream has parts, and the viewer asks for them.
	RequestsParts bool
	// IsPinned is true if only a redirect can take the session to an edge that it does not list.
	IsPinned bool
}

// AdmitJoin starts a session for join, with the token that IssueToken returns. listsParts is false if the node has no room for parts.
func (s *Stage) AdmitJoin(request *transport.Request, join Join, issueToken func() string, now time.Time) (listsParts bool, _ transport.Result, _ Outcome) {
	media := join.Offer.Highest
	if listsParts = join.RequestsParts && s.Controller.HasRoomForParts(media.WithParts.Demand); listsParts {
		media = media.WithParts
	}
	if heldDuration := now.Sub(request.ReceivedAt); s.Sessions.ShouldHoldJoin(media, heldDuration) {
		if delay := session.ComputeJoinDelay(heldDuration); delay > 0 {
			return false, transport.Result{Deadline: now.Add(delay)}, Answered
		}
		return false, transport.Result{}, NoRoom
	}
	var token string
	if !s.Sessions.Join(join.Offer.Stream.Name, media, now, func() string { token = issueToken(); return token }) {
		return false, transport.Result{}, NoRoom
	}
	s.metrics.joins.Inc()
	if join.RequestsParts && !listsParts {
		s.metrics.latencyFallbacks.Inc()
	}
	if viewer := s.Sessions.Find(token); viewer != nil && join.IsPinned {
		viewer.SetPinned()
	}
	return listsParts, transport.Result{}, outcomeAdmitted
}

// RefuseJoin answers a join for which no edge has room.
func (s *Stage) RefuseJoin(request *transport.Request, cause reply.Reason, now time.Time) transport.Result {
	s.metrics.refusedJoinCount.Add(1)
	status, minSeconds := s.Controller.GetStatus(), 0
	if wasHeld := now.Sub(request.ReceivedAt) >= admission.MaxJoinDelay; wasHeld && !status.IsFull && cause == reply.ReasonFull {
		cause = reply.ReasonFindingRoom
	} else if status.HasHandshakeQueue && status.IsFull {
		minSeconds = reply.MinBacklogSeconds
	}
	if seconds := s.retries.reserveRetry(now, s.Controller.GetRetryRate(), minSeconds); seconds >= reply.MinBacklogSeconds {
		return s.Refuser.RefuseWithBacklog(request, seconds, now)
	}
	return s.Refuser.Refuse(request, cause, now)
}

// AdoptSession returns a session for a valid token that the node does not know, or nil if its table is full.
func (s *Stage) AdoptSession(stream, token string, now time.Time) *session.Session {
	adopted := s.Sessions.Adopt(strings.Clone(token), strings.Clone(stream), now)
	if adopted != nil {
		adopted.Failover.AdoptedAt.CompareAndSwap(nil, new(now))
		s.metrics.transfers.Inc()
	}
	return adopted
}
