// Package packetline models one direction of a long link. It does no I/O, so that tests on virtual time and emulators share it.
package packetline

import (
	"math/rand/v2"
	"time"
)

// Profile describes a line.
type Profile struct {
	Delay         time.Duration
	BitsPerSecond float64
	// QueueLimit is the length of the drop-tail buffer.
	QueueLimit      time.Duration
	LossProbability float64
	// MeanBurstLength is the mean number of consecutive lost packets. At 1 or less, losses are independent.
	MeanBurstLength float64
	// ReorderProbability is the share of packets that take ReorderDelay longer.
	ReorderProbability float64
	ReorderDelay       time.Duration
}

// Line is not safe for concurrent use. Its Profile may change at any time.
type Line struct {
	Profile
	// The bytes offered to the line, and the packets that it lost at random and at its buffer.
	ByteCount, LostCount, OverflowCount int

	random    *rand.Rand
	emptyAt   time.Duration
	isInBurst bool
}

// New returns a line whose losses depend only on seed.
func New(profile Profile, seed uint64) *Line {
	return &Line{Profile: profile, random: rand.New(rand.NewPCG(seed, 0))}
}

// Transmit returns the arrival time of a packet of byteCount bytes that is sent at now, or false if it is lost.
func (l *Line) Transmit(byteCount int, now time.Duration) (arrivesAt time.Duration, isDelivered bool) {
	l.ByteCount += byteCount
	if l.emptyAt-now > l.QueueLimit {
		l.OverflowCount++
		return 0, false
	}
	l.emptyAt = max(l.emptyAt, now) + time.Duration(float64(byteCount)*8/l.BitsPerSecond*float64(time.Second))
	if l.drawLoss() {
		l.LostCount++
		return 0, false
	}
	if l.random.Float64() < l.ReorderProbability {
		return l.emptyAt + l.Delay + l.ReorderDelay, true
	}
	return l.emptyAt + l.Delay, true
}

// drawLoss advances a Gilbert model.
func (l *Line) drawLoss() bool {
	probability := l.LossProbability
	if l.MeanBurstLength > 1 && l.isInBurst {
		probability = 1 - 1/l.MeanBurstLength
	} else if l.MeanBurstLength > 1 {
		probability = l.LossProbability / (1 - l.LossProbability) / l.MeanBurstLength
	}
	l.isInBurst = l.random.Float64() < probability
	return l.isInBurst
}
