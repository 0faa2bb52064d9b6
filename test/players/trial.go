package players

import "time"

// TrialVariable is the environment variable in which `bench players` passes a Trial, as JSON, to TestBenchmarkTrial.
const TrialVariable = "SEGRELAY_PLAYER_TRIAL"

// Startup is the Trial.Scenario that measures joins. Every other scenario is a fault.
const Startup = "startup"

// The values of Trial.Stream.
const (
	// PushedSegments is HLS in MPEG-TS that ffmpeg pushes.
	PushedSegments = "pushed"
	// AudioGroup is HLS in fMP4 that ffmpeg pushes, with a separate audio playlist.
	AudioGroup = "audio"
	// PackagedSegments and Parts are RTMP that the publisher packages, played in whole segments and in parts.
	PackagedSegments, Parts = "segments", "parts"
)

// Trial is one cluster's run in the players' benchmark. bench/README.md describes the method.
type Trial struct {
	Stream, Scenario string
	Players          []string
	// HasContentSteering is the cluster file's viewer.content_steering.
	HasContentSteering bool
	// JoinCount is the number of joins of each player on each server, in the scenario Startup.
	JoinCount int
	// TierRoundTrip is the round-trip time between two nodes.
	TierRoundTrip time.Duration
	// Duration is the observed time after a fault.
	Duration time.Duration
	// ResultPath receives the Observations as a JSON array.
	ResultPath string
}

// Observation is what one player displayed after one join. A value that needs a frame is math.MaxInt64 without one.
type Observation struct {
	Server, Player string
	// FirstFrame is the time from the player's creation to its first frame.
	FirstFrame time.Duration
	// Frozen is the sum of the gaps of 200 ms or more between two frames, since the fault or else the first frame.
	Frozen time.Duration
	// LatencyBefore and LatencyAfter are medians from capture to screen, before the fault and at the end.
	LatencyBefore, LatencyAfter time.Duration
	// Kbps is the bitrate of the last frame's rendition, or in the scenario Startup of the first frame's.
	Kbps int
	// HasChangedEdge is true if the player has requested media from the edge that it did not join.
	HasChangedEdge bool
}
