package spool

import (
	"context"
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/writer"
)

// takeover is shared by the concurrent calls of Client.Takeover for one stream. stream.mu guards callCount.
type takeover struct {
	// ctx ends when the last of those calls fails, which aborts the forced claims in flight.
	ctx       context.Context
	cancel    context.CancelFunc
	callCount int
}

// Takeover makes this publisher the stream's writer although another one is active. That one is fenced and becomes the
// standby. It succeeds only if an origin answers during the call, and sends no forced claim after it has failed.
func (c *Client) Takeover(ctx context.Context, streamName string) error {
	ctx, cancel := context.WithTimeout(ctx, writer.ForcedClaimDuration)
	defer cancel()
	claimed, startedAt, isForced := c.lockStream(streamName), time.Now(), false
	defer claimed.unlock()
	if claimed.takeover == nil || claimed.takeover.callCount == 0 {
		claimed.takeover = &takeover{}
		claimed.takeover.ctx, claimed.takeover.cancel = context.WithCancel(context.Background())
	}
	claimed.takeover.callCount++
	defer func() { claimed.takeover.callCount-- }()
	for {
		// A writer that was cut off may learn of its fence only during the call.
		if !isForced && !claimed.writer.IsActive() {
			isForced = true
			claimed.writer.ForceTakeover(time.Now())
			c.dispatch(claimed)
		}
		status, hasAnswer := claimed.writer.BuildStatus(), claimed.writer.HasAnswerAfter(startedAt)
		if status.Role == RoleActive && (isForced || hasAnswer) {
			return nil
		}
		if ctx.Err() != nil {
			if claimed.takeover.callCount == 1 {
				claimed.writer.CancelTakeover()
				claimed.takeover.cancel()
			}
			if !hasAnswer {
				return fmt.Errorf("take over stream %s: no origin has answered: %w", streamName, ctx.Err())
			}
			return fmt.Errorf("take over stream %s: %s: %w", streamName, status.StandbyReason, ctx.Err())
		}
		changed := c.Changed(streamName)
		claimed.unlock()
		select {
		case <-changed:
		case <-time.After(replication.TickInterval):
		case <-ctx.Done():
		}
		claimed.mu.Lock()
	}
}
