package peer

import (
	"testing"
	"time"
)

func TestSenderClockMeasuresQueueingDelayButNotDrift(t *testing.T) {
	for _, drift := range []time.Duration{-HeartbeatInterval / 100, 0, HeartbeatInterval / 100} {
		var clock senderClock
		sentAt, now := time.Duration(0), time.Now()
		receiveMessage := func(interval time.Duration) (delay time.Duration) {
			sentAt, now = sentAt+HeartbeatInterval, now.Add(interval)
			return now.Sub(clock.convertTimestamp(sentAt, now))
		}
		for range 100_000 {
			if delay := receiveMessage(HeartbeatInterval + drift); delay != 0 {
				t.Fatalf("drift %v: delay %v without a queue, expected 0", drift, delay)
			}
		}
		if delay := receiveMessage(HeartbeatInterval + time.Second); delay < 950*time.Millisecond || delay > time.Second {
			t.Errorf("drift %v: delay %v, expected 950 ms to 1 s", drift, delay)
		}
		receiveMessage(0)
		if delay := receiveMessage(0); delay != 0 {
			t.Errorf("drift %v: delay %v after the queue has drained, expected 0", drift, delay)
		}
	}
}
