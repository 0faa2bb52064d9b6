package cache

import "time"

// State tells whether a node's playlists may be served.
type State int32

const (
	// StateCatchingUp means that the node has just started, was paused, or hears no parent. Playlist requests wait.
	StateCatchingUp State = iota
	// StateServing means that the node reaches a parent or is a recovered origin, even if no input arrives.
	StateServing
	// StateIsolated means that the node cannot get what is new from a parent. Playlist requests get 503; segments are still served.
	StateIsolated
	// StateLagging means that one stream arrives late, but is not isolated. It is served, and an edge forwards its sessions if it can.
	StateLagging
	// StateLaggingForParts is StateLagging for the viewers of parts, and StateServing for the others, whose buffers are longer.
	StateLaggingForParts
)

func (s State) String() string {
	return [...]string{"catching up", "serving", "isolated", "lagging", "lagging for parts"}[s]
}

// LiveStatus summarizes how the followed streams arrive.
type LiveStatus struct {
	// HasTimelyStream is true if a stream advances in real time, and HasLaggingStream if one lags for any of its viewers.
	HasTimelyStream, HasLaggingStream bool
	// LacksOrigin is true if no parent leads to a ready origin.
	LacksOrigin bool
	// IsOriginUnconfirmed is also true if every path to an origin has a node of an earlier release, which may have lost it.
	IsOriginUnconfirmed bool
	// IsOriginCutOff is true on an origin that cannot tell which streams and segments exist on other nodes.
	IsOriginCutOff bool
	// NewSegmentAt is when a parent last announced a new segment.
	NewSegmentAt time.Time
	Fault        Fault
}

// Fault is a failure above a node that all other nodes may have too. Viewers gain from leaving the node only if another is free
// of it, which the node cannot learn from its parents. The zero value is no failure.
type Fault struct {
	// IsCutOff is true if the node has lacked an origin for so long that any other node in the same state has noticed it.
	IsCutOff bool
	// OversizedStream names a stream that arrives too slowly, at a rate that the node's link has never carried.
	OversizedStream string
	// IsCommon is set only in the result of a comparison, if no compared edge can fetch OversizedStream.
	IsCommon bool
}

// Source fills a Store. Its methods never block, and any number of calls cause at most one upstream
// fetch per segment. A caller waits for the result on the Changed channel of the rendition, or of the
// store while the rendition is absent. The store's channel also signals a change of State.
type Source interface {
	// Follow records demand for stream and reports whether the stream exists. Demand expires, so every
	// playlist request calls it. It is cheap and does not keep the string.
	Follow(stream string) bool
	// Fetch asks for a segment that the store lacks, and reports whether it may still arrive. It is
	// true for an MSN above the head, and for a followed stream that has not been loaded yet.
	Fetch(stream, rendition string, msn uint64) bool
	State() State
}

// LiveEdge is the newest segment of a rendition that a node has heard of, and the number of parts after it.
type LiveEdge struct {
	MSN       uint64
	PartCount int
}
