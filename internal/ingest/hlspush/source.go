package hlspush

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// candidateTimeout is how long a listing that may start a new history waits for a body that proves it.
const candidateTimeout = 5 * time.Second

// source is one media playlist path of the encoder.
type source struct {
	path string
	// histories is ordered oldest first. Listings extend the last, and emitSource consumes the first.
	histories []*history
	// superseded holds the last history of each recent encoder process except the current one, oldest first.
	superseded []*history
	// deferred holds the candidates since the last advance for which mayBeOvertaken was true. A restart begins with them.
	deferred []*listing
	// successor is a listing for which mayPrecedeAnotherProcess is true, until the next one shows its process, or nil.
	successor *listing
	// tie is nil unless two processes may be at the same number.
	tie *tie
	// candidate is a listing that is either stale or the first after a restart, or nil.
	candidate               *listing
	firstListedAt, listedAt time.Time
	targetDuration          time.Duration
	hasPaired               bool
	// roundEnd is the result of findRoundEnd at the newest listing, or zero if that listing has advanced. No restart begins before it.
	roundEnd time.Time
	// firstAppended is the first entry that this process appended, or nil.
	firstAppended *entry
	// isUploaded is false while all listings come from deriveSubtitleListing.
	isUploaded bool
	// isVerified is true after verifyRestoredFiles, which sets the next two fields.
	isVerified bool
	// hasSameMuxer is true if fragment numbers vouch for its restored section.
	hasSameMuxer bool
	// encoderStartedAt is estimated from the first listing. hasMissedStart is true if that was not the encoder's first.
	encoderStartedAt time.Time
	hasMissedStart   bool
	// peakBitrate, in bits a second, and isSubtitles describe the source in a synthesised multivariant playlist.
	peakBitrate int
	isSubtitles bool
}

// getHistory returns the newest history, or nil.
func (s *source) getHistory() *history {
	if len(s.histories) == 0 {
		return nil
	}
	return s.histories[len(s.histories)-1]
}

func (s *source) isEnded() bool { return s.getHistory() != nil && s.getHistory().isEnded }

func (s *source) iterateReady() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, current := range s.histories {
			for _, candidate := range current.listEntriesBefore(current.getLastNumber() + 1) {
				if candidate.state == stateReady && !yield(candidate) {
					return
				}
			}
		}
	}
}

func (s *source) hasReady() bool {
	for range s.iterateReady() {
		return true
	}
	return false
}

// applyListing extends the current history with received, or starts a new history.
func (s *source) applyListing(received *listing, files *fileStore) {
	s.listedAt, s.targetDuration = received.receivedAt, received.targetDuration
	s.firstListedAt = cmp.Or(s.firstListedAt, s.listedAt)
	if held := s.successor; held != nil && len(received.entries) > 0 && received.getFirstNumber() == held.getFirstNumber() {
		if len(received.entries) > 1 {
			s.successor = nil
			s.startHistory(held).merge(received)
			return
		} else if !received.isEnded {
			return
		}
	}
	s.mergeSuccessor()
	current := s.getHistory()
	switch {
	case len(received.entries) == 0:
		if current != nil && received.isEnded {
			current.isEnded = true
		}
		return
	case current == nil:
		s.startHistory(received)
		return
	case current.restart != nil && received.order < current.firstOrder:
		return // The request began before the restart.
	case s.tie == nil && current.isRestartDeclaredBy(received, files):
		// No earlier process can have sent it, so it starts no tie.
	case s.holdTiedListing(received, files):
		return
	}
	current = s.getHistory() // The end of a tie may have changed it.
	comparison := compareListing(current, received, files)
	switch continued := s.findContinuedHistory(received, comparison, files); {
	case continued != nil:
		s.resumeProcess(continued, received, files)
	case current.isOpenSegmentRestartedBy(received, files) && !comparison.isRestart():
		// A history starts with a complete segment, so the new process's parts stay stored until it lists one.
		current.open.parts = current.open.parts[:min(len(current.open.parts), len(current.appended.bodies))]
		if comparison.advances {
			s.startHistory(received).raiseFloor(current.floor)
		} else if received.isEnded {
			current.isEnded = true
		}
	case current.isResumedWithParts(received):
		// The listing that completes the segment starts a history, which would append its parts again.
		if len(current.appended.bodies) == 0 {
			current.open = nil
		}
	case (!comparison.advances || comparison.hasChangedBody) && current.isContinuedOnTime(received, comparison):
		current.merge(received) // A changed body is from a second encoder.
	case comparison.isRestart() && comparison.regresses && received.getArrivalTime().Before(s.roundEnd) && received.readDelay == 0:
		s.candidate = received // The previous process may be live, and about to complete its round.
	case comparison.isRestart() && !comparison.mayBeOvertaken(current, received, received.receivedAt):
		s.startHistory(received).raiseFloor(current.findRepetitionEnd(received, files))
	case comparison.isRestart():
		s.candidate, s.deferred = received, append(s.deferred[max(0, len(s.deferred)+1-maxListedCount):], received)
	case current.isRestartConfirmedBy(s.candidate, received, files):
		s.startHistory(s.candidate).merge(received)
	case comparison.isUnrelated():
		s.candidate = received
	case current.mayPrecedeAnotherProcess(received):
		s.successor, s.candidate = received, nil
	case comparison.advances && current.isEnded && !received.isEnded:
		// The encoder resumed its old playlist after EXT-X-ENDLIST.
		s.startHistory(received).raiseFloor(current.getLastNumber() + 1)
	default:
		mayBeFromRival := !current.isAdvancedBy(received) && s.findRival(received, files) != nil
		lastOrder := current.lastOrder
		current.merge(received)
		if comparison.advances {
			if s.candidate != nil && s.candidate.getArrivalTime().Before(s.roundEnd) && compareListing(current, s.candidate, files).isRestart() {
				// The restart follows at once. The uploads of its process preceded received.
				current.getLastEntry().wasHeld, current.lastOrder = true, lastOrder
			}
			s.roundEnd = time.Time{}
			// The body that shows a second encoder may follow a listing of the first.
			if s.candidate == nil || len(s.deferred) > 0 || received.receivedAt.Sub(s.candidate.receivedAt) > settleDelay {
				s.candidate, s.deferred = nil, nil
			}
		} else if (comparison.mayBeRestart() || mayBeFromRival) && !received.isEnded && !slices.Contains(s.deferred, s.candidate) {
			s.candidate = received
		}
	}
}

