package session

import (
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// ShouldAbort reports whether a late node should make the viewer fail over instead of sending a response that has waited since readyAt.
// dueAt is its Schedule.DueAt. A failover takes some players 2 s, so it must not replace a wait that the buffer covers.
func (s *Session) ShouldAbort(readyAt, dueAt, now time.Time) bool {
	if !s.table.controller.IsLate() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	duration, waitDuration := s.reserved.Duration, now.Sub(readyAt)
	isBufferEmpty := waitDuration > (holdBackCount-1)*duration && now.Sub(dueAt) > duration
	// The utilization is the length of a burst in segment durations. Each abort lowers it.
	exceedsBuffers := waitDuration > duration/2 && s.table.controller.GetStatus().Utilization > holdBackCount
	return isBufferEmpty || exceedsBuffers && (s.hasMoved || s.getAction() != admission.ActionNone)
}

// Token returns the session's token.
func (s *Session) Token() string { return s.token }
