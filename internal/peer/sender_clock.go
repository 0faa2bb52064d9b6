package peer

import (
	"fmt"
	"time"
)

// offsetDriftDivisor limits the growth of senderClock's offset to 2% of the elapsed time. That exceeds the drift of
// any clock, and absorbs a longer route or a suspended sender.
const offsetDriftDivisor = 50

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
}

// convertTimestamp returns the local time at which a message with timestamp sentAt was sent.
func (c *senderClock) convertTimestamp(sentAt time.Duration, receivedAt time.Time) time.Time {
	startedAt := receivedAt.Add(-sentAt)
	if limit := c.startedAt.Add(receivedAt.Sub(c.receivedAt) / offsetDriftDivisor); !c.receivedAt.IsZero() && limit.Before(startedAt) {
		startedAt = limit
	}
	c.startedAt, c.receivedAt = startedAt, receivedAt
	return startedAt.Add(sentAt)
}
