package failover

import (
	"slices"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
)

// MaxCutOffDelay is the longest that a node takes to learn that its parent has been cut off.
const MaxCutOffDelay = reconnectTimeout + peer.HeartbeatInterval

// cutOffTimeout is the most by which two nodes differ in noticing the loss of every origin.
const cutOffTimeout = reconnectTimeout - isolationTimeout + peer.HeartbeatInterval*3/2

// updateOriginContact sets LacksOrigin, IsOriginUnconfirmed, NewSegmentAge and Fault.IsCutOff of decision.
func (p *Policy) updateOriginContact(decision *Decision) {
	decision.LacksOrigin = !slices.ContainsFunc(p.watched, func(watched *parent) bool {
		announcement := watched.observation.Announcement
		return watched.isHealthy && announcement.Ready && !announcement.LacksOrigin
	})
	decision.IsOriginUnconfirmed = !slices.ContainsFunc(p.watched, func(watched *parent) bool {
		announcement := watched.observation.Announcement
		return watched.isHealthy && announcement.Ready && announcement.ConfirmsOrigin
	})
	decision.NewSegmentAge = p.clock - p.newSegmentAt
	if decision.LacksOrigin {
		p.lackedOriginAt = p.clock
	} else {
		p.originContactAt = p.clock
	}
	// A parent that is not ready may be only late.
	decision.Fault.IsCutOff = !p.isDisconnected && p.clock-p.originContactAt >= cutOffTimeout+p.overloadMargin && !p.hasTimelyStream()
}

// checkSlowLink reports whether a stream is isolated because the node's link has failed. If the streams exceed what the link
// is known to carry, the largest may be too large for every node, so it becomes decision.Fault until that is localFault.
func (p *Policy) checkSlowLink(decision *Decision, localFault cache.Fault) bool {
	var byteRate int64
	slowStream, isCurrent := "", true
	for name, state := range p.streams {
		byteRate += state.lag.byteRate
		isCurrent = isCurrent && !state.lag.isLoading && !state.lag.isLate && !state.isIsolated
		if state.hasSlowLink && (slowStream == "" || state.lag.byteRate > p.streams[slowStream].lag.byteRate) {
			slowStream = name
		}
	}
	if isCurrent {
		p.carriedByteRate = max(p.carriedByteRate, p.sumDeliveredRates())
	}
	if slowStream == "" || float64(byteRate) <= requiredSpeed*float64(p.carriedByteRate) {
		return slowStream != ""
	}
	decision.Fault.OversizedStream = slowStream
	return decision.Fault == localFault
}

// sumDeliveredRates returns the rate of the renditions that have no due record, in the streams that advance.
func (p *Policy) sumDeliveredRates() (byteRate int64) {
	for _, state := range p.progress {
		if state.dueAge < 0 && !state.head.Ended && state.stream.lag.isAdvancing {
			byteRate += state.byteRate
		}
	}
	return byteRate
}
