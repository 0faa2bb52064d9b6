// Package shaper sizes and times the bursts of one connection. It does no I/O and reads no clock.
package shaper

import "time"

const (
	// MaxBurstBytes is the most that Linux sends as one offloaded packet. minBurstBytes is four packets.
	MaxBurstBytes = 45 * 1448
	minBurstBytes = 4 * 1448
	// A burst is what the line carries in burstDuration, or in slowLineBurstDuration on a slow line.
	burstDuration         = 12 * time.Millisecond
	slowLineBurstDuration = 3 * time.Millisecond
	// A line is slow if a body takes longer than both slowTransferTime and 1/slowBufferDivisor of the
	// viewer's buffer. Both are about a third of a segment's duration.
	slowTransferTime  = time.Second / 3
	slowBufferDivisor = 8
	// slowStartBytes is how much a connection delivers before TCP has found the rate of a fast line. A
	// slow line needs half.
	slowStartBytes = 1 << 20
	// A line is also slow while its retransmissions exceed 1/toleratedLossDivisor of its bytes by lossyBytes.
	toleratedLossDivisor = 10
	lossyBytes           = 128 << 10
	maxExcessLossBytes   = 4 * lossyBytes
	// TCP's rate has collapsed below 1/collapseDivisor of what it has delivered. BBR itself drains at a third.
	collapseDivisor    = 6
	minRestartInterval = 2 * time.Second
	// PacingResolution is that of an event loop's timer.
	PacingResolution = time.Millisecond
)

// SocketState is what TCP reports before a write. The rates are in bytes a second.
type SocketState struct {
	PacingRate, DeliveryRate, PeakDeliveryRate int64
	AcknowledgedBytes, RetransmittedBytes      int64
	UnsentBytes, PacketBytes                   int
	// InterfaceDelay is an upper bound of the wait in the queue of the edge's own interface, or 0 without such a queue.
	InterfaceDelay time.Duration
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
// timer interrupt if the kernel paces it, so they are large and the event loop paces them. A slow line has no
// time to repair losses, and gets small bursts at the kernel's exact times. See journal/bursts.md.
type Shaper struct {
	nextAt time.Time
	// excessLossBytes follows the changes of lossBalance, between 0 and maxExcessLossBytes.
	lossBalance, excessLossBytes int64
	// peakRate is the highest delivery rate since restartedAt.
	peakRate    int64
	restartedAt time.Time
}

// PlanRestart reports whether to restart the congestion control at now, because its rate has collapsed, or never grew, and is
// too low for a body of bodyBytes. BBR would need several segments to recover, and a restart needs a few round trips.
func (s *Shaper) PlanRestart(now time.Time, socket SocketState, bodyBytes int) bool {
	s.peakRate = max(s.peakRate, socket.DeliveryRate)
	isSlow := float64(socket.PacingRate)*slowTransferTime.Seconds() < float64(bodyBytes)
	hasCollapsed := isSlow && socket.PacingRate < s.peakRate/collapseDivisor
	// A queue that grows during BBR's startup, whose gain exceeds 2, ends it below the line's rate.
	endedStartupEarly := s.restartedAt.IsZero() && socket.InterfaceDelay > 0 && socket.PacingRate < 2*s.peakRate &&
		socket.PacingRate < int64(bodyBytes)
	if !hasCollapsed && !endedStartupEarly || now.Sub(s.restartedAt) < minRestartInterval {
		return false
	}
	s.peakRate, s.restartedAt = 0, now
	return true
}

// PlanWrite returns the write at now for a body of bodyBytes, whose viewer has bufferedTime of media.
func (s *Shaper) PlanWrite(now time.Time, socket SocketState, bodyBytes int, bufferedTime time.Duration) Write {
	rate := socket.PacingRate
	if socket.AcknowledgedBytes > slowStartBytes {
		// BBR keeps its startup gain of 2.9 while the socket is never full. A quarter more finds a faster line.
		rate = min(rate, socket.PeakDeliveryRate*5/4)
	}
	computeSendTime := func(byteCount int) time.Duration {
		return time.Duration(byteCount) * time.Second / time.Duration(max(rate, 1))
	}
	computeBurstBytes := func(duration time.Duration) int {
		// TCP Small Queues allows a socket about two bursts in the interface's queue, so a shorter burst would limit the rate.
		duration = max(duration, socket.InterfaceDelay)
		byteCount := int(min(max(float64(rate)*duration.Seconds(), minBurstBytes), MaxBurstBytes))
		return byteCount - byteCount%min(max(socket.PacketBytes, 1), byteCount)
	}
	isSlow := socket.AcknowledgedBytes > slowStartBytes/2 && computeSendTime(bodyBytes) > max(slowTransferTime, bufferedTime/slowBufferDivisor)
	if s.recordLosses(socket); isSlow || s.excessLossBytes > lossyBytes {
		return Write{BurstBytes: computeBurstBytes(slowLineBurstDuration)}
	}
	burstBytes := computeBurstBytes(burstDuration)
	interval := computeSendTime(burstBytes + socket.UnsentBytes)
	if socket.UnsentBytes >= burstBytes || interval < PacingResolution || interval > slowTransferTime {
		return Write{BurstBytes: burstBytes}
	}
	// A late write shortens the next interval. After a longer pause, a new body begins.
	if lateness := now.Sub(s.nextAt); lateness > 0 && lateness < interval {
		interval -= min(lateness, interval/2)
	}
	s.nextAt = now.Add(interval)
	return Write{BurstBytes: burstBytes, NextAt: s.nextAt}
}

func (s *Shaper) recordLosses(socket SocketState) {
	balance := socket.RetransmittedBytes - socket.AcknowledgedBytes/toleratedLossDivisor
	s.excessLossBytes = min(max(s.excessLossBytes+balance-s.lossBalance, 0), maxExcessLossBytes)
	s.lossBalance = balance
}
