package peer

// Load is an edge's state as its siblings see it. An edge that is dead or has been silent for
// siblingTimeout is absent from their list.
type Load struct {
	Name string `json:"name"`
	// Viewers is the number of active sessions.
	Viewers int `json:"viewers"`
	// Headroom is the number of further joins that the edge expects to admit.
	Headroom int `json:"headroom"`
	// Healthy is true if the edge serves playlists and is not draining.
	Healthy bool `json:"healthy"`
}
