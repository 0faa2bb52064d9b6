package session

import "github.com/segrelay/segrelay/internal/transport/prefetch"

// ListState adds the memory that each request of s reads to state.
func (s *Session) ListState(state *prefetch.List) {
	prefetch.AddValue(state, s)
	prefetch.AddValue(state, s.table.sessions.getSlot(s.token))
	prefetch.AddValue(state, s.Record.Load())
	state.AddString(s.token)
}