// findRepetitionEnd returns the number after the leading entries of received whose bodies equal those that h has paired, or 0.
// A second encoder with the same input sends them. A restarted one would list from its first number.
func (h *history) findRepetitionEnd(received *listing, files *fileStore) (end uint64) {
	if !h.isEnded || len(received.entries) < h.listedCount || received.getFirstNumber() <= h.process.first.firstListing.getFirstNumber() {
		return 0
	}
	for _, listed := range received.entries {
		known, body := h.findEntry(listed.number), files.files[files.resolvePath(listed.paths)]
		isOutsideHistory := listed.number < h.entries[0].number || listed.number > h.getLastNumber()
		if isOutsideHistory || known != nil && (!known.isPaired || body != nil && body.checksum != known.checksum) {
			break
		}
		end = listed.number + 1
	}
	return end
}

// mergeSuccessor extends the current history with s.successor, if any.
func (s *source) mergeSuccessor() {
	if s.successor != nil {
		s.getHistory().merge(s.successor)
		s.successor = nil
	}
}

// reviewCandidate starts a new history if a body or section that proves the restart arrived after its listing.
func (s *source) reviewCandidate(files *fileStore, now time.Time) {
	if held := s.successor; held != nil {
		if compared := compareListing(s.getHistory(), held, files); compared.hasReplacedSection && compared.isRestart() {
			s.successor = nil
			s.startHistory(held)
		}
	}
	switch {
	case s.candidate == nil:
	case now.Before(s.roundEnd) && s.candidate.readDelay == 0:
	case now.Sub(s.candidate.receivedAt) > candidateTimeout:
		s.candidate = nil
	default:
		candidate, compared := s.candidate, compareListing(s.getHistory(), s.candidate, files)
		isRestart := compared.isRestart() && !compared.mayBeOvertaken(s.getHistory(), candidate, now)
		if rival := s.findRival(candidate, files); rival != nil && (isRestart || !compared.advances && compared.hasChangedBody) && !compareListing(rival, candidate, files).hasConflict {
			s.candidate = nil
			s.resumeProcess(rival, candidate, files)
		} else if isRestart {
			floor := s.getHistory().findRepetitionEnd(candidate, files)
			s.startHistory(candidate).raiseFloor(floor)
		}
	}
}

// newHistory returns the history of a new process that has sent listings, which is not empty.
func (s *source) newHistory(listings ...*listing) *history {
	first := listings[0]
	created := &history{path: s.path, firstOrder: first.order, firstListing: first, startedAt: first.receivedAt}
	created.process = &process{first: created, startedAt: first.receivedAt, files: map[string]usedFile{}}
	for _, listed := range listings {
		created.merge(listed)
	}
	return created
}

func (s *source) startHistory(newest *listing) *history {
	listings := append(slices.DeleteFunc(s.deferred, func(earlier *listing) bool {
		return earlier.getLastNumber() >= newest.getLastNumber() || newest.receivedAt.Sub(earlier.receivedAt) > candidateTimeout
	}), newest)
	started := s.newHistory(listings...)
	if previous := s.getHistory(); previous != nil {
		started.restart = &restart{lastNumber: previous.getLastNumber(), lastOrder: previous.lastOrder, run: previous.run}
		started.restart.wasReassigned = previous.isReassigned && previous.anchor == nil
		if previous.anchor != nil {
			started.restart.endTime = previous.getStart(previous.getLastNumber() + 1)
		}
		previous.isClosed = true
		s.superseded = append(s.superseded[max(0, len(s.superseded)+1-maxSupersededCount):], previous)
	}
	s.histories = append(s.histories, started)
	s.candidate, s.deferred, s.tie = nil, nil, nil
	return started
}
