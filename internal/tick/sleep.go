package tick

import (
	"context"
	"time"
)

// SleepUntil waits for deadline and returns false if ctx ends first.
func SleepUntil(ctx context.Context, deadline time.Time) bool {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return ctx.Err() == nil
}
