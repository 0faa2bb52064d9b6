package viewer

import (
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// sessionLog holds the record of every session if Options.KeepSessions is set.
type sessionLog struct {
	mu       sync.Mutex
	sessions []*report.Session
}

func (l *sessionLog) addSession(session *report.Session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sessions = append(l.sessions, session)
}

// editSession calls edit with the record of v, if it has one.
func (v *viewer) editSession(edit func(*report.Session)) {
	if v.session != nil {
		v.load.log.mu.Lock()
		defer v.load.log.mu.Unlock()
		edit(v.session)
	}
}

// ListSessions returns every session so far, during the run or after it. A stall in progress ends
// at the time of the call. It requires Options.KeepSessions.
func (l *Load) ListSessions() []report.Session {
	if !l.options.KeepSessions {
		panic("ListSessions requires Options.KeepSessions")
	}
	l.log.mu.Lock()
	defer l.log.mu.Unlock()
	var sessions []report.Session
	for _, shared := range l.log.sessions {
		session, now := *shared, time.Now()
		if session.HasStarted() && session.EndTime.IsZero() && now.After(session.BufferEnd) && !session.HasSlowLink {
			session.Stalls = append(slices.Clip(session.Stalls), report.Interval{Start: session.BufferEnd, End: now})
		}
		sessions = append(sessions, session)
	}
	return sessions
}
