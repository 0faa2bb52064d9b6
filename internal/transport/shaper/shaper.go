// Package shaper sizes and times the bursts of one connection. It does no I/O and reads no clock.
package shaper

import "time"

const (
	// MaxBurstBytes is the most that Linux sends as one offloaded packet. minBurstBytes is four packets.
	MaxBurstBytes = 45 * 1448
	minBurstBytes = 4 * 1448
	// A burst is what the line carries in one of these times.
	burstDuration           = 12 * time.Millisecond
	overflowedBurstDuration = 8 * time.Millisecond
	slowBurstDuration       = 6 * time.Millisecond
	lossyBurstDuration      = 3 * time.Millisecond
	// maxEnlargedBurstCount is the most bursts in a body for which one more is a noticeable cost.
	maxEnlargedBurstCount = 8
	// FramingBytes is the allowance in each write for a response header and for the framing of its records.
	FramingBytes = 512
	// assumedRate gives a burst of TCP's initial window, ten packets, which every line absorbs (RFC 6928).
	assumedRate = 1_250_000
	// A line is slow if a body takes longer than both slowTransferTime and 1/slowBufferDivisor of the
	// viewer's buffer. Both are about a third of a segment's duration.
	slowTransferTime  = time.Second / 3
	slowBufferDivisor = 4
	// slowStartBytes is how much a connection delivers before TCP has found the rate of a fast line. A
	// slow line needs half.
	slowStartBytes = 1 << 20
	// PacingResolution is that of an event loop's timer.
	PacingResolution = time.Millisecond
)

// SocketState is what TCP last reported. The rates are in bytes a second.
type SocketState struct {
	PacingRate, DeliveryRate              int64
	AcknowledgedBytes, RetransmittedBytes int64
	// UnacknowledgedBytes includes UnsentBytes.
	UnacknowledgedBytes, UnsentBytes, PacketBytes int
	// QueueingDelay is the smoothed round-trip time less the lowest.
	QueueingDelay time.Duration
	// HasInterfaceQueue means that QueueingDelay may be the wait in the queue of the edge's own interface.
	HasInterfaceQueue bool
}

func (s *SocketState) isIdle() bool { return s.UnacknowledgedBytes < minBurstBytes }

// Write tells how to continue a body.
type Write struct {
	// BurstBytes is the most that may leave back to back.
	BurstBytes int
	// NextAt, unless it is zero, means to write BodyBytes now and to continue then. Otherwise the socket
	// is to be filled, and the kernel paces the bursts.
	NextAt    time.Time
	BodyBytes int
}

// Shaper divides what a distant viewer is sent into bursts. Each burst costs an acknowledgement, and a
// timer interrupt if the kernel paces it, so they are large and the event loop paces them. A slow line has no
// time to repair losses, and gets small bursts at the kernel's exact times. See journal/design/transport/bursts.md.
type Shaper struct {
	socket  SocketState
	line    lineEstimate
	restart restartState
	// nextAt is that of the latest Write.
	nextAt time.Time
}

// RecordSocket takes a new report of TCP.
func (s *Shaper) RecordSocket(socket SocketState) {
	s.socket = socket
	s.line.addSample(&socket)
}

// RecordWrite takes a write of byteCount bytes, in bursts of at most burstBytes.
func (s *Shaper) RecordWrite(byteCount, burstBytes int) {
	s.socket.UnacknowledgedBytes += byteCount
	for ; byteCount > 0; byteCount -= burstBytes {
		s.line.addBurst(min(byteCount, burstBytes))
	}
}

