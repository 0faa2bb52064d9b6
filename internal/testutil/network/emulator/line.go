// Package emulator forwards IPv4 packets between TUN devices and gives every viewer address its own
// line: a round-trip time, a downstream rate, a drop-tail buffer and random loss.
package emulator

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// LineCount is the number of lines. The low 16 bits of a viewer's address are its line's index.
	LineCount = 1 << 16
	// MedianLineIndex is the line that has the profile's median values.
	MedianLineIndex = LineCount - 2

	medianQueueLimit  = 50 * time.Millisecond
	minimumQueueLimit = 10 * time.Millisecond
	// The standard deviations of the logarithms.
	roundTripSigma, rateSigma, queueLimitSigma = 0.5, 0.8, 0.8
	maxRoundTripFactor                         = 3
)

// Profile describes the log-normal distributions from which lines are drawn.
type Profile struct {
	MedianRoundTrip                           time.Duration
	MedianBitsPerSecond, MinimumBitsPerSecond float64
	// LossProbability applies to each downstream packet.
	LossProbability float64
	Seed            uint64
	// IsUniform gives every line the median values.
	IsUniform bool
	// AcknowledgesPairs gives the edge an acknowledgement for every second packet, instead of one for each offloaded burst.
	AcknowledgesPairs bool
	// Uplink, unless its rate is 0, precedes all lines, as a provider's traffic shaper does. The edges' machines cannot see its queue.
	Uplink Line
}

// Line is the access link of one viewer. Only the downstream direction has a rate, a buffer and loss.
type Line struct {
	RoundTrip       time.Duration
	BitsPerSecond   float64
	QueueLimit      time.Duration
	LossProbability float64
}

// DrawLine returns line number index, which depends only on p and index.
func (p Profile) DrawLine(index int) Line {
	random := rand.New(rand.NewPCG(p.Seed, uint64(index)))
	drawFactor := func(sigma float64) float64 {
		if p.IsUniform || index == MedianLineIndex {
			return 1
		}
		return math.Exp(sigma * random.NormFloat64())
	}
	return Line{
		RoundTrip:       time.Duration(float64(p.MedianRoundTrip) * min(drawFactor(roundTripSigma), maxRoundTripFactor)),
		BitsPerSecond:   max(p.MedianBitsPerSecond*drawFactor(rateSigma), p.MinimumBitsPerSecond),
		QueueLimit:      max(time.Duration(float64(medianQueueLimit)*drawFactor(queueLimitSigma)), minimumQueueLimit),
		LossProbability: p.LossProbability,
	}
}

// lineQueue is the buffer of a Line. The workers of all of a viewer's connections share it.
type lineQueue struct {
	Line
	// emptyTime is the time at which the last queued byte leaves.
	emptyTime atomic.Int64
	// lastAcknowledgement holds the source port above the acknowledgement number of the viewer's last TCP packet.
	lastAcknowledgement atomic.Uint64
	// upstreamDue is the time at which the viewer's last packet reaches the edge.
	upstreamDue atomic.Int64
}

// enqueuePacket returns the time at which byteCount bytes have left the buffer, or false if it is full.
func (q *lineQueue) enqueuePacket(now time.Duration, byteCount int) (time.Duration, bool) {
	for {
		previous := q.emptyTime.Load()
		start := max(now, time.Duration(previous))
		if start-now > q.QueueLimit {
			return 0, false
		}
		end := start + time.Duration(float64(byteCount)*8*float64(time.Second)/q.BitsPerSecond)
		if q.emptyTime.CompareAndSwap(previous, int64(end)) {
			return end, true
		}
	}
}
