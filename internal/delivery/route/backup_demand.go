package route

import (
	"maps"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/routing"
)

// An edge makes its viewers' backup edges follow their stream, as a relay does its fallback. A cold backup, whose parents
// may be cold too, could not load the stream within a viewer's buffer.
const (
	// FollowCall precedes the name of a stream, and counts as a request for it.
	FollowCall = "follow/"
	// followCallInterval and backupCheckInterval together are less than the minute for which a request lasts.
	followCallInterval  = 30 * time.Second
	backupCheckInterval = 10 * time.Second
	// maxFollowCallCount bounds the calls, each with a handshake, in one followCallInterval. In a large network, many edges call each backup.
	maxFollowCallCount = 64
)

type backupStream struct {
	backup routing.EdgeID
	stream string
}

// followCalls holds the times of the recent calls. The zero value is empty.
type followCalls struct {
	mu       sync.Mutex
	calledAt map[backupStream]time.Time
}

// reserveCall reports whether a call for key is due, and records it.
func (c *followCalls) reserveCall(key backupStream, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.calledAt, func(_ backupStream, calledAt time.Time) bool { return now.Sub(calledAt) >= followCallInterval })
	if _, isRecent := c.calledAt[key]; isRecent || len(c.calledAt) >= maxFollowCallCount {
		return false
	}
	if c.calledAt == nil {
		c.calledAt = map[backupStream]time.Time{}
	}
	c.calledAt[key] = now
	return true
}

// WarmBackup makes the other edge of t's session follow stream, the name of t's stream that outlives the request. It skips
// a session's first playlist, so that a join which never plays costs no second edge a window.
func (s *Stage) WarmBackup(t *inbound.Target, stream string, now time.Time) {
	checkedAt := &t.Session.Failover.BackupCheckedAt
	if now.Sub(time.Unix(checkedAt.Load(), 0)).Abs() < backupCheckInterval || t.Session.IsJoining() {
		return
	}
	checkedAt.Store(now.Unix())
	otherID := s.GetOtherEdgeID(t.Token)
	// A stream that this edge cannot carry must not congest the backup's link too.
	backup, isHealthy, _ := s.Router.Find(otherID)
	if isHealthy && s.Catalog.Source.StreamState(stream) == cache.StateServing && s.followCalls.reserveCall(backupStream{otherID, stream}, now) {
		go s.Calls.Call(backup, FollowCall+stream, now)
	}
}

// GetOtherEdgeID returns the backup edge of token's session, or its home edge if this is the backup.
func (s *Stage) GetOtherEdgeID(token string) routing.EdgeID {
	claims := sessiontoken.ReadClaims(token)
	if claims.Backup == s.Router.GetSelf().ID {
		return claims.Home
	}
	return claims.Backup
}
