package shaper

import "time"

const (
	// Retransmissions above 1/toleratedLossDivisor of the bytes are no random loss. An excess of overflowBytes
	// shows a small buffer, and one of lossyBytes that the line's own rate overflows it.
	toleratedLossDivisor = 32
	overflowBytes        = 128 << 10
	lossyBytes           = 4 * overflowBytes
	maxExcessLossBytes   = 5 * overflowBytes
	// smoothingDivisor is that of TCP's smoothed round-trip time (RFC 6298).
	smoothingDivisor = 8
	// minQueueingDelay is the least that can be told from noise.
	minQueueingDelay = time.Millisecond
)

// lineEstimate is what a connection has shown of the viewer's line. The rates are in bytes a second.
type lineEstimate struct {
	// peakRates holds the highest delivery rates since BBR's latest restart, and between the two before.
	peakRates [2]int64
	// burstRate is meanBurstBytes divided by the delay that those bursts added to the round trip.
	burstRate      int64
	meanBurstBytes int
	// roundBurstBytes was meanBurstBytes when roundEndOffset bytes had been written.
	roundBurstBytes int
	roundEndOffset  int64
	// excessLossBytes follows the changes of lossBalance, between 0 and maxExcessLossBytes.
	lossBalance, excessLossBytes int64
}

func (l *lineEstimate) addBurst(byteCount int) {
	l.meanBurstBytes += (byteCount - l.meanBurstBytes) / smoothingDivisor
}

func (l *lineEstimate) addSample(socket *SocketState) {
	l.peakRates[0] = max(l.peakRates[0], socket.DeliveryRate)
	if socket.isIdle() {
		l.roundBurstBytes = l.meanBurstBytes
	}
	if socket.isIdle() || socket.AcknowledgedBytes >= l.roundEndOffset { // QueueingDelay then covers the same bursts.
		l.burstRate = int64(time.Duration(l.roundBurstBytes) * time.Second / max(socket.QueueingDelay, minQueueingDelay))
		l.roundBurstBytes, l.roundEndOffset = l.meanBurstBytes, socket.AcknowledgedBytes+int64(socket.UnacknowledgedBytes)
	}
	balance := socket.RetransmittedBytes - socket.AcknowledgedBytes/toleratedLossDivisor
	l.excessLossBytes = min(max(l.excessLossBytes+balance-l.lossBalance, 0), maxExcessLossBytes)
	l.lossBalance = balance
}

func (l *lineEstimate) getPeakRate() int64 { return max(l.peakRates[0], l.peakRates[1]) }

// getProvenRate returns a lower bound of the line's rate that holds for small bodies too, whose delivery rate is
// at most one body per round trip. A viewer that acknowledges every packet reports half of a burst's delay.
func (l *lineEstimate) getProvenRate() int64 { return l.burstRate / 2 }

// chooseRate returns the rate for a body of bodyBytes. To find a faster line it exceeds the peak rate, by up
// to a quarter, as long as that adds little to the line's queue.
func (l *lineEstimate) chooseRate(bodyBytes int, hasInterfaceQueue bool) int64 {
	peakRate := l.getPeakRate()
	rate := peakRate * 5 / 4
	if !hasInterfaceQueue {
		gain := 1 + float64(peakRate)*burstDuration.Seconds()/float64(max(bodyBytes, 1))
		rate = min(rate, max(l.burstRate, int64(min(gain, 2)*float64(peakRate))))
	}
	return max(rate, l.getProvenRate())
}

func (l *lineEstimate) hasOverflowed() bool { return l.excessLossBytes > overflowBytes }

func (l *lineEstimate) isLossy() bool { return l.excessLossBytes > lossyBytes }
