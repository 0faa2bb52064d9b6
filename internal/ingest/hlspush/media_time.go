package hlspush

import (
	"slices"
	"time"
)

// A playlist has durations and perhaps dates, but no media time. Within a history the durations add up. A history's
// first segment, and its first after unlisted ones, is located relative to the other sources of its run.

const (
	// maxArrivalError is how far a source may trail or lead the others for its numbers to count as evidence of its time.
	maxArrivalError = 10 * time.Second
	// maxExtrapolatedCount bounds the unlisted entries after a restored anchor.
	maxExtrapolatedCount = 16
	// maxFrameDuration is how much regular durations vary, because segments hold whole frames.
	maxFrameDuration = 50 * time.Millisecond
)

// Anchor gives the media time of one entry of a history.
type Anchor struct {
	Number   uint64        `json:"number"`
	Start    time.Duration `json:"start"`
	Duration time.Duration `json:"duration"`
	// Date is the entry's program date-time, or zero.
	Date time.Time `json:"date,omitzero"`
	// DiscontinuitySequence is the encoder's. It is nil in a snapshot of an earlier release.
	DiscontinuitySequence *uint64 `json:"discontinuity_sequence,omitempty"`
	// FragmentNumber is the first result of readFragmentNumbers.
	FragmentNumber uint64 `json:"fragment_number,omitempty"`
}

// convertDate returns the media time of date, and false if either it or the anchor's date is unknown.
func (a *Anchor) convertDate(date time.Time) (time.Duration, bool) {
	return a.Start + date.Sub(a.Date), !date.IsZero() && !a.Date.IsZero()
}

// reaches reports whether the time from the anchor to the entries of h is known: h lists the anchor's entry or,
// if mayExtrapolate, follows it closely with regular durations.
func (a *Anchor) reaches(h *history, mayExtrapolate bool) bool {
	if listed := h.findEntry(a.Number); listed != nil {
		return listed.duration == a.Duration && listed.programDateTime.Equal(a.Date)
	}
	return mayExtrapolate && a.Number < h.entries[0].number && h.entries[0].number-a.Number <= maxExtrapolatedCount && a.matchesDurations(h)
}

// matchesDurations reports whether every entry of h has the anchor's duration, within maxFrameDuration.
func (a *Anchor) matchesDurations(h *history) bool {
	return !slices.ContainsFunc(h.entries, func(listed *entry) bool { return (listed.duration - a.Duration).Abs() > maxFrameDuration })
}

// measureInterval returns the media time from the start of the entry number from to that of to.
// An entry that was never listed counts with the mean duration.
func (h *history) measureInterval(from, to uint64) time.Duration {
	if to < from {
		return -h.measureInterval(to, from)
	}
	var interval, totalDuration time.Duration
	unlistedCount := min(to-from, maxCountedNumber)
	for _, listed := range h.entries {
		if totalDuration += listed.duration; from <= listed.number && listed.number < to {
			interval += listed.duration
			unlistedCount--
		}
	}
	return interval + totalDuration/time.Duration(len(h.entries))*time.Duration(unlistedCount)
}

// listDurationsBefore returns the sequencer.Media.PrecedingDurations of the entry number.
func (h *history) listDurationsBefore(number uint64) (durations []time.Duration) {
	endIndex, _ := h.search(number)
	for _, listed := range slices.Backward(h.entries[max(0, endIndex-maxExtrapolatedCount):endIndex]) {
		if number--; listed.number != number {
			break
		}
		durations = append(durations, listed.duration)
	}
	return durations
}

// getStart returns the media time of the entry number according to the durations. h must have an anchor.
func (h *history) getStart(number uint64) time.Duration {
	return h.anchor.Start + h.measureInterval(h.anchor.Number, number)
}

// listAnchoredSources returns the sources that have a media time in shared.
func (a *Adapter) listAnchoredSources(shared *run) []*source {
	return slices.DeleteFunc(a.listSources(), func(other *source) bool {
		current := other.getHistory()
		return current == nil || current.run != shared || current.anchor == nil
	})
}

// locateEntry returns the media time of next, the entry of current that is appended next.
func (a *Adapter) locateEntry(owner *source, current *history, next *entry) time.Duration {
	if current.anchor == nil {
		return a.locateFirstEntry(owner, current, next)
	}
	start := current.getStart(next.number)
	datedStart, isDated := current.anchor.convertDate(next.programDateTime)
	if current.hasUnlistedBefore(next.number) {
		if siblingStart, isFound := a.findSiblingStart(owner, current, next, start); isFound {
			return siblingStart
		}
		if interval, isFound := a.findUnlistedInterval(current, next); isFound {
			start = current.anchor.Start + interval
		}
	}
	// Dates correct the rounding of EXTINF. A greater difference is a step of the encoder's clock.
	if isDated && (datedStart-start).Abs() < (start-current.anchor.Start)/2 {
		return datedStart
	}
	return start
}

