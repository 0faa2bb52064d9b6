package spool

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication/writer"
)

// reconnectTimeout covers the time that another publisher needs to report again after an outage of all origins or of a shared link.
const reconnectTimeout = reportTimeout + 2*reportInterval

// OriginState is the result of Client.WatchOrigins.
type OriginState = writer.OriginState

// WatchOrigins returns what the origins have told of a stream, and keeps asking them for spoolIdleTimeout. It never blocks.
func (c *Client) WatchOrigins(streamName string) OriginState {
	s := c.lockStream(streamName)
	defer s.unlock()
	state := s.writer.WatchOrigins(time.Now())
	c.mu.Lock()
	defer c.mu.Unlock()
	state.HasOtherEncoder = slices.Contains(c.encoderStreamsBeforeOutage, streamName) || slices.ContainsFunc(c.origins, func(origin *originLink) bool {
		return slices.Contains(origin.otherEncoderStreams, streamName)
	})
	lostCount := 0
	for _, origin := range c.origins {
		state.HasWriterEnded = state.HasWriterEnded || slices.Contains(origin.endingStreams, streamName)
		isWriterReporting, isOpen := origin.openStreams[streamName]
		if state.IsOpen = state.IsOpen || isOpen; origin.status.Reachable && isOpen && !isWriterReporting {
			lostCount++
		}
	}
	state.IsWriterLost = lostCount > 0 && lostCount == len(c.origins) // In a split network, the writer may run beside the other origin.
	return state
}

// updateOtherEncoders applies the result of a report to origin, before its status changes. An outage is no evidence that
// another publisher's encoder has stopped. The caller holds c.mu.
func (c *Client) updateOtherEncoders(origin *originLink, streamNames []string, isAnswered bool) {
	isOtherReachable := slices.ContainsFunc(c.origins, func(other *originLink) bool { return other != origin && other.status.Reachable })
	switch {
	case !isAnswered && !isOtherReachable:
		c.encoderStreamsBeforeOutage = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.encoderStreamsBeforeOutage, origin.otherEncoderStreams))))
	case isAnswered && !isOtherReachable && !origin.status.Reachable:
		c.reconnectedAt = time.Now()
	case isAnswered && time.Since(c.reconnectedAt) >= reconnectTimeout:
		c.encoderStreamsBeforeOutage = nil
	}
	origin.otherEncoderStreams = streamNames
}
