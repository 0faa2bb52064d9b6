package spool

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication/writer"
)

// OriginState is the result of Client.WatchOrigins.
type OriginState = writer.OriginState

// WatchOrigins returns what the origins have told of a stream, and keeps asking them for spoolIdleTimeout. It never blocks.
func (c *Client) WatchOrigins(streamName string) OriginState {
	c.mu.Lock()
	defer c.mu.Unlock()
	state := c.ensureStream(streamName).writer.WatchOrigins(time.Now())
	state.HasOtherEncoder = slices.ContainsFunc(c.origins, func(origin *originLink) bool {
		return slices.Contains(origin.otherEncoderStreams, streamName)
	})
	answerCount, lostCount := 0, 0
	for _, origin := range c.origins {
		isWriterReporting, isOpen := origin.openStreams[streamName]
		if state.IsOpen = state.IsOpen || isOpen; origin.status.Reachable {
			if answerCount++; isOpen && !isWriterReporting {
				lostCount++
			}
		}
	}
	state.IsWriterLost = answerCount > 0 && lostCount == answerCount
	return state
}