// locateFirstEntry returns the result of findFirstStart, and relates the run to the restored snapshot by it.
func (a *Adapter) locateFirstEntry(owner *source, current *history, first *entry) time.Duration {
	start, _ := a.findFirstStart(owner, current, first)
	if savedStart, isSaved := a.findSavedStart(owner, current, first); isSaved && current.run.snapshotOffset == nil {
		current.run.snapshotOffset = new(start - savedStart)
	}
	return start
}

// awaitsTimelyListings reports whether only the time of arrival locates first, after a restart of the publisher, and
// the listings that would show it may have waited in the listen backlog. It waits for one segment at most.
func (a *Adapter) awaitsTimelyListings(owner *source, current *history, first *entry, now time.Time) bool {
	backlogEnd := a.firstListedAt.Add(settleDelay)
	if !a.isRestored || !owner.hasMissedStart || owner.isSubtitles || a.isDraining || current.isFull() || now.Sub(backlogEnd) > min(first.duration, a.restored.LongestDurations[owner.path])+maxFrameDuration {
		return false
	}
	isTimely := func(listed *source) bool { return listed.getHistory().getLastEntry().listedAt.After(backlogEnd) }
	_, isFromArrival := a.findFirstStart(owner, current, first)
	return isFromArrival && (!isTimely(owner) || !slices.ContainsFunc(a.listAnchoredSources(current.run), isTimely))
}

// findFirstStart uses the best evidence that it has: the dates, a rendition with the same cuts, the media times
// from before a restart of the publisher, the start of the run, and otherwise the time of arrival.
func (a *Adapter) findFirstStart(owner *source, current *history, first *entry) (start time.Duration, isFromArrival bool) {
	others := a.listAnchoredSources(current.run)
	sinceFirstListed := current.measureInterval(current.entries[0].number, first.number)
	if len(others) == 0 {
		return sinceFirstListed, false
	}
	estimate := estimateStartFromArrival(current, first, others)
	for _, other := range others {
		if datedStart, isDated := other.getHistory().anchor.convertDate(first.programDateTime); isDated && (datedStart-estimate).Abs() < maxSegmentDuration {
			return datedStart, false
		}
	}
	if siblingStart, isFound := a.findSiblingStart(owner, current, first, estimate); isFound {
		return siblingStart, false
	}
	if savedStart, isSaved := a.findSavedStart(owner, current, first); isSaved && current.run.snapshotOffset != nil {
		return savedStart + *current.run.snapshotOffset, false
	}
	for _, other := range others {
		nearest := min(max(other.getHistory().getLastNumber(), current.entries[0].number), current.getLastNumber())
		start := other.getHistory().getStart(nearest) + current.measureInterval(nearest, first.number)
		if a.hadEqualNumbers(owner, other) && (start-estimate).Abs() < maxArrivalError {
			return start, false
		}
	}
	for _, other := range others {
		if reference := other.getHistory(); current.listsRunStart() && reference.listsRunStart() {
			if start := reference.getStart(reference.entries[0].number) + sinceFirstListed; (start - estimate).Abs() < maxArrivalError {
				return start, false
			}
		}
	}
	for _, other := range others {
		// A timely arrival is more precise than the mean duration of unlisted entries. A greater difference shows that
		// a playlist was delayed, as in the listen backlog of a publisher that starts slowly.
		start, isKnown := a.extrapolateStart(owner, current, first, other)
		if difference := (start - estimate).Abs(); isKnown && settleDelay < difference && difference < maxArrivalError {
			return start, false
		}
	}
	return estimate, true
}

// extrapolateStart locates first, an entry of current, relative to other by the anchors that both had before a restart of
// the publisher. It returns false unless their encoder still runs, and both had regular durations before and after the outage.
func (a *Adapter) extrapolateStart(owner *source, current *history, first *entry, other *source) (time.Duration, bool) {
	isRegular := func(checked *source, listed *history) bool {
		saved, isSaved := a.restored.Anchors[checked.path]
		return isSaved && !listed.hasChangedRun && a.isPreviousEncoder(checked, listed) && saved.reaches(listed, true) &&
			slices.Contains(a.restored.RegularPaths, checked.path)
	}
	if !isRegular(owner, current) || !isRegular(other, other.getHistory()) {
		return 0, false
	}
	own, reference := a.restored.Anchors[owner.path], a.restored.Anchors[other.path]
	return other.getHistory().getStart(reference.Number) + own.Start - reference.Start + current.measureInterval(own.Number, first.number), true
}

