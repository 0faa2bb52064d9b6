package spool

import (
	"context"
	"net/http"
	"net/url"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/protocol"
)

// presence is one request to each origin, including those that are added before ctx ends.
type presence struct {
	ctx  context.Context
	path string
}

// BeginPresence shows the origins that an encoder of a stream is connected. The caller calls endPresence after
// it has published that encoder's last media. The requests end once an origin holds that media.
func (c *Client) BeginPresence(streamName string) (endPresence func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	path := protocol.PresencePath + url.PathEscape(streamName) + "?" + url.Values{"publisher": {c.publisher}}.Encode()
	begun := &presence{path: path}
	ctx, cancelRequests := context.WithCancel(c.ctx)
	begun.ctx, c.presences[begun] = ctx, struct{}{}
	for _, origin := range c.origins {
		c.startPresence(begun, origin)
	}
	return func() {
		ended := c.lockStream(streamName)
		defer ended.unlock()
		ended.presenceCancellations = append(ended.presenceCancellations, func() {
			cancelRequests()
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.presences, begun)
		})
		c.dispatch(ended)
	}
}

// startPresence keeps a request open until the presence ends or the origin is removed. The caller holds c.mu.
func (c *Client) startPresence(begun *presence, origin *originLink) {
	if origin.ctx.Err() != nil {
		return
	}
	c.group.Go(func() {
		ctx, cancel := context.WithCancel(origin.ctx)
		defer cancel()
		defer context.AfterFunc(begun.ctx, cancel)()
		sendPresence(ctx, origin, begun.path)
	})
}

func sendPresence(ctx context.Context, origin *originLink, path string) {
	for ; ctx.Err() == nil; protocol.Sleep(ctx, replication.RetryDelay) {
		_ = origin.reportConnection.Call(ctx, http.MethodGet, path, nil, &struct{}{}) // sendReports logs this connection's errors.
	}
}

// cancelEndedPresences ends the requests of disconnected encoders, unless a takeover would lose their last segments.
// The caller holds s.mu.
func (s *stream) cancelEndedPresences() {
	if len(s.presenceCancellations) > 0 && !s.writer.HasUnpublishedSegment() {
		for _, cancel := range s.presenceCancellations {
			cancel()
		}
		s.presenceCancellations = nil
	}
}
