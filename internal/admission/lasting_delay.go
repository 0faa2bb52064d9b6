package admission

import "time"

const (
	// A delay is constant after lastingTickCount ticks, which include two bursts.
	lastingTickCount = 12
	// A link with a constant queue is never idle, so its rate stays above idleRateShare of its highest.
	idleRateShare = 0.6
)

// lastingDelay recognizes a delay that all connections have, but that is no queue of the node's link: one in the
// viewers' own networks, or in their acknowledgements. A constant delay alone does not
// show that, because the send rate also holds the queue of a busy link constant.
type lastingDelay struct {
	// Every measurement in the last tickCount ticks was near firstDelay, and at least minDelay.
	firstDelay, minDelay time.Duration
	tickCount            int
	isConstant           bool
	// meanRate is a moving average of the delivered rates in those ticks, and lowestRate and peakRate are its extremes.
	meanRate, lowestRate, peakRate float64
}

// addDelay takes a measurement of the shared delay, which is 0 without one.
func (l *lastingDelay) addDelay(delay time.Duration) {
	if delay == 0 || l.minDelay == 0 || (delay-l.firstDelay).Abs() > l.firstDelay/8+minSharedDelay {
		*l = lastingDelay{firstDelay: delay, minDelay: delay}
	}
	l.minDelay, l.isConstant = min(l.minDelay, delay), l.tickCount >= lastingTickCount
}

func (l *lastingDelay) addRate(rate float64) {
	if l.tickCount++; l.tickCount == 1 {
		l.meanRate, l.lowestRate = rate, rate
	}
	l.meanRate = (l.meanRate + rate) / 2
	l.lowestRate, l.peakRate = min(l.lowestRate, l.meanRate), max(l.peakRate, l.meanRate)
}

func (l *lastingDelay) hasBeenIdle() bool { return l.lowestRate < idleRateShare*l.peakRate }
