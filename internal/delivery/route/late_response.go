package route

import (
	"time"

	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/session"
)

// ApproveAbort reports whether to abort a late response to waiting. No redirect reaches a viewer who waits for a listed segment, and an edge that
// has lost most of its capacity needs many seconds for those. It then fails for that viewer, as after a crash, and releases the session.
func (s *Stage) ApproveAbort(waiting *session.Session, readyAt, dueAt, now time.Time) bool {
	if !waiting.ShouldAbort(readyAt, dueAt, now) {
		return false
	}
	claims := sessiontoken.ReadClaims(waiting.Token())
	if !s.Router.MayMoveExcess(routing.Session{Primary: claims.Home}, now) {
		return false
	}
	// The player of a forwarded session may turn to either of its edges.
	for _, id := range [...]routing.EdgeID{claims.Home, claims.Backup} {
		if id != s.Router.GetSelf().ID && !s.Router.CanTakeOver(id) {
			return false
		}
	}
	if !s.Authorizer.CanMoveSession(waiting.Stream(), waiting.Token(), now) {
		return false
	}
	waiting.Release(now)
	s.aborts.Inc()
	return true
}
