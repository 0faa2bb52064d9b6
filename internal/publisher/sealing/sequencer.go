package sealing

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// Grant is the permission to number the stream, and where to continue.
type Grant struct {
	Epoch segment.Epoch
	// Heads holds the newest record of each rendition.
	Heads map[string]segment.Record
	// The next media record is at or above these values. They may rise within an epoch.
	MinimumMSN, MinimumDiscontinuitySequence uint64
}

// Draft is a numbered record with its body, ready for segment.Seal.
type Draft struct {
	Record segment.Record
	Body   []byte
}

// sequencer is the part of Stream that belongs to one epoch.
type sequencer struct {
	grant  Grant
	tracks map[string]*track // by rendition name
	timeline
	// period is nil until the first period of the epoch starts.
	period *period
	// isWriter is false after Suspend.
	isWriter bool
	// isMultivariantUploaded tells where Stream.multivariant came from.
	isMultivariantUploaded bool
	drafts                 []Draft
}

// NeedsEpoch reports whether the caller should claim the stream and call Seal.
// A standby whose encoder stopped does not claim it.
func (s *Stream) NeedsEpoch(now time.Time) bool {
	return s.isEndDue(now) || s.needsHeads(now) || (s.isWriter || s.IsSupplied(now)) && s.countReadyBytes() > 0
}

// Suspend records that the claim was refused. Paired segments stay available for a takeover.
func (s *Stream) Suspend() { s.isWriter = false }

// Reset discards the numbering after a draft was not published. The next Seal
// continues from its grant's heads with a discontinuity.
func (s *Stream) Reset() { s.sequencer = sequencer{} }

// Seal numbers everything that can be numbered now. The drafts of one
// rendition are in MSN order, and the caller publishes all or calls Reset.
func (s *Stream) Seal(grant Grant, now time.Time) []Draft {
	if s.awaitsHeads {
		s.adoptHeads(grant, now)
	}
	s.applyGrant(grant, now)
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for _, current := range s.listSources() {
			for s.advanceSource(current, now) {
				hasProgress = true
			}
		}
		hasProgress = hasProgress || s.startPeriodIfDue(now)
	}
	s.fillSilentTracks(now)
	s.sealEndIfDue(now)
	drafts := s.drafts
	s.drafts = nil
	return drafts
}

func (s *Stream) applyGrant(grant Grant, now time.Time) {
	switch {
	case s.tracks == nil || grant.Epoch != s.grant.Epoch:
		s.sequencer = sequencer{tracks: map[string]*track{}, timeline: newTimeline()}
		s.multivariant = nil
		for _, name := range slices.Sorted(maps.Keys(grant.Heads)) {
			head := grant.Heads[name]
			s.tracks[name] = &track{head: &head}
			s.tracks[name].dateRanges.restore(&head)
			s.timeline.add(&head)
		}
		if newest := s.findNewestHead(); newest != nil && newest.Epoch.GetPublisherID() != grant.Epoch.GetPublisherID() {
			s.prepareTakeover(newest, now)
			s.reportMissedMultivariant(newest)
		}
	case grant.MinimumMSN > s.grant.MinimumMSN, grant.MinimumDiscontinuitySequence > s.grant.MinimumDiscontinuitySequence:
		s.period = nil // A split network healed.
	}
	s.grant, s.isWriter = grant, true
}

// findNewestHead returns the head with the highest epoch and MSN, or nil.
func (s *Stream) findNewestHead() *segment.Record {
	var newest *segment.Record
	for _, name := range slices.Sorted(maps.Keys(s.tracks)) {
		head := s.tracks[name].head
		if newest == nil || head.Epoch.Compare(newest.Epoch) > 0 || head.Epoch == newest.Epoch && head.MSN > newest.MSN {
			newest = head
		}
	}
	return newest
}

// prepareTakeover drops the segments that the previous writer, whose last
// record is previous, has already shown. Those that arrived during its silence
// stay, and refill the viewers' buffers. Clock skew between the publishers only
// decides between one and three segments.
func (s *Stream) prepareTakeover(previous *segment.Record, now time.Time) {
	targetDuration := s.getTargetDuration()
	cutoff := getLaterTime(now.Add(-targetDuration*5/2), previous.IngestedAt.Add(previous.Duration/2))
	for _, current := range s.sources {
		currentRun := current.getCurrentRun()
		if currentRun == nil {
			continue
		}
		current.runs = []*run{currentRun}
		if newest := currentRun.findLastReady(); newest != nil && newest.readyAt.Before(cutoff) && now.Sub(newest.readyAt) < 3*targetDuration {
			currentRun.raiseFloor(newest.number)
		} else {
			current.dropReadyBefore(cutoff)
		}
		// An operator's end applies to the standby's encoder too.
		if previous.Kind == segment.KindEnd && currentRun.startedAt.Before(previous.IngestedAt) && now.Sub(currentRun.startedAt) > targetDuration {
			current.suppress()
		}
	}
}

