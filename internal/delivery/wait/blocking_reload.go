package wait

import (
	"net/http"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/transport"
)

// ComputeReloadTimeout returns how long request, the blocked reload of t's session, is held, and whether it then gets 503 instead
// of the present playlist. Shaka Player and video.js take that 503 for a failed edge and rendition.
func (s *Stage) ComputeReloadTimeout(request *transport.Request, t *inbound.Target, reload *hls.Reload) (timeout time.Duration, failsOnTimeout bool) {
	settings := s.settings.Load()
	targetDurationCount, failsOnTimeout := settings.ReloadTimeout, settings.FailsReloadOnTimeout
	if !failsOnTimeout && !player.IsBrowserScript(request) {
		targetDurationCount, failsOnTimeout = max(targetDurationCount, inbound.StandardReloadTimeout), true
	}
	timeout = computeHoldTime(request, reload.Prepared, targetDurationCount)
	isFarAhead, mayPrecedeOtherEdge := s.Catalog.IsFarAhead(t, reload.MSN, reload.End.MSN), s.mayPrecedeOtherEdge(request, t, reload)
	if isFarAhead { // The MSN may never exist, so new segments do not restart the timeout.
		timeout = inbound.StandardReloadTimeout * reload.Prepared.TargetDuration
	}
	if !failsOnTimeout && mayPrecedeOtherEdge {
		timeout = max(timeout, getMoveTimeout(reload))
	}
	if isFarAhead || mayPrecedeOtherEdge {
		failsOnTimeout = true
		recordSeenMSN(request, t, reload.ReloadDirectives)
	}
	return timeout, failsOnTimeout
}

// computeHoldTime returns the timeout of a blocking reload of prepared. Each new segment restarts it, so that a reload for
// a later MSN succeeds on a healthy stream.
func computeHoldTime(request *transport.Request, prepared *hls.PreparedWindow, targetDurationCount float64) time.Duration {
	return max(prepared.ListedAt.Sub(request.ReceivedAt), 0) + time.Duration(targetDurationCount*float64(prepared.TargetDuration))
}

// HoldSharedReload returns true, and the answer to request, a cache's reload, unless it gets the present playlist.
func (s *Stage) HoldSharedReload(request *transport.Request, t *inbound.Target, reload *hls.Reload, now time.Time) (transport.Result, bool) {
	if result, isHeld := s.HoldForListedEnd(request, t, reload, now); isHeld {
		return result, true
	}
	if awaitedMSN := inbound.ReadListedEnd(request.Query).MSN; awaitedMSN != 0 && awaitedMSN+ListedKeyRetention < reload.End.MSN {
		// A player that remembers the redirect would otherwise keep a cache key of its own.
		location := transport.HeaderField{Name: "Location", Value: inbound.AppendQuery(t.FileName, request, nil, inbound.ListedParameter)}
		return reply.Respond(reply.NewResponse(http.StatusFound, "", reply.FormatSharedLifetime(time.Minute), nil, location)), true
	}
	if !reload.IsBlocked {
		return transport.Result{}, false
	}
	prepared := reload.Prepared
	if s.Catalog.IsFarAhead(t, reload.MSN, reload.End.MSN) { // The present playlist may end far before the player's.
		return s.Refuser.WaitOrRefuse(request, reload.Changed, inbound.StandardReloadTimeout*prepared.TargetDuration, reply.ReasonReloadTimeout, now), true
	}
	// The timeout ends in the present playlist. A cache would not share an error, and would forward every waiting request.
	targetDurationCount := s.settings.Load().ReloadTimeout
	if s.Catalog.Source.IsAnnounced(t.Stream, t.Rendition, prepared.Media.MSN+1) {
		// The segment is in transit, and the cached playlist would hide it for a second.
		targetDurationCount = max(targetDurationCount, inbound.StandardReloadTimeout)
	}
	deadline := request.ReceivedAt.Add(computeHoldTime(request, prepared, targetDurationCount))
	if s.Catalog.Source.StreamState(t.Stream) == cache.StateLagging {
		deadline = now.Add(prepared.TargetDuration) // The segment or the stream's isolation ends the wait.
	}
	return transport.Result{Wait: reload.Changed, Deadline: deadline}, now.Before(deadline)
}

// ListedKeyRetention is the number of segments after which every cached playlist has passed a inbound.ListedParameter.
const ListedKeyRetention = 10
