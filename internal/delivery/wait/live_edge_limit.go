package wait

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/transport"
)

// Players do not retry a 400 or 404, so a node sends those only for what no other node can have listed. Its parents' announcements
// do not prove that: they may be late, and a backlog or a takeover advances the MSN by dozens at once.

// overdueTargetDurations is the deficit from which a playlist is overdue. The upload of a segment and the wait for the next take two.
const overdueTargetDurations = 3

// isBeyondLiveEdge reports whether no node can be near msn. window is the playlist of t's rendition, or nil.
func (s *Stage) isBeyondLiveEdge(request *transport.Request, t *inbound.Target, msn uint64, window *cache.Window, now time.Time) bool {
	if window == nil || !s.Catalog.IsFarAhead(t, msn, window.Last().MSN) || s.Catalog.Source.StreamState(t.Stream) != cache.StateServing {
		return false
	}
	if t.Session != nil && (t.Session.Failover.AdoptedAt.Load() != nil || len(inbound.ReadVia(request)) > 0) {
		return false // The viewer has played from another edge.
	}
	overdueCount := countOverdueSegments(window, now)
	// A takeover may also skip a playlist length of MSNs.
	return overdueCount == 0 || msn > window.Last().MSN+inbound.MaxReloadAdvance+overdueCount+uint64(s.Catalog.Store.Limits().ListedSegments)
}

// countOverdueSegments returns the number of segments by which window trails real time, or 0 if it is nil, ended or not overdue. It
// measures from every entry, because the last ones may be the start of a backlog.
func countOverdueSegments(window *cache.Window, now time.Time) uint64 {
	if window == nil || window.Ended {
		return 0
	}
	var deficit, laterDuration time.Duration
	for _, listed := range slices.Backward(window.Segments) {
		if !listed.IngestedAt.IsZero() {
			deficit = max(deficit, now.Sub(listed.IngestedAt)-laterDuration)
		}
		laterDuration += listed.Duration
	}
	if deficit < overdueTargetDurations*time.Duration(max(window.Last().TargetDuration, 1))*time.Second {
		return 0
	}
	meanDuration := max(laterDuration/time.Duration(len(window.Segments)), time.Millisecond)
	return uint64(deficit/meanDuration) + 1
}

// chooseMissReason returns the error for a file of rendition, which may be nil, that no parent offers. It is a 503 if the node may be behind.
func (s *Stage) chooseMissReason(t *inbound.Target, rendition *cache.Rendition, now time.Time) reply.Reason {
	source := s.Catalog.Source
	if source.StreamState(t.Stream) != cache.StateServing || source.GetLiveStatus().LacksOrigin || rendition != nil && countOverdueSegments(rendition.Window(), now) > 0 {
		return reply.ReasonUpstreamTimeout
	}
	return reply.ReasonNotFound
}