// advanceSource seals the next record of owner in the current period, and reports whether it did.
func (s *Stream) advanceSource(owner *source, now time.Time) bool {
	current := owner.getSealingRun()
	if current == nil || s.period == nil || current.period != s.period && !s.joinPeriod(owner, current, now) {
		return false
	}
	name := s.names[owner.path]
	msn := s.getNextMSN(name, current)
	if msn < current.startMSN {
		s.sealGap(name, nil, now)
		return true
	}
	number := msn - current.offset
	current.raiseFloor(number)
	next := current.findEntry(number)
	switch {
	case next != nil && next.state == stateReady:
		if msn == s.nextMSN && s.withholdsFinalFragment(current, next, now) {
			return false
		}
		s.sealMedia(name, msn, current, next, now)
	case msn < s.nextMSN && s.tracks[name] != nil && s.isAbsent(current, number, now):
		if next == nil || !next.isGap {
			s.reportProblem("segment %d of %s did not arrive; MSN %d of rendition %s is a gap", number, owner.path, msn, name)
		}
		s.sealGap(name, next, now)
	default:
		return false
	}
	current.raiseFloor(number + 1)
	return true
}

// getNextMSN returns the MSN of the next record of the rendition name, which current supplies.
func (s *Stream) getNextMSN(name string, current *run) uint64 {
	existing := s.tracks[name]
	if existing == nil || existing.head.Kind == segment.KindEnd || existing.head.MSN+timelineLength < current.startMSN ||
		s.period.skipsMSNs && existing.head.MSN < s.period.startMSN {
		return current.startMSN
	}
	return existing.head.MSN + 1
}

// isAbsent reports whether the entry number of current will not become ready in time.
func (s *Stream) isAbsent(current *run, number uint64, now time.Time) bool {
	missing := current.findEntry(number)
	if missing != nil && missing.isGap {
		return true
	}
	successor := current.findFirstReady()
	if successor == nil {
		return false
	}
	timeout := s.getReorderTimeout()
	switch {
	case current.isClosed, number < current.floor, missing != nil && missing.state == stateDone:
		return true
	case missing == nil:
	case s.files.isUploading(missing.path, 0, math.MaxUint64):
		timeout *= 2
	case !s.files.failedAt[missing.path].IsZero() && s.files.files[missing.path] == nil:
		return true
	}
	return now.Sub(successor.readyAt) >= timeout
}

// withholdsFinalFragment holds back, and then drops, a short last segment that
// other renditions lack. ffmpeg ends audio with one more segment than video;
// publishing it would put a gap in every video rendition at the next restart.
func (s *Stream) withholdsFinalFragment(current *run, final *entry, now time.Time) bool {
	if !current.isEnded || final.number != current.getLastNumber() || final.duration >= s.getTargetDuration()/2 {
		return false
	}
	isWaiting := false
	for _, other := range s.sources {
		otherRun := other.getSealingRun()
		switch {
		case otherRun == nil || otherRun.period != s.period:
		case !otherRun.isEnded:
			isWaiting = true
		case otherRun.getLastNumber()+otherRun.offset+1 == final.number+current.offset:
			current.raiseFloor(final.number + 1)
			return true
		}
	}
	return isWaiting && now.Sub(final.readyAt) < s.getReorderTimeout()
}

// isSilent reports whether owner has listed nothing for three target durations.
func (s *Stream) isSilent(owner *source, now time.Time) bool {
	return now.Sub(owner.listedAt) > 3*s.getTargetDuration()
}

// isActive reports whether owner lists segments or has some left to seal.
func (s *Stream) isActive(owner *source, now time.Time) bool {
	return !s.isSilent(owner, now) || owner.hasReady()
}

// fillSilentTracks adds gaps to the renditions that stopped while others continue,
// so that their viewers switch instead of waiting on a frozen playlist. A rendition
// that the multivariant playlist no longer lists is forgotten after timelineLength gaps.
func (s *Stream) fillSilentTracks(now time.Time) {
	if s.period == nil {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(s.tracks)) {
		silent, path := s.tracks[name], s.findNameHolder(name)
		if owner := s.sources[path]; owner != nil && s.isActive(owner, now) {
			continue
		}
		if !s.uploaded.lists(path) && (silent.gapCount >= timelineLength || silent.head.MSN+timelineLength < s.nextMSN) {
			delete(s.tracks, name)
			continue
		}
		for silent.head.Kind != segment.KindEnd && silent.head.MSN+2 < s.nextMSN && silent.head.MSN+timelineLength >= s.nextMSN &&
			s.endTime.Sub(getEndTime(silent.head)) > silent.head.Duration*3/2 {
			if silent.gapCount == 0 {
				s.reportProblem("rendition %s stopped while others continue; it has gaps from MSN %d", name, silent.head.MSN+1)
			}
			s.sealGap(name, nil, now)
		}
	}
}
