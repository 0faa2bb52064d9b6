package failover

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
)

// progress tracks the next record or part of one followed rendition. It is due once a watched node has heard of it.
type progress struct {
	head   Head
	stream *stream
	// source is the node that is asked for the record. It is nil before the first parent is chosen.
	source *parent
	// byteRate and recordDuration are the rendition's announced means.
	byteRate       int64
	recordDuration time.Duration

	// announcedEnd is one more than the highest MSN that a watched node holds. highestEnd is its maximum, reached at highestEndAt.
	announcedEnd, highestEnd uint64
	highestEndAt             time.Duration
	// highestEpoch is the highest that a watched node has announced.
	highestEpoch segment.Epoch

	knownTimeline, heldTimeline timeline
	// availableTimeline has the Policy.availableAt of each record or part. availableAge is the time since that of the next one, or -1.
	availableTimeline timeline
	availableAge      time.Duration
	// dueAge and heldAge are the times since a watched node first heard of the record and first held it, or -1.
	dueAge, heldAge time.Duration
	dueAt           time.Duration
	advancedAt      time.Duration // when the previous record arrived
	requestedAt     time.Duration // when the record or its source last changed

	// awaitedAt is the time from which the next record or part counts as delayed, at the earliest. See scheduleBurst.
	awaitedAt time.Duration
	// caughtUpAt is when nothing was last due.
	caughtUpAt time.Duration

	// A deficit is the time for which the record has been due, less the allowed transfer time of the bytes that arrived meanwhile.
	// repairDeficit counts while source is itself waiting for the record, and deficit otherwise.
	deficit, repairDeficit time.Duration
}

// stage is how far a record has come at a watched node.
type stage int

const (
	stageLoading stage = iota // the node does not announce the rendition yet
	stageUnknown              // it has not heard of the record
	stageKnown                // it has heard of the record from above
	stageHeld
)

// getRange returns a healthy parent's range, unless a higher epoch has superseded it here.
func (p *parent) getRange(key Key, head Head) (peer.Range, bool) {
	announced, ok := p.observation.Announcement.Streams[key.Stream][key.Rendition]
	return announced, ok && p.isHealthy && announced.Epoch.Compare(head.Epoch) >= 0
}

// announcesEpoch reports whether a healthy parent has reached epoch.
func (p *parent) announcesEpoch(key Key, epoch segment.Epoch) bool {
	_, ok := p.getRange(key, Head{Epoch: epoch})
	return ok
}

func (p *parent) getStage(key Key, head Head) stage {
	next := newPosition(head.NextMSN, head.PartCount)
	switch announced, ok := p.getRange(key, head); {
	case ok && getHeldEnd(announced) > next, head.IsReceiving && head.Source == p.name:
		return stageHeld
	case !ok:
		return stageLoading
	case getKnownEnd(announced) > next:
		return stageKnown
	}
	return stageUnknown
}

func getHeldEnd(announced peer.Range) position {
	return newPosition(announced.Last+1, announced.PartCount)
}

func getKnownEnd(announced peer.Range) position {
	return newPosition(announced.Newest+1, announced.NewestPartCount)
}

// measureProgress compares the node's heads with the announcements. It sets isAhead and isBetter of the watched nodes,
// the lag of each stream, and the fields of decision that describe transfers. step is the time since the last update.
func (p *Policy) measureProgress(heads map[Key]Head, step time.Duration, decision *Decision) {
	p.trackRenditions(heads)
	var byteRate, byteCount int64
	for _, owner := range p.streams {
		byteRate += owner.lag.byteRate
	}
	for _, watched := range p.watched {
		if watched.isSource || watched == p.current {
			byteCount += watched.newByteCount
		}
	}
	p.measureSpeeds(step, byteRate)
	isKeepingUp := false // with a record that takes long enough for the children to notice
	for key, state := range p.progress {
		if state.dueAge < 0 || state.source == nil {
			continue
		}
		p.updateDeficit(key, state, step, computeTransferTime(byteCount, byteRate))
		p.checkDeadline(key, state, decision)
		if state.dueAge >= peer.ProgressInterval {
			isKeepingUp = isKeepingUp || max(state.deficit, state.repairDeficit) < p.computeDeadline(state, 1)/2
			isArriving := state.head.IsReceiving || state.source.getStage(key, state.head) == stageHeld && state.deficit < minDeadline
			decision.IsBacklogged = decision.IsBacklogged || isArriving
		}
	}
	if isKeepingUp && decision.IsBacklogged {
		decision.ProgressBytes = byteCount
	} else if isKeepingUp {
		decision.ProgressBytes = max(byteCount, p.current.newProgressBytes)
	}
}