// PlanWrite returns the write at now for a body of bodyBytes, whose viewer has bufferedTime of media.
// isFirst means that the body begins with it.
func (s *Shaper) PlanWrite(now time.Time, bodyBytes int, bufferedTime time.Duration, isFirst bool) Write {
	socket, previousNextAt := &s.socket, s.nextAt
	s.nextAt = time.Time{}
	rate, burstBytes := socket.PacingRate, 0
	// BBR keeps its startup gain of 2.9 while the socket is never full. Later it drains at three quarters of the line's rate.
	lineRate := min(s.line.getPeakRate()*3/4, socket.PacingRate) * 4 / 3
	isSlow := socket.AcknowledgedBytes > slowStartBytes/2 && computeSendTime(bodyBytes, lineRate*5/4) > max(slowTransferTime, bufferedTime/slowBufferDivisor)
	switch {
	case s.line.isLossy():
		return Write{BurstBytes: s.computeBurstBytes(lineRate, lossyBurstDuration)}
	case isSlow:
		return Write{BurstBytes: s.computeBurstBytes(lineRate, slowBurstDuration)}
	case s.line.hasOverflowed():
		rate = min(rate, lineRate)
		burstBytes = s.computeBurstBytes(rate, overflowedBurstDuration)
	default:
		if socket.AcknowledgedBytes > slowStartBytes {
			rate = min(rate, s.line.chooseRate(bodyBytes, socket.HasInterfaceQueue))
		} else if socket.QueueingDelay > burstDuration && !socket.HasInterfaceQueue {
			rate = min(rate, lineRate*3/2) // The slow start is filling the line's buffer.
		} else if socket.AcknowledgedBytes >= max(int64(bodyBytes), slowStartBytes/8) {
			// The viewer plays with one segment of buffer, which an overflow and a retransmission timeout would use up.
			rate = min(rate, max(lineRate*3/2, s.line.chooseRate(bodyBytes, socket.HasInterfaceQueue)))
		}
		burstBytes = s.computeBurstBytes(max(rate, s.line.getProvenRate(), assumedRate), burstDuration)
		if socket.AcknowledgedBytes >= int64(bodyBytes) {
			burstBytes = s.absorbRemainder(burstBytes, bodyBytes)
		}
	}
	if burstTime := computeSendTime(burstBytes+socket.UnsentBytes, rate); socket.UnsentBytes >= burstBytes || burstTime < PacingResolution || burstTime > slowTransferTime {
		return Write{BurstBytes: burstBytes}
	}
	byteCount := burstBytes - FramingBytes
	if remainder := bodyBytes % byteCount; isFirst && remainder > 0 && burstBytes+socket.PacketBytes > MaxBurstBytes {
		byteCount = remainder // The pause after a short burst is short, so the last one leaves sooner.
	}
	interval := computeSendTime(byteCount+FramingBytes+socket.UnsentBytes, rate)
	// A late write shortens the next interval. After a longer pause, a new body begins.
	if lateness := now.Sub(previousNextAt); lateness > 0 && lateness < interval {
		interval -= min(lateness, interval/2)
	}
	s.nextAt = now.Add(interval)
	return Write{BurstBytes: burstBytes, BodyBytes: byteCount, NextAt: s.nextAt}
}

// absorbRemainder enlarges burstBytes if that saves a body of bodyBytes a last burst of less than half that size, which
// costs as much CPU time as a whole one. It allows one more packet for the playlist that precedes a part.
func (s *Shaper) absorbRemainder(burstBytes, bodyBytes int) int {
	packetBytes := max(s.socket.PacketBytes, 1)
	burstCount := max((bodyBytes+burstBytes/2)/burstBytes, 1)
	packetCount := ((bodyBytes+packetBytes)/burstCount+FramingBytes)/packetBytes + 1
	if burstCount > maxEnlargedBurstCount || packetCount*packetBytes > MaxBurstBytes {
		return burstBytes
	}
	return max(burstBytes, packetCount*packetBytes)
}

func computeSendTime(byteCount int, rate int64) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(max(rate, 1))
}

// computeBurstBytes returns the whole packets that rate carries in duration.
func (s *Shaper) computeBurstBytes(rate int64, duration time.Duration) int {
	// TCP Small Queues allows a socket about two bursts in the interface's queue, so a shorter burst would limit
	// the rate. Until such a queue is detected, it may halve the rate.
	if duration = max(duration, s.socket.QueueingDelay/4); s.socket.HasInterfaceQueue {
		duration = max(duration, s.socket.QueueingDelay*2/3)
	}
	byteCount := int(min(max(float64(rate)*duration.Seconds(), minBurstBytes), MaxBurstBytes))
	return byteCount - byteCount%min(max(s.socket.PacketBytes, 1), byteCount)
}
