package publisher

import (
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/publisher/spool"
)

// minOriginOutage exceeds the time in which a publisher reconnects to an origin that has restarted.
const minOriginOutage = 5 * time.Second

// originOutages measures how long each origin has not answered. It is safe for concurrent use, and its zero value is ready.
type originOutages struct {
	mu        sync.Mutex
	startedAt map[string]time.Time
}

// listUnreachable records statuses, and returns the origins that have been unreachable for minOriginOutage.
func (o *originOutages) listUnreachable(statuses []spool.OriginStatus, now time.Time) (names []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	previous := o.startedAt
	o.startedAt = map[string]time.Time{}
	for _, status := range statuses {
		if status.Reachable {
			continue
		}
		if o.startedAt[status.Name] = previous[status.Name]; previous[status.Name].IsZero() {
			o.startedAt[status.Name] = now
		} else if now.Sub(previous[status.Name]) >= minOriginOutage {
			names = append(names, status.Name)
		}
	}
	return names
}
