package failover

import (
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/peer"
)

const maxTimelineLength = 128

// timeline remembers when an announced MSN first reached each value that the node still lacks.
type timeline []timelineEntry

type timelineEntry struct {
	msn uint64
	at  time.Duration
}

func (t *timeline) observe(msn uint64, clock time.Duration) {
	count := len(*t)
	switch {
	case count > 0 && msn <= (*t)[count-1].msn:
	case count == maxTimelineLength:
		(*t)[count-1].msn = msn
	default:
		*t = append(*t, timelineEntry{msn, clock})
	}
}

func (t *timeline) getNewest() uint64 {
	if len(*t) == 0 {
		return 0
	}
	return (*t)[len(*t)-1].msn
}

// advance forgets everything below nextMSN and returns how long ago nextMSN was first announced, or -1.
func (t *timeline) advance(nextMSN uint64, clock time.Duration) time.Duration {
	*t = slices.DeleteFunc(*t, func(entry timelineEntry) bool { return entry.msn < nextMSN })
	if len(*t) == 0 {
		return -1
	}
	return clock - (*t)[0].at
}

// progress tracks one followed rendition.
type progress struct {
	nextMSN     uint64
	advancedAt  time.Duration
	abandonedAt time.Duration // when a fetch at a former parent was last overdue
	idleAt      time.Duration // when no body of nextMSN was last arriving

	known        timeline // announced anywhere above
	heldByAny    timeline // held by a watched node
	heldByParent timeline
	begun        timeline // the body began to arrive
}

// streamLag is the worst state among one stream's renditions.
type streamLag struct {
	// holders are the fallbacks that hold a segment which the parent should have delivered by now.
	holders []*parent
	// isBehind is true if a segment has been available for behindTimeout.
	isBehind bool
	// isCatchingUp is true if more than one segment of a rendition is available, or if one is overdue
	// and the parent is not ready.
	isCatchingUp      bool
	isReceivingSlowly bool
	// isStalled is true if a rendition has not advanced in time, and isAdvancing if one has.
	isStalled, isAdvancing bool
}

// measureLag compares the node's heads with the announcements, and sets the lag of each stream. It
// returns Decision.Abandoned.
func (p *Policy) measureLag(heads map[Key]Head) (abandoned map[Key]bool) {
	abandoned = map[Key]bool{}
	maps.DeleteFunc(p.progress, func(key Key, _ *progress) bool {
		_, isFollowed := heads[key]
		return !isFollowed
	})
	previous := p.streams
	p.streams = make(map[string]*stream, len(previous))
	for key, head := range heads {
		owner := p.streams[key.Stream]
		if owner == nil {
			if owner = previous[key.Stream]; owner == nil {
				owner = &stream{}
			}
			owner.lag, p.streams[key.Stream] = streamLag{}, owner
		}
		if p.measureRendition(key, head, owner) {
			abandoned[key] = true
		}
	}
	for _, state := range p.streams {
		if p.clock-state.lateAt > timelyDuration {
			state.lagBackoff = 0
		}
	}
	return abandoned
}