// computeTransferTime returns the time that byteCount bytes of media at byteRate may take.
func computeTransferTime(byteCount, byteRate int64) time.Duration {
	if byteRate <= 0 {
		return 0
	}
	return time.Duration(float64(byteCount) / float64(byteRate) / requiredSpeed * float64(time.Second))
}

// trackRenditions makes p.progress and p.streams describe heads.
func (p *Policy) trackRenditions(heads map[Key]Head) {
	maps.DeleteFunc(p.progress, func(key Key, _ *progress) bool {
		_, isFollowed := heads[key]
		return !isFollowed
	})
	for _, owner := range p.streams {
		owner.lag = streamLag{}
	}
	for key, head := range heads {
		state := p.progress[key]
		if state == nil {
			if p.streams[key.Stream] == nil {
				p.streams[key.Stream] = &stream{backoff: 1, loadedAt: -settleDuration}
			}
			state = &progress{head: head, stream: p.streams[key.Stream], advancedAt: p.clock}
			p.progress[key] = state
		}
		p.trackRendition(key, head, state)
		p.addLag(state)
	}
	for name, owner := range p.streams {
		if owner.lag.renditionCount == 0 {
			delete(p.streams, name)
		} else {
			p.settleBackoff(owner)
		}
	}
}

func (p *Policy) trackRendition(key Key, head Head, state *progress) {
	p.scheduleBurst(head, state)
	var knownEnd, heldEnd position
	next := newPosition(head.NextMSN, head.PartCount)
	state.announcedEnd = 0
	source, previousEpoch := p.current, state.highestEpoch
	for _, watched := range slices.Backward(p.watched) {
		if announced, ok := watched.getRange(key, head); ok {
			if announced.Epoch.Compare(state.highestEpoch) > 0 {
				state.highestEpoch = announced.Epoch
			}
			knownEnd, heldEnd = max(knownEnd, getKnownEnd(announced)), max(heldEnd, getHeldEnd(announced))
			state.announcedEnd = max(state.announcedEnd, announced.Last+1)
			state.byteRate, state.recordDuration = announced.ByteRate, cmp.Or(announced.RecordDuration, head.TargetDuration)
		}
		if watched.name == head.Source {
			source, watched.isSource = watched, true
		}
	}
	if state.announcedEnd > state.highestEnd {
		if state.highestEnd > 0 {
			p.newSegmentAt = p.clock
		}
		state.highestEnd, state.highestEndAt = state.announcedEnd, p.clock
	}
	if state.availableAge = state.availableTimeline.update(next, heldEnd, p.availableAt); state.availableAge >= 0 {
		state.availableAge += p.clock - p.availableAt
	}
	if head.IsReceiving {
		// On a slow link, the announcement of a record is queued behind its bytes.
		knownEnd, heldEnd = max(knownEnd, next+1), max(heldEnd, next+1)
	}
	state.dueAge, state.heldAge = state.knownTimeline.update(next, knownEnd, p.clock), state.heldTimeline.update(next, heldEnd, p.clock)
	if next != newPosition(state.head.NextMSN, state.head.PartCount) {
		p.deliveredDueAt = max(p.deliveredDueAt, state.dueAt)
		state.advancedAt, state.requestedAt = p.clock, p.clock
	}
	// A takeover from a late writer gives the stream another path, on which the earlier failovers say nothing.
	hasNewPath := state.highestEpoch != previousEpoch && state.dueAge > minDeadline
	if hasNewPath {
		state.stream.backoff = 1
	}
	if source != state.source || state.dueAge < 0 || hasNewPath && source != nil && source.announcesEpoch(key, state.highestEpoch) {
		state.requestedAt, state.deficit, state.repairDeficit = p.clock, 0, 0
	}
	state.head, state.source, state.dueAt = head, source, p.clock-max(state.dueAge, 0)
}

