package failover

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
)

const (
	// isolationTimeout is how long a node serves playlists after its last contact with any parent. A viewer of 1 s
	// segments may have only 2 s of buffer then, and needs the remainder to change edges.
	isolationTimeout = 1750 * time.Millisecond
	// reconnectTimeout replaces isolationTimeout while a connection attempt is running. A host without the process
	// refuses at once, but one that has just restarted it has a queue of handshakes.
	reconnectTimeout = 2500 * time.Millisecond
	// catchUpTimeout is how long a new parent may take to end a lag. Until then a move would cost a viewer more than the wait.
	catchUpTimeout = 500 * time.Millisecond
)

// computeLaggingDelay returns the delay from which viewers should use another node, if they play holdBack behind the live edge
// and fetch units of unitDuration. They stall at a delay of holdBack less one unit, so they have half a unit to move.
// Their buffers do not grow by the overload margin.
func computeLaggingDelay(holdBack, unitDuration time.Duration) time.Duration {
	return holdBack - unitDuration*3/2
}

// stream holds what the policy decides for each followed stream by itself, so that a stream which
// cannot be fetched changes neither the deadlines nor the playlists of the others.
type stream struct {
	lag streamLag // of the present Update

	backoff    int           // the factor of its deadlines
	loadedAt   time.Duration // when it was last loading
	isIsolated bool
	// hasSlowLink is true if a body arrived too slowly during the present isolation.
	hasSlowLink bool
	// failedOverAt is the time of the first failover since the stream was last on time, or 0.
	failedOverAt time.Duration
}

// streamLag is the worst state among one stream's renditions.
type streamLag struct {
	renditionCount int
	// recordDuration is the longest of the renditions that have not ended, or 0 if all have.
	recordDuration time.Duration
	// byteRate is the sum over the renditions that advance or have a due record.
	byteRate  int64
	isLoading bool
	// isOverdue is true if a record has missed its deadline.
	isOverdue bool
	// isLate is true if a record has been due for longer than it plays.
	isLate bool
	// severity compares the delay of the next record or part with computeLaggingDelay.
	severity Lag
	// isDelayed is true if that delay exceeds one part.
	isDelayed bool
	// isBehind is true if a parent has held that record or part for 2.5 record durations.
	isBehind bool
	// isCatchingUp is true if more than one record of a rendition is available, or if one is late and the parent is not ready.
	isCatchingUp      bool
	isReceivingSlowly bool
	// isStalled is true if a rendition has not advanced in time, and isAdvancing if one has.
	isStalled, isAdvancing bool
}

// addLag adds one rendition to the lag of its stream.
func (p *Policy) addLag(state *progress) {
	lag, head := &state.stream.lag, state.head
	duration := max(head.TargetDuration, state.recordDuration, time.Second)
	isHeld, isRecent := head.NextMSN > 0, p.clock-state.advancedAt <= duration*3/2+p.overloadMargin
	lag.renditionCount++
	if !head.Ended {
		lag.recordDuration = max(lag.recordDuration, duration)
	}
	if state.dueAge >= 0 || isRecent && !head.Ended {
		lag.byteRate += state.byteRate
	}
	lag.isLoading = lag.isLoading || head.IsLoading
	lag.isLate = lag.isLate || state.dueAge > duration
	var delay time.Duration
	if isHeld && state.availableAge >= 0 {
		delay = state.getDelay(p.clock)
		lag.isBehind = lag.isBehind || delay > duration*5/2+p.overloadMargin
	}
	if announcementAge := p.clock - p.announcedAt; announcementAge > peer.HeartbeatInterval*3/2 && !head.Ended {
		delay = max(delay, announcementAge) // A heartbeat is overdue, so an announcement may be as late.
	}
	lag.isDelayed = lag.isDelayed || delay > head.PartTarget
	if delay > computeLaggingDelay(3*duration, duration) {
		lag.severity = LagForAll
	} else if head.PartHoldBack > 0 && delay > computeLaggingDelay(head.PartHoldBack, head.PartTarget) {
		lag.severity = max(lag.severity, LagForParts)
	}
	lacksSeveralSegments := isHeld && state.announcedEnd > head.NextMSN+1
	hasUnreadyParent := p.current != nil && !p.current.isReady
	awaitsUnreadyParent := hasUnreadyParent && state.highestEnd > head.NextMSN && !isRecent
	lag.isCatchingUp = lag.isCatchingUp || lacksSeveralSegments || awaitsUnreadyParent
	lag.isReceivingSlowly = lag.isReceivingSlowly || head.IsReceiving && p.clock-state.requestedAt > duration
	lag.isStalled = lag.isStalled || !head.Ended && !isRecent
	lag.isAdvancing = lag.isAdvancing || isHeld && !head.Ended && isRecent
}

// isTimely reports whether the stream shows that the parent and the link to it work.
func (s *stream) isTimely() bool { return s.lag.isAdvancing && !s.isIsolated }

