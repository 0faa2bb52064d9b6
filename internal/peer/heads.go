package peer

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/credentials"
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

// GetHeads returns the node's Heads of stream. The node first sets fence, unless that is nil or the node is of an earlier release.
func (c *Conn) GetHeads(ctx context.Context, stream string, fence *cache.Fence) (heads Heads, err error) {
	path := "/v1/heads/" + stream
	if fence != nil {
		encoded, _ := json.Marshal(fence) // Its types cannot fail.
		path += "?fence=" + url.QueryEscape(string(encoded))
	}
	err = c.GetJSON(ctx, path, &heads)
	return heads, err
}

func (s *Server) serveHeads(w http.ResponseWriter, r *http.Request) {
	if encoded := r.URL.Query().Get("fence"); encoded != "" {
		if caller, _ := credentials.IdentifyPeer(r.TLS); caller.Role != credentials.RoleOrigin { // Handle has checked the certificate.
			http.Error(w, "a fence requires an origin's certificate", http.StatusForbidden)
			return
		}
		var fence cache.Fence
		if err := json.Unmarshal([]byte(encoded), &fence); err != nil {
			http.Error(w, "decode fence: "+err.Error(), http.StatusBadRequest)
			return
		}
		s.store.SetFence(r.PathValue("stream"), fence)
	}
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