// listsRunStart reports whether the oldest entry of h is the first of its encoder process.
func (h *history) listsRunStart() bool {
	oldestNumber := h.entries[0].number
	wasListedAlone := len(h.firstListing.entries) == 1 && oldestNumber == h.firstListing.getFirstNumber()
	return !h.hasChangedRun && (oldestNumber == 0 || wasListedAlone)
}

// findSavedStart returns the media time that next would have had in the previous process of the publisher.
func (a *Adapter) findSavedStart(owner *source, current *history, next *entry) (time.Duration, bool) {
	saved, isSaved := a.restored.Anchors[owner.path]
	if !isSaved || current.restart != nil || current.hasChangedRun || !saved.reaches(current, a.restored.IsBurst) {
		return 0, false
	}
	return saved.Start + current.measureInterval(saved.Number, next.number), true
}

// hadEqualNumbers reports whether one number stood for one media time in both sources before a restart of the publisher,
// and their encoder still runs. A source that trails another by a whole playlist lists none of its numbers.
func (a *Adapter) hadEqualNumbers(owner, other *source) bool {
	own, reference := a.restored.Anchors[owner.path], a.restored.Anchors[other.path]
	offset := own.Start - reference.Start - time.Duration(own.Number-reference.Number)*own.Duration
	return own.Duration > 0 && own.Duration == reference.Duration && offset.Abs() < maxFrameDuration &&
		a.isPreviousEncoder(owner, owner.getHistory()) && a.isPreviousEncoder(other, other.getHistory())
}

// findSiblingStart locates next by a rendition of the same type that lists one of its numbers with the same duration.
// The result is within maxArrivalError of estimate.
func (a *Adapter) findSiblingStart(owner *source, current *history, next *entry, estimate time.Duration) (time.Duration, bool) {
	for _, other := range a.listAnchoredSources(current.run) {
		sibling := other.getHistory()
		if other == owner || sibling.hasChangedRun != current.hasChangedRun || a.uploaded.getMediaType(other.path) != a.uploaded.getMediaType(owner.path) {
			continue
		}
		for _, own := range slices.Backward(current.entries) {
			if shared := sibling.findEntry(own.number); shared != nil && shared.duration == own.duration {
				if start := sibling.getStart(own.number) + current.measureInterval(own.number, next.number); (start - estimate).Abs() < maxArrivalError {
					return start, true
				}
				break
			}
		}
	}
	return 0, false
}

// findUnlistedInterval returns the media time from the anchor of current to next according to a rendition of any type
// that has the same cuts there, as subtitles have those of their video.
func (a *Adapter) findUnlistedInterval(current *history, next *entry) (time.Duration, bool) {
	for _, other := range a.listAnchoredSources(current.run) {
		if sibling := other.getHistory(); sibling.listsRange(current.anchor.Number, next.number) && current.hasSameCuts(sibling) {
			return sibling.measureInterval(current.anchor.Number, next.number), true
		}
	}
	return 0, false
}

// listsRange reports whether h has an entry for every number from first to last.
func (h *history) listsRange(first, last uint64) bool {
	firstIndex, hasFirst := h.search(first)
	lastIndex, hasLast := h.search(last)
	return hasFirst && hasLast && uint64(lastIndex-firstIndex) == last-first
}

// hasSameCuts reports whether each number from the anchor of h onward that both histories list has one duration.
func (h *history) hasSameCuts(other *history) bool {
	anchorIndex, _ := h.search(h.anchor.Number)
	return !slices.ContainsFunc(h.entries[anchorIndex:], func(own *entry) bool {
		shared := other.findEntry(own.number)
		return shared != nil && shared.duration != own.duration
	})
}

// estimateStartFromArrival assumes that every source lists a segment as soon as it ends. The reference is the one
// of others that listed last.
func estimateStartFromArrival(current *history, first *entry, others []*source) time.Duration {
	reference := slices.MaxFunc(others, func(a, b *source) int {
		return a.getHistory().getLastEntry().listedAt.Compare(b.getHistory().getLastEntry().listedAt)
	}).getHistory()
	end := reference.getStart(reference.getLastNumber()+1) + current.getLastEntry().listedAt.Sub(reference.getLastEntry().listedAt)
	return end - current.measureInterval(first.number, current.getLastNumber()+1)
}
