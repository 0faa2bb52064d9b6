package sequencer

import "slices"

// replacedTracks describes the tracks of one mediaType that all left the ladder at the start of a period. Edges redirect their
// viewers to the period's other tracks of that type, which must therefore continue above their MSNs.
type replacedTracks struct {
	names   []string
	nextMSN uint64
}

// findReplacedTracks returns the replacedTracks of a period that starts now. It omits each type of which a track continues.
func (s *Sequencer) findReplacedTracks() map[mediaType]replacedTracks {
	listed := slices.DeleteFunc(s.listTracks(), func(current *track) bool {
		return !current.isOpen() || current.isStopped() || current.head.IsWithdrawn()
	})
	sequences := map[mediaType]uint64{}
	for _, current := range listed {
		sequences[current.mediaType] = max(sequences[current.mediaType], current.head.DiscontinuitySequence)
	}
	// A track that left the ladder earlier has an older sequence number until its gaps begin.
	listed = slices.DeleteFunc(listed, func(current *track) bool { return current.head.DiscontinuitySequence < sequences[current.mediaType] })
	byType := map[mediaType]replacedTracks{}
	for _, current := range listed {
		replaced := byType[current.mediaType]
		byType[current.mediaType] = replacedTracks{append(replaced.names, current.name), max(replaced.nextMSN, current.head.MSN+1)}
	}
	for _, current := range listed {
		if _, isDeclared := s.declaredTypes[current.name]; isDeclared {
			delete(byType, current.mediaType)
		}
	}
	return byType
}

// getReplacementMSN returns the least MSN that owner may have in target because it replaces other tracks, or 0.
func (s *Sequencer) getReplacementMSN(owner *track, target *period) uint64 {
	replaced := target.replaced[owner.mediaType]
	if _, isDeclared := s.declaredTypes[owner.name]; !isDeclared || slices.Contains(replaced.names, owner.name) {
		return 0
	}
	return replaced.nextMSN
}

// closeWithdrawnSegments ends, with an empty part, the open segment of each track that run has left out of the ladder. Its
// viewers are redirected at once, and would otherwise skip that segment, which only its first gap would close.
func (s *Sequencer) closeWithdrawnSegments(run *Run) {
	for _, current := range s.listTracks() {
		if _, isDeclared := s.declaredTypes[current.name]; !isDeclared && current.next.Part > 0 && len(current.queue) == 0 && current.period != nil && current.period.run != run {
			head := current.head
			closing := &Media{Run: current.period.run, Start: current.end, Part: current.next.Part, PartTarget: head.PartTarget, IngestedAt: head.IngestedAt}
			s.sealLaterPart(current, closing, current.period, head.IngestedAt)
		}
	}
}
