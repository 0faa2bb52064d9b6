package peer

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// offsetDriftDivisor limits the growth of senderClock's offset to 2% of the elapsed time. That exceeds the drift of
// any clock, and absorbs a longer route.
const offsetDriftDivisor = 50

// clockPingCount pings are spread over one HeartbeatInterval, so that the next message closely follows one of them.
const clockPingCount = 5

// watchLine is a watchMessage, or the timestamp that precedes each message and heartbeat on a line of its own.
type watchLine struct {
	watchMessage
	// SentAtMilliseconds is the sender's monotonic time since the start of the watch.
	SentAtMilliseconds *int64 `json:"at"`
}

func formatTimestamp(sentAt time.Duration) string {
	return fmt.Sprintf("{\"at\":%d}\n", sentAt.Milliseconds())
}

// senderClock converts one watch's timestamps to local time without synchronized clocks. It takes the fastest
// message to have had no delay, so the result excludes the propagation delay and includes the time in queues.
type senderClock struct {
	// startedAt is the local time of timestamp 0, and receivedAt that of the last message's arrival.
	startedAt, receivedAt time.Time
	// pingedAt is when the last answered ping was sent, or nil. Each message that follows its answer was sent after that.
	pingedAt  atomic.Pointer[time.Time]
	isPinging atomic.Bool
}

// convertTimestamp returns the local time at which a message with timestamp sentAt was sent.
func (c *senderClock) convertTimestamp(sentAt time.Duration, receivedAt time.Time) time.Time {
	startedAt := receivedAt.Add(-sentAt)
	if limit := c.startedAt.Add(receivedAt.Sub(c.receivedAt) / offsetDriftDivisor); !c.receivedAt.IsZero() && limit.Before(startedAt) {
		startedAt = limit
	}
	if pingedAt := c.pingedAt.Swap(nil); pingedAt != nil && startedAt.Add(sentAt).Before(*pingedAt) {
		startedAt = pingedAt.Add(-sentAt)
	}
	c.startedAt, c.receivedAt = startedAt, receivedAt
	return startedAt.Add(sentAt)
}

// receiveTimestamp is convertTimestamp for a message that has just arrived. If that seems late, it calls ping in the background:
// the clock of a suspended sender omits time, and only a round trip tells that from a queue.
func (c *senderClock) receiveTimestamp(ctx context.Context, sentAt time.Duration, ping func(context.Context) error) time.Time {
	now := time.Now()
	converted := c.convertTimestamp(sentAt, now)
	if now.Sub(converted) > HeartbeatInterval/2 && !c.isPinging.Swap(true) {
		go func() {
			defer c.isPinging.Store(false)
			for range clockPingCount {
				pingedAt := time.Now()
				if ping(ctx) != nil {
					return
				}
				c.pingedAt.Store(&pingedAt)
				time.Sleep(HeartbeatInterval / clockPingCount)
			}
		}()
	}
	return converted
}
