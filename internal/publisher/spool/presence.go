package spool

import (
	"context"
	"net/http"
	"net/url"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/protocol"
)

// BeginPresence shows the present origins that an encoder of a stream is connected. The caller calls endPresence after
// it has published that encoder's last media. The requests end once an origin holds that media.
func (c *Client) BeginPresence(streamName string) (endPresence func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	path := protocol.PresencePath + url.PathEscape(streamName) + "?" + url.Values{"publisher": {c.publisher}}.Encode()
	var cancellations []context.CancelFunc
	for _, origin := range c.origins {
		ctx, cancel := context.WithCancel(origin.ctx)
		if cancellations = append(cancellations, cancel); ctx.Err() == nil {
			c.group.Go(func() { sendPresence(ctx, origin, path) })
		}
	}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		ended := c.ensureStream(streamName)
		ended.presenceCancellations = append(ended.presenceCancellations, cancellations...)
		c.dispatch(ended)
	}
}

func sendPresence(ctx context.Context, origin *originLink, path string) {
	for ; ctx.Err() == nil; protocol.Sleep(ctx, replication.RetryDelay) {
		_ = origin.reportConnection.Call(ctx, http.MethodGet, path, nil, &struct{}{}) // sendReports logs this connection's errors.
	}
}

// cancelEndedPresences ends the requests of disconnected encoders, unless a takeover would lose their last segments.
// The caller holds Client.mu.
func (s *stream) cancelEndedPresences() {
	if len(s.presenceCancellations) > 0 && !s.writer.HasUnpublishedSegment() {
		for _, cancel := range s.presenceCancellations {
			cancel()
		}
		s.presenceCancellations = nil
	}
}
