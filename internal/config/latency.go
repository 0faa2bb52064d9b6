package config

import (
	"cmp"
	"time"
)

// Latency selects what a viewer's media playlists list.
type Latency string

const (
	// LatencyNormal lists whole segments.
	LatencyNormal Latency = "normal"
	// LatencyLow also lists parts, if the stream has them.
	LatencyLow Latency = "low"
)

const (
	// DefaultPartDuration applies to a stream without part_duration.
	DefaultPartDuration = 200 * time.Millisecond

	minPartDuration = 50 * time.Millisecond
	maxPartDuration = 2 * time.Second
)

// GetPartDuration returns the duration of the parts that a publisher cuts from the stream.
func (s Stream) GetPartDuration() time.Duration { return cmp.Or(s.PartDuration, DefaultPartDuration) }

func (s Stream) validateLatency(report *errorReport, key keyPath) {
	if s.Latency != "" && s.Latency != LatencyNormal && s.Latency != LatencyLow {
		report.add(key.join("latency"), "expected %s or %s, got %q", LatencyNormal, LatencyLow, s.Latency)
	}
	if duration := s.GetPartDuration(); duration < minPartDuration || duration > maxPartDuration {
		report.add(key.join("part_duration"), "expected %s to %s, got %s", minPartDuration, maxPartDuration, duration)
	}
}
