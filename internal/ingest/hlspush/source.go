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
	// superseded holds the histories of the last few runs except the newest, oldest first. Some may be in histories too.
	superseded []*history
	// deferred holds the candidates since the last advance for which mayBeOvertaken was true. A restart begins with them.
	deferred []*listing
	// successor is a listing for which mayPrecedeAnotherProcess is true, until the next one shows its process, or nil.
	successor *listing
	// opening is the last listing without a complete segment, from a process that has just started, or nil.
	opening *listing
	// unattributed holds the listings that wait for a body which tells their run, in order of arrival.
	unattributed []*listing
	// frames is the newest listing of an I-frame playlist with byte ranges, until cutFrames has applied it.
	frames *listing
	// candidate is a listing that is either stale or the first after a restart, or nil.
	candidate               *listing
	firstListedAt, listedAt time.Time
	targetDuration          time.Duration
	hasPaired               bool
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

func (s *source) recordListing(received *listing) {
	s.listedAt, s.targetDuration = received.receivedAt, received.targetDuration
	s.firstListedAt = cmp.Or(s.firstListedAt, s.listedAt)
}

// applyListing extends the newest history with received, or starts a new history.
func (s *source) applyListing(received *listing, files *fileStore) {
	if current := s.getHistory(); current == nil || current.runID != received.runID {
		if len(received.entries) > 0 {
			s.startHistory(received)
		}
		return
	}
	if held := s.successor; held != nil && len(received.entries) > 0 && received.getFirstNumber() == held.getFirstNumber() {
		if len(received.entries) > 1 {
			s.startHistory(held).merge(received)
			return
		} else if !received.isEnded {
			return
		}
	}
	s.mergeSuccessor()
	current := s.getHistory()
	if len(received.entries) == 0 {
		current.isEnded, s.opening = current.isEnded || received.isEnded, received
		return
	} else if current.restart != nil && received.order < current.firstOrder {
		return // The request began before the restart.
	}
	// A live predecessor explains a replaced part.
	isShared := slices.ContainsFunc(s.superseded, func(older *history) bool {
		return older.runID == current.runID && older.overlaps(current, received.receivedAt)
	})
	switch comparison := compareListing(current, received, files); {
	case !isShared && current.isOpenSegmentRestartedBy(received, files) && !comparison.isRestart():
		// A history starts with a complete segment, so the new process's parts stay stored until it lists one.
		current.open.isRelisted = true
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
	case comparison.isRestart() && !comparison.mayBeOvertaken(current, received, received.receivedAt),
		current.isOutlivedBy(s.candidate, received, comparison):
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
		current.merge(received)
		if comparison.advances {
			// The body that shows a second encoder may follow a listing of the first.
			if s.candidate == nil || len(s.deferred) > 0 || received.receivedAt.Sub(s.candidate.receivedAt) > settleDelay {
				s.candidate, s.deferred = nil, nil
			}
		} else if comparison.mayBeRestart() && !received.isEnded && !slices.Contains(s.deferred, s.candidate) {
			s.candidate = received
		}
	}
}

// findRepetitionEnd returns the number after the leading entries of received whose bodies equal those that h has paired, or 0.
// A second encoder with the same input sends them. A restarted one would list from its first number.
func (h *history) findRepetitionEnd(received *listing, files *fileStore) (end uint64) {
	if !h.isEnded || len(received.entries) < h.listedCount || received.getFirstNumber() <= h.firstListing.getFirstNumber() {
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
		if compared := compareListing(s.getHistory(), held, files); (compared.hasReplacedSection || compared.breaksTimestamps) && compared.isRestart() {
			s.startHistory(held)
		}
	}
	switch {
	case s.candidate == nil:
	case now.Sub(s.candidate.receivedAt) > candidateTimeout:
		s.candidate = nil
	default:
		candidate, compared := s.candidate, compareListing(s.getHistory(), s.candidate, files)
		if compared.isRestart() && !compared.mayBeOvertaken(s.getHistory(), candidate, now) {
			floor := s.getHistory().findRepetitionEnd(candidate, files)
			s.startHistory(candidate).raiseFloor(floor)
		}
	}
}

func (s *source) startHistory(newest *listing) *history {
	listings := append(slices.DeleteFunc(s.deferred, func(earlier *listing) bool {
		return earlier.getLastNumber() >= newest.getLastNumber() || newest.receivedAt.Sub(earlier.receivedAt) > candidateTimeout
	}), newest)
	first := listings[0]
	started := &history{
		path: s.path, runID: first.runID, firstOrder: first.order, firstListing: first, startedAt: first.receivedAt,
		encoderStartedAt: first.receivedAt, files: map[string]*file{}, foreignChecksums: map[string]uint32{},
	}
	for _, listed := range listings {
		listed.alternative = nil
		started.merge(listed)
	}
	s.supersedeHistory(started)
	return started
}
