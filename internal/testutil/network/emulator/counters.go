package emulator

import (
	"fmt"
	"time"
)

const (
	lateThreshold   = 10 * time.Millisecond
	maxLateFraction = 0.001
)

// Counters are the emulator's totals. A burst is one or more packets that the kernel passed as a unit.
type Counters struct {
	// ForwardedBursts counts both directions. LateBursts of them left over 10 ms after they were due.
	ForwardedBursts int64 `json:"forwarded_bursts"`
	LateBursts      int64 `json:"late_bursts"`
	// OverrunBursts were dropped by a TUN device, because the emulator did not read them in time.
	OverrunBursts int64 `json:"overrun_bursts"`
	// DownstreamPackets entered a line. DroppedPackets of them met a full buffer or random loss.
	DownstreamPackets int64 `json:"downstream_packets"`
	DroppedPackets    int64 `json:"dropped_packets"`
}

// Sub returns the increase of c since earlier.
func (c Counters) Sub(earlier Counters) Counters {
	return Counters{
		c.ForwardedBursts - earlier.ForwardedBursts, c.LateBursts - earlier.LateBursts, c.OverrunBursts - earlier.OverrunBursts,
		c.DownstreamPackets - earlier.DownstreamPackets, c.DroppedPackets - earlier.DroppedPackets,
	}
}

// CheckTiming returns an error if the emulator, and not the lines, limited the traffic.
func (c Counters) CheckTiming() error {
	if float64(c.LateBursts+c.OverrunBursts) > maxLateFraction*float64(c.ForwardedBursts) {
		return fmt.Errorf("the emulator was the limit: of %d bursts, %d were over %v late and %d overran its queues; expected at most %g%%",
			c.ForwardedBursts, c.LateBursts, lateThreshold, c.OverrunBursts, 100*maxLateFraction)
	}
	return nil
}