// updateDeficit adds step to a deficit of a due record, and subtracts the progress. receivedTime is the allowed transfer time of
// all bytes that the node has received in step.
func (p *Policy) updateDeficit(key Key, state *progress, step, receivedTime time.Duration) {
	// Bytes of other records count, because the node asked for them and the record may be queued behind them. It is not
	// queued if one that became due much later has arrived.
	if state.head.IsReceiving || p.deliveredDueAt <= max(state.dueAt, state.requestedAt)+minDeadline {
		step -= receivedTime
	}
	reached := state.source.getStage(key, state.head)
	if reached != stageHeld {
		step -= computeTransferTime(state.source.newProgressBytes, state.stream.lag.byteRate)
	}
	if reached == stageLoading || reached == stageKnown {
		state.repairDeficit += step
	} else {
		state.deficit += step
	}
	// A deficit passes to the next record as far as that is already due, so a source that is slightly too slow fails too.
	state.deficit, state.repairDeficit = min(max(state.deficit, 0), state.dueAge), min(max(state.repairDeficit, 0), state.dueAge)
}

// checkDeadline marks the nodes that would do better than the source of an overdue record.
func (p *Policy) checkDeadline(key Key, state *progress, decision *Decision) {
	deadline := p.computeDeadline(state, state.stream.backoff)
	remaining, betterStage := deadline-state.deficit, stageKnown
	reached := state.source.getStage(key, state.head)
	if reached == stageLoading || reached == stageKnown {
		remaining, betterStage = max(p.extendForRepair(deadline)-state.repairDeficit, p.extendForSwitch(state.source, deadline)-state.heldAge), stageHeld
		// The repair above starts later by the announced margin, of which deadline already includes this node's own.
		remaining += max(state.source.observation.Announcement.FailoverMargin-p.overloadMargin, 0)
	}
	if behind := min(state.heldAge, p.clock-state.requestedAt); reached != stageHeld {
		remaining = min(remaining, p.computeMaxLag(deadline, state.recordDuration)-behind)
	}
	if untilSlow, isSlow := p.checkSpeed(state.source, deadline); isSlow {
		remaining = min(remaining, max(untilSlow, p.extendForSwitch(state.source, deadline)-state.heldAge))
	}
	decision.NextUpdate = min(decision.NextUpdate, UpdateInterval)
	if remaining > 0 {
		decision.NextUpdate = min(decision.NextUpdate, remaining)
	} else {
		state.stream.lag.isOverdue = true
	}
	for _, watched := range p.watched {
		if watched == state.source || watched.getStage(key, state.head) < betterStage {
			continue
		}
		watched.isAhead = true
		switch {
		case watched == p.current && state.awaitsUnreadySource(key) && watched.getStage(key, state.head) == stageHeld:
			decision.Abandoned = append(decision.Abandoned, key)
		case remaining > 0:
		case state.isAt(p.current):
			watched.isBetter, decision.Miss = true, Miss{key, state.head.NextMSN, state.dueAge, deadline}
		default:
			decision.Abandoned = append(decision.Abandoned, key)
		}
	}
}

// awaitsUnreadySource reports whether the source lacks the record and announces that it cannot keep current. The
// deadline, which prevents needless failovers, does not apply to such a source once the node has left it.
func (s *progress) awaitsUnreadySource(key Key) bool {
	announcement := s.source.observation.Announcement
	return !announcement.Ready && !announcement.Draining && s.source.getStage(key, s.head) != stageHeld
}

// isAt reports whether the record's fetch, if one is running, is at asked.
func (s *progress) isAt(asked *parent) bool {
	return s.head.Source == "" || s.head.Source == asked.name
}
