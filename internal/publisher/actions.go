package publisher

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/sequencer"
)

// waitUntil polls isSatisfied, and returns false if ctx ends first.
func waitUntil(ctx context.Context, isSatisfied func() bool) bool {
	for ; !isSatisfied(); protocol.Sleep(ctx, tickInterval) {
		if ctx.Err() != nil {
			return false
		}
	}
	return true
}

// end publishes EXT-X-ENDLIST without the grace period. It succeeds once an origin holds the end of every rendition.
func (s *stream) end(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sequencer.EndTimeout)
	defer cancel()
	replicator := s.publisher.replicator
	if len(replicator.Status()[s.name].Renditions) == 0 {
		if !waitUntil(ctx, func() bool { return replicator.WatchOrigins(s.name).IsReachable }) {
			return &refusal{status: http.StatusServiceUnavailable, error: fmt.Errorf("stream %s has not ended: no origin answers", s.name)}
		}
		if len(replicator.WatchOrigins(s.name).NewestMSNs) == 0 {
			return &refusal{status: http.StatusConflict, error: fmt.Errorf("this publisher has not published stream %s, and the origins do not hold it", s.name)}
		}
	}
	replicator.IgnorePause(s.name) // Any publisher may end a stream that has stalled.
	s.update(s.timeline.RequestEnd)
	if waitUntil(ctx, func() (isPublished bool) {
		s.update(func(now time.Time) { isPublished = s.timeline.IsEndPublished(now) })
		return isPublished
	}) {
		return nil
	}
	s.update(func(time.Time) { s.timeline.CancelEnd() }) // A takeover must not apply a request that has failed.
	status := replicator.Status()[s.name]
	if status.Role == spool.RoleActive {
		return &refusal{status: http.StatusServiceUnavailable, error: fmt.Errorf("no origin has confirmed the end of stream %s; it ends when one does, unless a standby has taken over", s.name)}
	}
	return &refusal{status: http.StatusConflict, error: fmt.Errorf("this publisher is the standby of stream %s (%s); address the active publisher", s.name, status.StandbyReason)}
}

// takeOver makes this publisher the writer although another one is active, or the operator has ended the stream.
func (s *stream) takeOver(ctx context.Context) error {
	isSupplied := false
	s.update(func(now time.Time) {
		if isSupplied = s.timeline.IsSupplied(now); isSupplied {
			s.timeline.CancelEnd()
		}
	})
	if !isSupplied {
		return &refusal{status: http.StatusConflict, error: fmt.Errorf("no encoder is pushing stream %s to this publisher", s.name)}
	}
	if err := s.publisher.replicator.Takeover(ctx, s.name); err != nil {
		return &refusal{status: http.StatusServiceUnavailable, error: err}
	}
	s.update(s.timeline.RestartBroadcast) // After a failure, an operator's end must still apply.
	return nil
}
