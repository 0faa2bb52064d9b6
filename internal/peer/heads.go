package peer

import (
	"context"
	"encoding/json"
	"net/http"
	"time"
)

// Heads tells an origin how far a node holds one stream.
type Heads struct {
	// Uptime is the age of the node's process. A node that has restarted may hold less than its children.
	Uptime time.Duration `json:"uptime"`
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
	_ = json.NewEncoder(w).Encode(Heads{Uptime: time.Since(s.startedAt), Renditions: DescribeStream(s.store.Stream(r.PathValue("stream")))})
}