// updateIsolation sets the fields of decision that describe isolation and lag. It reads decision.Healthy.
func (p *Policy) updateIsolation(decision *Decision, localFault cache.Fault) {
	hasHealthyParent := len(decision.Healthy) > 0
	timeout := isolationTimeout
	if slices.ContainsFunc(p.watched, func(watched *parent) bool { return watched.observation.Reconnecting }) {
		timeout = reconnectTimeout
	}
	p.isDisconnected = !hasHealthyParent && (p.isDisconnected || p.clock-p.contactAt > timeout+p.overloadMargin)
	decision.AllParentsSilent = !hasHealthyParent && p.clock-p.contactAt >= SilenceTimeout+p.overloadMargin
	p.updateOriginContact(decision)
	decision.Disconnected = p.isDisconnected || decision.Fault.IsCutOff && localFault.IsCutOff
	for name, state := range p.streams {
		// Isolation ends only when the stream has caught up with a healthy parent.
		remainsIsolated := state.isIsolated && (!hasHealthyParent || state.lag.isCatchingUp)
		isLive := state.lag.recordDuration > 0
		isStale := hasHealthyParent && isLive && !p.hasRecentAnnouncement(state)
		p.awaitFailover(state, decision)
		state.isIsolated = decision.Disconnected || state.lag.isBehind || isStale || remainsIsolated
		state.hasSlowLink = state.isIsolated && (state.hasSlowLink || state.lag.isReceivingSlowly)
		if state.isIsolated {
			decision.IsolatedStreams = addEntry(decision.IsolatedStreams, name, true)
		} else if state.lag.severity != LagNone && !state.lag.isLoading { // A new stream may be loading on every edge.
			decision.LaggingStreams = addEntry(decision.LaggingStreams, name, state.lag.severity)
		}
	}
	decision.HasTimelyStream = p.hasTimelyStream()
	hasSlowLink := p.checkSlowLink(decision, localFault)
	// Without a timely stream, only the other edges can show that the link works. A failed link may keep them from answering.
	isCommon := localFault.IsCommon && localFault.OversizedStream == decision.Fault.OversizedStream
	decision.Isolated = decision.Disconnected || hasSlowLink || len(decision.IsolatedStreams) > 0 && !decision.HasTimelyStream && !isCommon
}

// awaitFailover withholds LagForParts until another parent has had catchUpTimeout to end it. A parent's short pause would
// otherwise move the viewers of all its edges at once.
func (p *Policy) awaitFailover(state *stream, decision *Decision) {
	if !state.lag.isDelayed && p.clock-state.failedOverAt >= catchUpTimeout {
		state.failedOverAt = 0
	}
	if state.failedOverAt == 0 && decision.Switch != nil && decision.Switch.Reason.IsFailure() {
		state.failedOverAt = p.clock
	}
	if state.lag.severity == LagForParts && (state.failedOverAt == 0 || p.clock-state.failedOverAt < catchUpTimeout+p.overloadMargin) {
		state.lag.severity = LagNone
	}
}

// addEntry sets name to value in entries, which may be nil, and returns the map.
func addEntry[Value any](entries map[string]Value, name string, value Value) map[string]Value {
	if entries == nil {
		entries = map[string]Value{}
	}
	entries[name] = value
	return entries
}

// hasRecentAnnouncement reports whether a healthy watch is recent enough to show the lag of state. On a slow link, announcements
// are queued behind media, so a node can hold everything that they list and still be behind. The maximum age is two of the
// three records in a player's buffer, and one to end an isolation.
func (p *Policy) hasRecentAnnouncement(state *stream) bool {
	maxAge := 2 * state.lag.recordDuration
	if state.isIsolated {
		maxAge = state.lag.recordDuration
	}
	return p.clock-p.announcedAt <= maxAge+p.overloadMargin
}

// updateAnnouncementTimes sets announcedAt and availableAt.
func (p *Policy) updateAnnouncementTimes() {
	var ages []time.Duration
	for _, watched := range p.watched {
		if watched.isHealthy {
			ages = append(ages, watched.observation.AnnouncementAge)
		}
	}
	announcedAt := p.clock
	// After a pause of this node, old messages do not indicate a slow link.
	if len(ages) > 0 && p.clock >= p.resumeUntil {
		announcedAt = max(p.announcedAt, p.clock-slices.Min(ages))
	}
	// A gap above HeartbeatInterval means that messages are still queued, and the first of them may list the record.
	p.announcedAt, p.availableAt = announcedAt, min(announcedAt, p.announcedAt+peer.HeartbeatInterval)
}

func (p *Policy) hasTimelyStream() bool {
	for _, state := range p.streams {
		if state.isTimely() {
			return true
		}
	}
	return false
}

func (p *Policy) hasStalledStream() bool {
	for _, state := range p.streams {
		if state.lag.isStalled {
			return true
		}
	}
	return false
}
