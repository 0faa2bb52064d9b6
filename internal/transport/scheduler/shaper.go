package scheduler

import (
	"os"
	"strconv"
	"time"
)

func readSwitch(name string, fallback int64) int64 {
	if value, err := strconv.ParseInt(os.Getenv(name), 10, 64); err == nil {
		return value
	}
	return fallback
}

const (
	// MaxBurstBytes is the most that Linux sends as one offloaded packet. minBurstBytes is four packets.
	MaxBurstBytes = 45 * 1448
	minBurstBytes = 4 * 1448
)

var (
	// A burst is what the line carries in burstDuration, or in lossyBurstDuration while it is lossy.
	burstDuration      = time.Duration(readSwitch("DH", 8)) * time.Millisecond
	lossyBurstDuration = time.Duration(readSwitch("DL", 3)) * time.Millisecond
	// A line is lossy while its retransmissions exceed one in toleratedLossDivisor by lossyBytes.
	toleratedLossDivisor = readSwitch("DRAIN", 32)
	lossyBytes           = readSwitch("THR", 9999) << 10
	slowTime             = time.Duration(readSwitch("SLOW", 333)) * time.Millisecond
	slowStartBytes       = readSwitch("SS", 1024) << 10
	slowKnownBytes       = readSwitch("SK", 128) << 10
	pacingMode           = readSwitch("PACE", 1)
)

// SocketState is what TCP reports before a write. The rates are in bytes a second.
type SocketState struct {
	PacingRate, PeakDeliveryRate int64
	UnsentBytes, PacketBytes     int
}

// Write tells how to continue a body.
type Write struct {
	// BurstBytes is the most that may leave back to back.
	BurstBytes int
	// NextAt, unless it is zero, means to write one burst now and to continue then. Otherwise the socket
	// is to be filled, and the kernel paces the bursts.
	NextAt time.Time
}

// Shaper divides what a distant viewer is sent into bursts. Each burst costs an acknowledgement, and a
// timer interrupt if the kernel paces it, so they are large and the event loop paces them. A line that
// cannot buffer those gets small bursts at the kernel's exact times. See journal/bursts.md.
type Shaper struct {
	acknowledgedBytes, excessLossBytes int64
	nextAt                             time.Time
}

// RecordProgress takes the increases of TCP's counters.
func (s *Shaper) RecordProgress(acknowledgedBytes, retransmittedBytes int64) {
	s.acknowledgedBytes += acknowledgedBytes
	s.excessLossBytes = min(max(s.excessLossBytes+retransmittedBytes-acknowledgedBytes/toleratedLossDivisor, 0), 2*lossyBytes)
}

// PlanWrite returns the write that is made at now.
func (s *Shaper) PlanWrite(now time.Time, socket SocketState, bodyBytes int, dueIn time.Duration) Write {
	rate := max(socket.PacingRate, 1)
	if s.acknowledgedBytes > slowStartBytes {
		// BBR keeps its startup gain of 2.9 while the socket is never full. A quarter finds a faster line.
		rate = min(rate, socket.PeakDeliveryRate*5/4+1)
	}
	isLossy, duration := s.excessLossBytes > lossyBytes || s.acknowledgedBytes > slowKnownBytes && time.Duration(bodyBytes)*time.Second/time.Duration(rate) > max(slowTime, dueIn/8), burstDuration
	if isLossy {
		duration = lossyBurstDuration
	}
	write := Write{BurstBytes: int(min(max(float64(rate)*duration.Seconds(), minBurstBytes), MaxBurstBytes))}
	write.BurstBytes -= write.BurstBytes % min(max(socket.PacketBytes, 1), write.BurstBytes)
	interval := time.Duration(write.BurstBytes+socket.UnsentBytes) * time.Second / time.Duration(rate)
	// The loop's timer has a resolution of a millisecond.
	if pacingMode > 0 && (!isLossy || pacingMode == 2) && socket.UnsentBytes < write.BurstBytes && interval >= time.Millisecond {
		lateness := min(now.Sub(s.nextAt), interval)
		if lateness == interval { // A new body begins.
			lateness = 0
		}
		s.nextAt = now.Add(interval - min(lateness, interval/2))
		write.NextAt = s.nextAt
	}
	return write
}
