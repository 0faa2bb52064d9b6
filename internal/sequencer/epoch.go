package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
)

// Grant is the permission to number the stream, and where to continue.
type Grant = writer.Grant

// epochState is the part of Sequencer that belongs to one epoch.
type epochState struct {
	grant Grant
	// periods holds the newest periods, which late tracks still need. periodCount counts all of them.
	periods     []*period
	periodCount int
	// unusedMSN is above every record of every track.
	unusedMSN uint64
	// targetDuration is in seconds. It is 0 before the stream's first period and after its end.
	targetDuration int
	// switchHoldBack is segment.Record.SwitchHoldBack. Like targetDuration, later writers inherit it.
	switchHoldBack time.Duration
	intervals
	// takeover is nil unless one is pending.
	takeover *pendingTakeover
	// continuedSequence is the discontinuity sequence number of the previous writer's period if this epoch continues it, or nil.
	continuedSequence *uint64
}

// NeedsEpoch reports whether the caller should claim the stream and call Seal.
// A standby whose encoder stopped does not claim it.
func (s *Sequencer) NeedsEpoch(now time.Time) bool {
	return s.isEndDue(now) || (s.isWriter || s.IsSupplied(now) && !s.lacksAudioAndVideo()) && len(s.listQueuedTracks()) > 0
}

// lacksAudioAndVideo reports whether the encoder has declared audio or video, and has never supplied any. Its subtitles
// alone must not take the stream from another publisher.
func (s *Sequencer) lacksAudioAndVideo() bool {
	return len(s.ListAudioVideoRenditions()) > 0 && !slices.ContainsFunc(s.listTracks(), func(current *track) bool {
		return current.mediaType.isAudioOrVideo() && (current.suppliedRun != nil || current.head != nil)
	})
}

// Suspend records that the claim was refused, or that the grant has ended. Queued media stays available for a takeover.
func (s *Sequencer) Suspend(now time.Time) {
	// After an end, an upload that is still in progress belongs to a broadcast that another publisher has started.
	if s.isWriter && (s.end == nil || s.hasQueuedMedia()) {
		s.demotedAt = now
	}
	s.isWriter = false
	s.reportDemotions(now)
}

// Reset discards the numbering after a draft was not published. The next Seal continues from its grant's heads
// with a discontinuity.
func (s *Sequencer) Reset() {
	s.epochState = epochState{}
	for _, current := range s.tracks {
		current.trackOutput = trackOutput{}
	}
}

func (s *Sequencer) applyGrant(grant Grant, now time.Time) {
	if grant.Epoch != s.grant.Epoch {
		s.Reset()
		newest := FindNewestHead(grant)
		for name, head := range grant.Heads {
			if !isAbandoned(&head, newest) {
				s.restoreHead(name, &head)
				s.restoreIntervals(&head, newest)
			}
		}
		s.removeUnusedTracks()
		s.grant = grant
		publisherID := grant.Epoch.GetPublisherID()
		if s.adoptEnd(newest, now); newest != nil && (newest.Epoch.GetPublisherID() != publisherID || newest.GetMediaEpoch().GetPublisherID() != publisherID) {
			s.takeover, s.expiredCount = &pendingTakeover{newest, now}, 0
		}
	} else if grant = s.permitContinuedSequence(grant); s.hasRaisedMinimum(grant) {
		s.periods = nil // A split network has healed.
	}
	s.grant, s.isWriter = grant, true
	s.reportExpiredMedia()
}

// getMinimumMSN returns the grant's minimum for owner. A variant that no earlier epoch had gets that of the other
// variants, because the stream's minimum follows audio that may be far ahead.
func (s *Sequencer) getMinimumMSN(owner *track) uint64 {
	var variantMinimum uint64
	if _, isKnown := s.grant.MinimumMSNs[owner.name]; !isKnown && owner.mediaType == typeVideo {
		for _, other := range s.tracks {
			if other.mediaType == typeVideo {
				variantMinimum = max(variantMinimum, s.grant.MinimumMSNs[other.name])
			}
		}
	}
	return cmp.Or(variantMinimum, s.grant.GetMinimumMSN(owner.name))
}

// hasRaisedMinimum reports whether grant forbids a track to continue its period.
func (s *Sequencer) hasRaisedMinimum(grant Grant) bool {
	newest := s.getNewestPeriod()
	return newest != nil && slices.ContainsFunc(s.listTracks(), func(current *track) bool {
		if current.period != newest {
			return false
		}
		_, hasOwnMinimum := grant.MinimumMSNs[current.name]
		appliesToTrack := hasOwnMinimum || grant.MinimumMSN > s.grant.MinimumMSN // See getMinimumMSN.
		return appliesToTrack && grant.GetMinimumMSN(current.name) > current.head.MSN+1 || grant.MinimumDiscontinuitySequence > current.head.DiscontinuitySequence
	})
}

// precedesHealing reports whether owner has neither audio nor video, and most of media precedes the period that
// started when a split network healed.
func (s *Sequencer) precedesHealing(owner *track, media *Media) bool {
	if owner.mediaType.isAudioOrVideo() || owner.period == nil || owner.period.isInherited() || len(s.periods) == 0 {
		return false
	}
	first := s.periods[0]
	return owner.period.index < first.index && owner.period.run == media.Run && first.run == media.Run && media.getMidpoint() < first.start
}

// mayContinue reports whether the grant lets the next record of owner follow its head without a gap or discontinuity.
func (s *Sequencer) mayContinue(owner *track) bool {
	return s.getLowestMSN(owner) == owner.head.MSN+1 && s.grant.MinimumDiscontinuitySequence <= owner.head.DiscontinuitySequence
}

// isAbandoned reports whether head is the last gap of a track that removeUnusedTracks forgot well before newest.
func isAbandoned(head, newest *segment.Record) bool {
	return head.Kind == segment.KindGap && newest.IngestedAt.Sub(head.IngestedAt) > historyLength/2*head.Duration && newest.MSN > head.MSN+historyLength/2
}

// restoreHead continues the track name from head, which an earlier epoch sealed.
func (s *Sequencer) restoreHead(name string, head *segment.Record) {
	restored := s.ensureTrack(name)
	restored.head, restored.next = head, Position{MSN: head.MSN + 1}
	restored.dateRanges.restore(head)
	s.unusedMSN = max(s.unusedMSN, head.MSN+1)
	if _, isDeclared := s.declaredTypes[name]; !isDeclared {
		restored.mediaType = classifyRenditions(head.Multivariant)[name]
	}
	if !restored.isOpen() {
		return
	}
	// The first segment of a resumed run is no better evidence of the encoder's settings than the head.
	if len(restored.durations) < durationSampleCount && (restored.suppliedRun == nil || restored.suppliedRun.isResumed) {
		restored.durations = slices.Insert(restored.durations, 0, head.Duration)
	}
	if restored.mediaType.isAudioOrVideo() {
		s.targetDuration, s.switchHoldBack = max(s.targetDuration, head.TargetDuration), max(s.switchHoldBack, head.SwitchHoldBack)
	}
}

// FindNewestHead returns the head of grant that was ingested last in the highest epoch, or nil.
func FindNewestHead(grant Grant) (newest *segment.Record) {
	for _, head := range grant.Heads {
		if newest == nil || cmp.Or(head.Epoch.Compare(newest.Epoch), head.IngestedAt.Compare(newest.IngestedAt), cmp.Compare(head.Rendition, newest.Rendition)) > 0 {
			newest = &head
		}
	}
	return newest
}
