package admit

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/reply"
)

// retrySchedule gives each refused join its own time to retry, so that the retries do not exceed the CPU that viewers leave.
type retrySchedule struct {
	mu sync.Mutex
	// nextAt is the earliest time that no join has reserved.
	nextAt time.Time
}

// reserveRetry returns the seconds from now to the next free time, at retriesPerSecond, but at least minSeconds.
func (s *retrySchedule) reserveRetry(now time.Time, retriesPerSecond float64, minSeconds int) (seconds int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delay := max(s.nextAt.Sub(now), time.Duration(minSeconds)*time.Second)
	if delay > reply.MaxBacklogSeconds*time.Second {
		return reply.MaxBacklogSeconds - rand.IntN(reply.MaxBacklogSeconds*2/3)
	}
	s.nextAt = now.Add(delay + time.Duration(float64(time.Second)/retriesPerSecond) + 1)
	return int(delay / time.Second)
}
