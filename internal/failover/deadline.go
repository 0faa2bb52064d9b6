package failover

import (
	"cmp"
	"time"
)

const (
	// requiredSpeed is how many times faster than it plays a parent must deliver media. A slower link could not absorb
	// a large record, and would add most of a record's duration on each tier.
	requiredSpeed = 1.5
	// minDeadline exceeds TCP's shortest retransmission timeout, 200 ms, so that one lost packet is no failure.
	minDeadline = 250 * time.Millisecond
	// deadlinesPerRecord divides a record's duration, so that a failure on each of three tiers costs less than one record.
	deadlinesPerRecord = 4
	// roundTripsPerDeadline covers a request and TCP's slow start.
	roundTripsPerDeadline = 5
	// UDP has no slow start. Its deadline covers two retransmissions, or the silence before it changes to TCP.
	udpRoundTripsPerDeadline, udpDeadlineMargin = 2, 75 * time.Millisecond
	// schedulingDelaysPerDeadline covers the times that a record waits for a CPU on one hop. See journal/design/tree/failover-by-progress.md.
	schedulingDelaysPerDeadline = 8
	// maxSchedulingDelayRatio is how far the scheduling delays of equally busy machines differ.
	maxSchedulingDelayRatio = 4
	maxOverloadMargin       = 8 * time.Second
	// maxOwnMargin is short because the policy's clock already omits the time in which the node did not run.
	maxOwnMargin = time.Second
	// latenessHalfLife is how fast the node forgets that one of its own updates was late.
	latenessHalfLife = 2 * time.Second

	// backoffFactor multiplies a stream's deadline with each failover until the stream has caught up, because the cause
	// may be the stream or the node's own link. It also applies while the stream is loading, as it may be on the whole tier.
	backoffFactor = 4
	maxBackoff    = 1024
	// settleDuration is the shortest time for which a backoff lasts. The failed node's other children arrive at the
	// new parent at the same time, and it may have to load the stream.
	settleDuration = 2 * time.Second
)

// computeDeadline returns the deficit at which the source of state has failed to deliver its next record or part.
func (p *Policy) computeDeadline(state *progress, backoff int) time.Duration {
	duration := cmp.Or(state.head.PartTarget, state.recordDuration)
	return max(minDeadline, duration/deadlinesPerRecord, state.source.getTransportDelay())*time.Duration(backoff) + p.overloadMargin
}

// getTransportDelay returns how long the link from a healthy parent may delay a record.
func (p *parent) getTransportDelay() time.Duration {
	if p.observation.UsesUDP {
		return p.observation.RoundTripTime*udpRoundTripsPerDeadline + udpDeadlineMargin
	}
	return p.observation.RoundTripTime * roundTripsPerDeadline
}

// extendForRepair returns the deadline of a parent that is itself waiting for a record. It grows by 60% of deadline for
// each relay tier above, so that only the tier just below a failure fails over.
func (p *Policy) extendForRepair(deadline time.Duration) time.Duration {
	return deadline + deadline*time.Duration(p.options.Depth-1)*3/5
}

// extendForSwitch returns how long another node must have held a record before a waiting parent is left for it. The
// record reaches the healthy nodes of all tiers at once, and the parent needs time to switch and fetch it.
func (p *Policy) extendForSwitch(source *parent, deadline time.Duration) time.Duration {
	return deadline + (deadline/5+2*source.observation.RoundTripTime)*time.Duration(max(p.options.Depth-2, 0))
}

// computeMaxLag returns how long a parent may lack a record that another node holds, whatever its progress. That covers one
// link above it at twice the rate of the stream, but not several in a row.
func (p *Policy) computeMaxLag(deadline, recordDuration time.Duration) time.Duration {
	return max(p.extendForRepair(deadline), deadline+recordDuration*3/5)
}

// updateOverloadMargin sets what every timeout gains from a lack of CPU time. One watched node that lacks it has failed,
// and its children leave it. If another does too, or this node does, a switch gains nothing and takes more of that time.
// This node's own lateness adds at most maxOwnMargin while another watched node has CPU time.
func (p *Policy) updateOverloadMargin(observations map[string]Observation) {
	largest, second := p.lateness, time.Duration(0)
	maxMargin, lateCount, timelyCount := maxOverloadMargin, 0, 0
	for _, observation := range observations {
		delay := observation.Announcement.SchedulingDelay
		largest, second = max(largest, delay), max(second, min(largest, delay))
		if delay*schedulingDelaysPerDeadline > minDeadline {
			lateCount++
		} else if observation.Connected {
			timelyCount++
		}
	}
	if lateCount < 2 && timelyCount > 0 {
		maxMargin = maxOwnMargin
	}
	delay := max(min(largest, second*maxSchedulingDelayRatio), p.lateness)
	p.overloadMargin = min(max(delay*schedulingDelaysPerDeadline-minDeadline, 0), maxMargin)
}

// settleBackoff raises the backoff of a stream that is loading, and ends that of its failovers once it has been timely for a while.
func (p *Policy) settleBackoff(owner *stream) {
	isSettled := !owner.lag.isLate && p.clock-p.switchedAt >= settleDuration
	switch {
	case owner.lag.isLoading && isSettled && owner.lag.isAdvancing:
		owner.backoff, owner.loadedAt = backoffFactor, p.clock
	case owner.lag.isLoading:
		owner.backoff, owner.loadedAt = max(owner.backoff, backoffFactor), p.clock
	case isSettled && p.clock-owner.loadedAt >= settleDuration:
		owner.backoff = 1
	}
}
