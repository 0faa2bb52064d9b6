package peer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSenderClockTellsASuspensionFromAQueue(t *testing.T) {
	const omittedTime = 4 * time.Second
	for name, queueDelay := range map[string]time.Duration{"suspended sender": 0, "queue": omittedTime} {
		synctest.Test(t, func(t *testing.T) {
			ping := func(context.Context) error {
				time.Sleep(queueDelay)
				return nil
			}
			var clock senderClock
			clock.receiveTimestamp(t.Context(), 0, ping)
			time.Sleep(omittedTime)
			var age time.Duration
			for sentAt := HeartbeatInterval; sentAt <= 2*HeartbeatInterval+2*queueDelay; sentAt += HeartbeatInterval {
				time.Sleep(HeartbeatInterval)
				age = time.Since(clock.receiveTimestamp(t.Context(), sentAt, ping))
			}
			if (age - queueDelay).Abs() > HeartbeatInterval*3/5 {
				t.Errorf("%s: the last message's age is %v, expected about %v", name, age, queueDelay)
			}
			time.Sleep(time.Minute) // The remaining pings end.
		})
	}
}
