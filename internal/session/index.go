package session

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxSessionCount bounds the index, inactive sessions included.
	maxSessionCount = 500_000
	// A tick visits at least minVisitCount sessions, and every session within maxStride ticks.
	minVisitCount, maxStride = 64, 16
)

// sessionIndex finds sessions by token and lets Tick visit them in turn.
type sessionIndex struct {
	byToken sync.Map
	// recent is a direct-mapped cache of byToken, whose lookup costs several CPU cache misses.
	recent [1 << 16]atomic.Pointer[Session]
	count  atomic.Int64

	mu    sync.Mutex
	added []*Session // not yet in visited

	// Only Tick uses the remaining fields.
	visited   []*Session
	nextIndex int
}

func (t *sessionIndex) getSlot(token string) *atomic.Pointer[Session] {
	return &t.recent[xxhash.Sum64String(token)%uint64(len(t.recent))]
}

func (t *sessionIndex) find(token string) *Session {
	slot := t.getSlot(token)
	if session := slot.Load(); session != nil && session.token == token && !session.isRemoved.Load() {
		return session
	}
	found, exists := t.byToken.Load(token)
	if !exists {
		return nil
	}
	slot.Store(found.(*Session))
	return found.(*Session)
}

func (t *sessionIndex) isFull() bool { return t.count.Load() >= maxSessionCount }

// add returns the table's session for session.token, which is session unless there was one.
func (t *sessionIndex) add(session *Session) *Session {
	found, exists := t.byToken.LoadOrStore(session.token, session)
	if !exists {
		t.count.Add(1)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.added = append(t.added, session)
	}
	return found.(*Session)
}

// visitSome calls visit for the next part of the sessions, and removes those that it marks as removed.
func (t *sessionIndex) visitSome(visit func(*Session)) {
	t.mu.Lock()
	t.visited, t.added = append(t.visited, t.added...), nil
	t.mu.Unlock()
	sessionCount := len(t.visited)
	visitCount := max(min(sessionCount, minVisitCount), (sessionCount+maxStride-1)/maxStride)
	// A stride, unlike a contiguous part, samples early and late joins alike.
	stride := max(sessionCount/max(visitCount, 1), 1)
	t.nextIndex = (t.nextIndex + 1) % stride
	hasRemoved := false
	for index := t.nextIndex; index < sessionCount; index += stride {
		session := t.visited[index]
		if visit(session); session.isRemoved.Load() {
			t.byToken.Delete(session.token)
			t.getSlot(session.token).CompareAndSwap(session, nil)
			t.count.Add(-1)
			t.visited[index], hasRemoved = nil, true
		}
	}
	if hasRemoved {
		t.visited = slices.DeleteFunc(t.visited, func(session *Session) bool { return session == nil })
	}
}
