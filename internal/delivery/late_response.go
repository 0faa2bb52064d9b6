package delivery

import (
	"time"

	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// ApproveAbort implements transport.Options.ApproveAbort. No redirect reaches a viewer who waits for a listed segment, and an edge that
// has lost most of its capacity needs many seconds for those. It then fails for that viewer, as after a crash, and releases the session.
func (h *Handler) ApproveAbort(result *transport.Result, readyAt, now time.Time) bool {
	waiting := (*session.Session)(result.DeliveryObserver.(*deliveryObserver))
	if !waiting.ShouldAbort(readyAt, result.DueAt, now) || h.router.GetMoveDelay(now) > 0 {
		return false
	}
	claims := readClaims(waiting.Token())
	// The player of a forwarded session may turn to either of its edges.
	for _, id := range [...]routing.EdgeID{claims.home, claims.backup} {
		if id != h.router.GetSelf().ID && !h.router.CanTakeOver(id) {
			return false
		}
	}
	if !h.canMoveSession(&target{stream: waiting.Stream(), token: waiting.Token()}, now) {
		return false
	}
	waiting.Release(now)
	h.metrics.aborts.Inc()
	return true
}
