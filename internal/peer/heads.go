package peer

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
)

// Heads tells an origin how far a node holds one stream.
type Heads struct {
	// Uptime is the age of the node's process. A node that has restarted may hold less than its children.
	Uptime time.Duration `json:"uptime"`
	// HeldDuration is the time for which the node has held the stream.
	HeldDuration time.Duration `json:"held_duration,omitempty"`
	// Renditions describes only what the node holds, not what it can fetch.
	Renditions map[string]Range `json:"renditions,omitempty"`
}

// GetHeads returns the node's Heads of stream.
func (c *Conn) GetHeads(ctx context.Context, stream string) (heads Heads, err error) {
	err = c.GetJSON(ctx, "/v1/heads/"+stream, &heads)
	return heads, err
}

func (s *Server) serveHeads(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	stream := s.store.Stream(r.PathValue("stream"))
	_ = json.NewEncoder(w).Encode(Heads{Uptime: time.Since(s.startedAt), HeldDuration: getHeldDuration(stream), Renditions: DescribeStream(stream)})
}

// getHeldDuration returns the Heads.HeldDuration of stream, which may be nil.
func getHeldDuration(stream *cache.Stream) (longest time.Duration) {
	if stream != nil {
		for _, rendition := range stream.Renditions {
			longest = max(longest, time.Since(rendition.CreatedAt))
		}
	}
	return longest
}
