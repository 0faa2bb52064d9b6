package failover

import (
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
	nextMSN    uint64
	advancedAt time.Duration

	known        timeline // announced anywhere above
	heldByAny    timeline // held by a watched node
	heldByParent timeline
}

// lag is the worst state among the followed renditions.
type lag struct {
	// holders are the fallbacks that hold a segment which the parent should have delivered by now.
	holders []*parent
	// isBehind is true if a segment has been available for behindTimeout.
	isBehind bool
	// isCatchingUp is true if more than one segment of a rendition is available, or if one is overdue
	// and the parent is not ready.
	isCatchingUp bool
	isStalled    bool
}

// measureLag compares the node's heads with the announcements.
//
// The lag timeout runs from the first news of a segment, which travels ahead of its bytes, so the
// timeouts of the tiers run together instead of adding up. It blames the parent only if a fallback
// holds the segment, which tells a stalled parent from a stalled encoder.
func (p *Policy) measureLag(heads map[Key]Head) lag {
	for key := range p.progress {
		if _, isFollowed := heads[key]; !isFollowed {
			delete(p.progress, key)
		}
	}
	var result lag
	isOverdue := map[*parent]bool{}
	timeout := p.options.LagTimeout << p.lagBackoff
	for key, head := range heads {
		state := p.progress[key]
		if state == nil {
			state = &progress{advancedAt: p.clock}
			p.progress[key] = state
		}
		if state.nextMSN != head.NextMSN {
			state.nextMSN, state.advancedAt = head.NextMSN, p.clock
		}
		holders := p.observeRanges(key, head, state)
		knownAge := state.known.advance(head.NextMSN, p.clock)
		heldAge := state.heldByAny.advance(head.NextMSN, p.clock)
		transferAge := state.heldByParent.advance(head.NextMSN, p.clock)
		if transferAge < 0 {
			transferAge = heldAge
		}
		if knownAge > p.options.LagTimeout {
			p.lateAt = p.clock
			result.isCatchingUp = result.isCatchingUp || p.current != nil && !p.current.isReady
		}
		if min(knownAge, p.clock-p.switchedAt) > timeout && transferAge > transferGrace {
			for _, holder := range holders {
				isOverdue[holder] = true
			}
		}
		result.isBehind = result.isBehind || head.NextMSN > 0 && heldAge > behindTimeout
		result.isCatchingUp = result.isCatchingUp || head.NextMSN > 0 && state.heldByAny.getNewest() > head.NextMSN
		result.isStalled = result.isStalled || !head.Ended && p.clock-state.advancedAt > max(head.TargetDuration, time.Second)*3/2
	}
	if p.clock-p.lateAt > timelyDuration {
		p.lagBackoff = 0
	}
	for _, candidate := range p.watched {
		if isOverdue[candidate] && candidate != p.current {
			result.holders = append(result.holders, candidate)
		}
	}
	return result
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
