package hlspush

import "slices"

// discardReplacedSections removes the restored initialization sections of owner if its encoder may have replaced them
// while the publisher was down, although its numbers continue. body is the segment of sample, the first that was paired.
//
// An fMP4 muxer has one section and numbers its fragments upwards, so a lower number shows another muxer. Without such
// numbers, a section may change at any discontinuity.
func (a *Adapter) discardReplacedSections(owner *source, sample *entry, body *file) {
	saved, isSaved := a.restored.Anchors[owner.path]
	if !isSaved || a.wasIdle || !owner.hasMissedStart || saved.DiscontinuitySequence == nil {
		return
	}
	current := owner.getHistory()
	mayHaveChanged := current.getLastEntry().discontinuitySequence > *saved.DiscontinuitySequence || current.hasDiscontinuityAfter(saved.Number)
	if sequence, _ := readFragmentNumbers(body.data); sequence > 0 && saved.FragmentNumber > 1 && sample.number > saved.Number {
		mayHaveChanged, owner.hasSameMuxer = sequence < saved.FragmentNumber, sequence >= saved.FragmentNumber
	}
	for path, stored := range a.files.files {
		if mayHaveChanged && !stored.knownAt.IsZero() && !stored.knownAt.After(a.restored.ObservedAt) && slices.Contains(current.getLastEntry().initPaths, path) {
			a.files.remove(path)
			a.files.revision++
		}
	}
}

func (h *history) hasDiscontinuityAfter(number uint64) bool {
	return slices.ContainsFunc(h.entries, func(listed *entry) bool { return listed.discontinuity && listed.number > number })
}

// reportUnverifiedFiles names the restored files of the first segment of owner that nothing shows to be current.
func (a *Adapter) reportUnverifiedFiles(owner *source) {
	first := owner.firstAppended
	report := func(kind string, paths []string) {
		if stored := a.files.files[a.files.resolvePath(paths)]; stored != nil && !stored.knownAt.IsZero() {
			a.output.ReportProblem("%s uses the stored %s %s; if the encoder replaced it while the publisher was down, have it resend the file", owner.path, kind, stored.path)
		}
	}
	if !owner.hasSameMuxer {
		report(kindSection, first.initPaths)
	}
	for _, key := range first.keys {
		if !first.hasEncryptedParts { // verifyRestoredKeys checks AES-128.
			report(kindKey, key.paths)
		}
	}
}
