package datagram

import "time"

const (
	// silenceMargin is added to the round trip for the wait for an acknowledgement. The sum stays below a node's failover
	// deadlines, so that blocked UDP is no failover. A needless change to TCP costs a copy of the bytes in flight.
	silenceMargin = 100 * time.Millisecond
	// UDP has stalled if packets are acknowledged but no byte arrives, as when only large packets are dropped.
	stallMargin, roundTripsPerStall = 500 * time.Millisecond, 4
	// After saturationTimeout with a backlog, the link is the limit. Repair symbols then only waste it, and TCP shares it
	// with other flows as they expect. This is a circuit breaker as in RFC 8084.
	saturationTimeout = 3 * time.Second
	// After a stall or saturation, UDP rests for a time that doubles with each repetition.
	minRestDuration, maxRestDuration = 5 * time.Second, 80 * time.Second

	minProbeInterval, maxProbeInterval = 25 * time.Millisecond, 2 * time.Second
)

// pathState decides whether UDP is usable. While it is not, the stream travels on TCP and full-size probes test UDP.
type pathState struct {
	isUsable  bool
	changedAt time.Duration

	roundTripTime, roundTripDeviation time.Duration
	// heardAt, progressAt and drainedAt are the last times at which the sender had an acknowledgement, had one for further
	// bytes, and had no backlog. A sender that waits for nothing has all three.
	heardAt, progressAt, drainedAt time.Duration

	// firstProbeAt is the earliest time of a probe since isUsable was last true.
	firstProbeAt, probeAt, probeInterval time.Duration
	restDuration                         time.Duration
}

func (p *pathState) observeRoundTrip(sample time.Duration) {
	p.roundTripDeviation += ((sample - p.roundTripTime).Abs() - p.roundTripDeviation) / 4
	p.roundTripTime += (sample - p.roundTripTime) / 8
}

func (p *pathState) getSilenceDeadline() time.Duration {
	return p.heardAt + p.roundTripTime + min(4*p.roundTripDeviation, p.roundTripTime) + silenceMargin
}

// getOverloadDeadline returns the time at which UDP has stalled or saturated.
func (p *pathState) getOverloadDeadline() time.Duration {
	return min(p.progressAt+roundTripsPerStall*p.roundTripTime+stallMargin, p.drainedAt+saturationTimeout)
}

func (p *pathState) markUsable(now time.Duration) {
	p.isUsable, p.changedAt, p.heardAt, p.progressAt, p.drainedAt = true, now, now, now, now
}

// markUnusable starts probing, after a rest if isOverloaded.
func (p *pathState) markUnusable(isOverloaded bool, now time.Duration) {
	p.probeAt = now
	if isOverloaded {
		if now-p.changedAt > maxRestDuration {
			p.restDuration = 0
		}
		p.restDuration = min(max(2*p.restDuration, minRestDuration), maxRestDuration)
		p.probeAt += p.restDuration
	}
	p.isUsable, p.changedAt, p.firstProbeAt, p.probeInterval = false, now, p.probeAt, 0
}

func (p *pathState) recordProbe(now time.Duration) {
	p.probeInterval = min(max(2*p.probeInterval, minProbeInterval), maxProbeInterval)
	p.probeAt = now + p.probeInterval
}
