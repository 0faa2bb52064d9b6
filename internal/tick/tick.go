// Package tick aligns periodic work to multiples of its interval on the wall clock. A node's timers, and
// the heartbeats of parents with a similar clock, then share one wake-up of the process instead of
// each causing one. Only the cost depends on the clocks. See journal/design/tree/idle-cost.md.
package tick

import (
	"context"
	"time"
)

// Until returns the time to the next multiple of interval. It is never more than interval.
func Until(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%interval
}

// After returns a channel that receives at the next multiple of interval.
func After(interval time.Duration) <-chan time.Time { return time.After(Until(interval)) }

// Repeat calls work at each multiple of interval until ctx ends.
func Repeat(ctx context.Context, interval time.Duration, work func(now time.Time)) {
	RepeatWithInterval(ctx, func() time.Duration { return interval }, work)
}

// RepeatWithInterval is Repeat with an interval that getInterval returns before each wait.
func RepeatWithInterval(ctx context.Context, getInterval func() time.Duration, work func(now time.Time)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-After(getInterval()):
			work(time.Now())
		}
	}
}
