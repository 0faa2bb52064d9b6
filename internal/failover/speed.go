package failover

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
)

// On a link that is only a little slower than requiredSpeed, a deficit takes longer than the record to reach its
// deadline. The mean speed shows such a link within one deadline.

// minProgressCount is the number of announcements of progress from which their jitter does not decide a speed.
const minProgressCount = 8

// transfer measures a link while due records are crossing it.
type transfer struct {
	isRunning bool
	// allowedDuration is the allowed transfer time of the bytes that arrived in duration.
	duration, allowedDuration time.Duration
}

// update adds step, in which bytes with an allowed transfer time of receivedTime arrived. The measurement begins after the first active step.
func (t *transfer) update(isActive bool, step, receivedTime time.Duration) {
	if isActive && t.isRunning {
		t.duration, t.allowedDuration = t.duration+step, t.allowedDuration+receivedTime
	} else {
		*t = transfer{isRunning: isActive}
	}
}

// measureSpeeds updates the transfers of the watched nodes. byteRate is that of all followed streams.
func (p *Policy) measureSpeeds(step time.Duration, byteRate int64) {
	for _, watched := range p.watched {
		isSending, isWaiting, isLeading := false, false, false
		hasBegun := watched.upperTransfer.isRunning || watched.newProgressBytes > 0
		for key, state := range p.progress {
			isLeading = isLeading || state.source == watched && p.hasOvertakenFallbacks(key, state)
			if state.source == watched && state.dueAge >= 0 {
				// On a slow link, the announcement of a record is queued behind its bytes.
				reached := watched.getStage(key, state.head)
				mayBeUnannounced := reached == stageUnknown && !hasBegun
				isSending = isSending || reached == stageHeld || mayBeUnannounced
				isWaiting = isWaiting || reached != stageHeld
			}
		}
		watched.ownTransfer.update(isSending && !isLeading, step, computeTransferTime(watched.newByteCount, byteRate))
		watched.upperTransfer.update(isWaiting && hasBegun && !isLeading, step, computeTransferTime(watched.newProgressBytes, byteRate))
	}
}

// hasOvertakenFallbacks reports whether the source of state has delivered a record that every other node with the
// rendition lacks. Its links then do not limit the speed: with many streams, some record is due at all times.
func (p *Policy) hasOvertakenFallbacks(key Key, state *progress) (hasOvertaken bool) {
	for _, watched := range p.watched {
		if announced, ok := watched.getRange(key, state.head); ok && watched != state.source {
			if getHeldEnd(announced) >= newPosition(state.head.NextMSN, state.head.PartCount) {
				return false
			}
			hasOvertaken = true
		}
	}
	return hasOvertaken
}

// checkSpeed reports whether a link from or above source is slower than requiredSpeed, and how much longer it must be
// measured, so that TCP's slow start does not decide. The cause may be the node's own link, so no link counts as slow
// while a watched node has a penalty.
func (p *Policy) checkSpeed(source *parent, deadline time.Duration) (remaining time.Duration, isSlow bool) {
	own, upper, slowStart := source.ownTransfer, source.upperTransfer, source.observation.RoundTripTime*roundTripsPerDeadline
	switch {
	case slices.ContainsFunc(p.watched, func(watched *parent) bool { return watched.isPenalized(p.clock) }):
		return 0, false
	case upper.allowedDuration+peer.ProgressInterval < upper.duration: // Announced progress is up to one interval old.
		remaining, isSlow = max(p.extendForRepair(deadline), minProgressCount*peer.ProgressInterval)+slowStart-upper.duration, true
	}
	if ownRemaining := deadline + slowStart - own.duration; own.allowedDuration < own.duration && (!isSlow || ownRemaining < remaining) {
		return ownRemaining, true
	}
	return remaining, isSlow
}