// measureRendition adds one rendition to owner.lag, and reports whether its fetch at a former parent is overdue.
//
// The lag timeout runs from the first news of a segment, which travels ahead of its bytes, so the
// timeouts of the tiers run together instead of adding up. It blames the parent only if a fallback
// holds the segment, which tells a stalled parent from a stalled encoder.
func (p *Policy) measureRendition(key Key, head Head, owner *stream) (isAbandoned bool) {
	state := p.progress[key]
	if state == nil {
		state = &progress{advancedAt: p.clock, idleAt: p.clock}
		p.progress[key] = state
	}
	if state.nextMSN != head.NextMSN {
		state.nextMSN, state.advancedAt, state.idleAt = head.NextMSN, p.clock, p.clock
	} else if !head.IsReceiving {
		state.idleAt = p.clock
	}
	holders := p.observeRanges(key, head, state)
	// On a slow link, the announcement of a segment is queued behind its body.
	if head.IsReceiving {
		state.known.observe(head.NextMSN, p.clock)
		state.begun.observe(head.NextMSN, p.clock)
	} else if len(holders) == 0 {
		state.begun = nil
	}
	begunAge := state.begun.advance(head.NextMSN, p.clock)
	knownAge := state.known.advance(head.NextMSN, p.clock)
	heldAge := state.heldByAny.advance(head.NextMSN, p.clock)
	transferAge := state.heldByParent.advance(head.NextMSN, p.clock)
	if transferAge < 0 {
		transferAge = heldAge
	}
	lag := &owner.lag
	if knownAge > p.options.LagTimeout {
		owner.lateAt = p.clock
		lag.isCatchingUp = lag.isCatchingUp || p.current != nil && !p.current.isReady
	}
	timeout := p.options.LagTimeout
	if head.NextMSN == 0 {
		// The window exists already, so a cold node need not leave time for a repair in the tiers above.
		timeout = GetLagTimeout(1)
	}
	timeout = timeout<<owner.lagBackoff + p.overloadMargin
	switch {
	case transferAge <= transferGrace:
	case head.IsAtFormerParent:
		// The present parent has not been asked, so it is not to blame.
		if isAbandoned = knownAge > timeout && len(holders) > 0; isAbandoned {
			state.abandonedAt = p.clock
		}
	case min(knownAge, p.clock-max(p.switchedAt, state.abandonedAt)) > timeout:
		lag.holders = append(lag.holders, holders...)
	}
	isHeld, isRecent := head.NextMSN > 0, p.clock-state.advancedAt <= max(head.TargetDuration, time.Second)*3/2+p.overloadMargin
	lag.isBehind = lag.isBehind || isHeld && len(holders) > 0 && max(heldAge, begunAge) > behindTimeout+p.overloadMargin
	lag.isCatchingUp = lag.isCatchingUp || isHeld && state.heldByAny.getNewest() > head.NextMSN
	lag.isReceivingSlowly = lag.isReceivingSlowly || p.clock-state.idleAt > slowTransferDuration
	lag.isStalled = lag.isStalled || !head.Ended && !isRecent
	lag.isAdvancing = lag.isAdvancing || isHeld && !head.Ended && isRecent
	return isAbandoned
}

// findLagHolders returns the watched nodes, best first, that hold an overdue segment. It ignores a
// stream that maxLagBackoff switches did not help while the parent delivers another stream in time.
func (p *Policy) findLagHolders() []*parent {
	hasTimelyStream := p.hasTimelyStream()
	isHolder := map[*parent]bool{}
	for _, state := range p.streams {
		if state.lagBackoff < maxLagBackoff || !hasTimelyStream {
			for _, holder := range state.lag.holders {
				isHolder[holder] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(p.watched), func(watched *parent) bool { return !isHolder[watched] })
}

func (p *Policy) hasStalledStream() bool {
	for _, state := range p.streams {
		if state.lag.isStalled {
			return true
		}
	}
	return false
}

// observeRanges records the healthy watches' ranges in state and returns the nodes that hold head.NextMSN.
func (p *Policy) observeRanges(key Key, head Head, state *progress) (holders []*parent) {
	for _, watched := range p.watched {
		announced, ok := watched.getRange(key, head)
		if !ok {
			continue
		}
		state.known.observe(announced.Newest, p.clock)
		if announced.Last >= head.NextMSN {
			holders = append(holders, watched)
			state.heldByAny.observe(announced.Last, p.clock)
			if watched == p.current {
				state.heldByParent.observe(announced.Last, p.clock)
			}
		}
	}
	if len(holders) == 0 {
		state.heldByAny = nil
	}
	return holders
}

// getRange returns a healthy parent's range, unless a higher epoch has superseded it here.
func (p *parent) getRange(key Key, head Head) (peer.Range, bool) {
	announced, ok := p.observation.Announcement.Streams[key.Stream][key.Rendition]
	return announced, ok && p.isHealthy && announced.Epoch.Compare(head.Epoch) >= 0
}
