package hlspush

import (
	"cmp"
	"slices"
	"time"
)

// Each of two encoder processes that upload under the same names lists its own numbers in order, however late. That
// identifies a listing unless both are at the same number, as when one pauses and the other reaches its position. Their
// uploads are then alike in all but their media, so they are held until the processes' clocks tell them apart.

// maxReorderedCount is how many segments a listing may skip when a process sends its backlog on several connections.
const maxReorderedCount = 3

// tie holds the listings that either the current history of a source or rival may have sent.
type tie struct {
	rival *history
	// listings is in the order of arrival, and not empty.
	listings []*listing
	// deadline is when both processes would have uploaded the first segment of the tie.
	deadline time.Time
	// collidedAt is when two different bodies last arrived under one name, or zero.
	collidedAt time.Time
	// isSynchronous is true if both processes have listed one number at the same time, so that their clocks are alike.
	isSynchronous bool
	isReported    bool
}

// haveOtherFiles reports whether two processes use different bytes under one path. One that has not used a path yet is
// taken to have sent the stored file.
func (s *fileStore) haveOtherFiles(first, second *process) bool {
	for _, pair := range [][2]*process{{first, second}, {second, first}} {
		for path, own := range pair[0].files {
			if other := cmp.Or(pair[1].files[path].file, s.files[path]); other != nil && other.checksum != own.checksum {
				return true
			}
		}
	}
	return false
}

// encoderClock tells when a process lists its segments if nothing delays it.
type encoderClock struct {
	// dueAt is that time for the segment number. It is zero before the first listing.
	number uint64
	dueAt  time.Time
	// arrivedAt is when its listing did arrive.
	arrivedAt time.Time
	// isFast is true if that segment was early, as from an encoder that is faster than real time.
	isFast bool
}

func (l *listing) getArrivalTime() time.Time { return l.receivedAt.Add(-l.readDelay) }

// predictListingTime returns when the clock of the process of h has it list the segment number.
func (h *history) predictListingTime(number uint64) time.Time {
	return h.process.clock.dueAt.Add(h.measureInterval(h.process.clock.number+1, number+1))
}

// measureClockLead is like measureLead, but is not misled by the delay of earlier listings.
func (h *history) measureClockLead(received *listing) time.Duration {
	return h.predictListingTime(received.getLastNumber()).Sub(received.getArrivalTime()) + received.measureOpenParts()
}

// updateClock applies received, which has been merged into h, to the clock of its process.
func (h *history) updateClock(received *listing) {
	const recoveryDivisor = 10 // A delay that lasts becomes the encoder's normal timing.
	clock, duration := &h.process.clock, h.getLastEntry().duration
	updated := encoderClock{number: received.getLastNumber(), dueAt: received.getArrivalTime(), arrivedAt: received.getArrivalTime()}
	if !clock.dueAt.IsZero() {
		if updated.number <= clock.number {
			return
		}
		lead := h.predictListingTime(updated.number).Sub(updated.dueAt)
		recovery := min(updated.arrivedAt.Sub(clock.arrivedAt), duration) / recoveryDivisor
		updated.dueAt, updated.isFast = updated.dueAt.Add(min(0, lead+recovery)), lead > duration/2
	}
	*clock = updated
}

// isAdvancedBy reports whether received has a later segment than h, or further parts of its next one.
func (h *history) isAdvancedBy(received *listing) bool {
	if received.getLastNumber() != h.getLastNumber() || received.open == nil {
		return received.getLastNumber() > h.getLastNumber()
	}
	return h.open == nil || h.open.number < received.open.number || len(h.open.parts) < len(received.open.parts)
}

// isContinuedOnTime reports whether received, whose comparison with h is compared, extends h when its process is due.
// A process that has restarted with the same numbers would be later.
func (h *history) isContinuedOnTime(received *listing, compared comparison) bool {
	return h.isAdvancedBy(received) && !h.isEnded && compared.matchCount > 0 && !compared.hasConflict && h.measureClockLead(received).Abs() < settleDelay
}

// startsAfter reports whether received lists a segment from before the first of the process of h, and so is another's.
func (h *history) startsAfter(received *listing) bool {
	first := h.process.first.firstListing
	return len(first.entries) == 1 && received.getFirstNumber() < first.getFirstNumber()
}

// isTooEarly reports whether the process of h runs in real time, and cannot have produced received yet.
func (h *history) isTooEarly(received *listing) bool {
	return !h.process.clock.isFast && h.measureClockLead(received) >= h.getLastEntry().duration*3/4
}

// hasOverlapped reports whether the processes of h and current are known to have run at once. A restarted live encoder
// needs a whole segment duration for its first listing.
func (h *history) hasOverlapped(current *history) bool {
	interval := current.process.first.firstListing.getArrivalTime().Sub(h.process.clock.arrivedAt)
	return h.process != current.process && (h.process.isReported || interval < h.getLastEntry().duration*3/4)
}

// runsBeside reports whether the process of h was still listing when that of current last did.
func (h *history) runsBeside(current *history) bool {
	last := h.getLastEntry()
	return current.getLastEntry().listedAt.Sub(last.listedAt) < last.duration*3/2 && (h.process.isReported || last.listedAt.Sub(current.startedAt).Abs() < last.duration*3/2)
}

// findRival returns a superseded history whose process may have sent received, or nil.
func (s *source) findRival(received *listing, files *fileStore) *history {
	section := files.files[files.resolvePath(received.entries[0].initPaths)]
	if section != nil && section.order > s.getHistory().firstOrder && !slices.ContainsFunc(s.superseded, func(other *history) bool { return other.firstOrder > section.order }) &&
		!s.getHistory().isAdvancedBy(received) {
		return nil // A new process has sent the section, and its first listing was lost.
	}
	for _, other := range slices.Backward(s.superseded) {
		last := other.getLastEntry()
		isOvertaken := received.getLastNumber() <= last.number && received.receivedAt.Sub(last.listedAt) < settleDelay
		continues := other.isAdvancedBy(received) && len(received.entries) >= other.listedCount &&
			(received.getFirstNumber() <= last.number+1 || received.receivedAt.Sub(last.listedAt) < settleDelay)
		if (continues || isOvertaken) && (len(received.entries) > 1 || received.open != nil) && !other.isEnded && !other.isTooEarly(received) && other.process != s.getHistory().process {
			return other
		}
	}
	return nil
}

// yieldsTo reports whether received, which advances h, is certainly from the process of rival instead.
func (h *history) yieldsTo(rival *history, received *listing, files *fileStore) bool {
	return h.isTooEarly(received) && (rival.runsBeside(h) || h.isOvertakenBy(received, files))
}

// holdTiedListing adds received to the tie of s, which it may start, and reports whether it did.
func (s *source) holdTiedListing(received *listing, files *fileStore) bool {
	current := s.getHistory()
	if s.tie != nil && s.tie.isFromThirdProcess(received, current) {
		if s.tie.collidedAt.IsZero() {
			s.releaseTie(files)
		} else {
			// Nothing can identify the two processes any more.
			current.isEnded, s.tie.rival.isEnded = true, true
			s.discardTie(files)
		}
		return false
	}
	if !current.isAdvancedBy(received) {
		return false
	}
	if s.tie != nil {
		s.tie.add(received, current)
		return true
	}
	rival := s.findRival(received, files)
	if rival == nil || current.isEnded || current.yieldsTo(rival, received, files) {
		return false
	}
	if !files.haveOtherFiles(rival.process, current.process) && !current.isTooEarly(received) {
		// No segment can get a wrong file. Every restart passes its predecessor's last number, and of two encoders that stay at
		// one number the earlier upload is published. Only parts could mix.
		staysTied := rival.measureClockLead(received).Abs() < current.getLastEntry().duration*5/4
		if !rival.hasOverlapped(current) || staysTied && received.partTarget == 0 {
			return false
		}
	}
	if number := received.getLastNumber(); max(number, rival.getLastNumber())-min(number, rival.getLastNumber()) > maxReorderedCount && !current.isTooEarly(received) {
		return false
	}
	duration := current.getLastEntry().duration
	lead := min(max(0, current.measureClockLead(received), rival.measureClockLead(received)), duration)
	if lead > settleDelay {
		lead += duration / 2 // The process that is due may be late.
	}
	s.tie = &tie{rival: rival, listings: []*listing{received}, deadline: received.receivedAt.Add(lead + settleDelay)}
	return true
}

// isFromThirdProcess reports whether received is the first listing of a new process.
func (t *tie) isFromThirdProcess(received *listing, current *history) bool {
	newest := t.listings[len(t.listings)-1]
	addsPart := received.open != nil && min(len(current.entries), len(t.rival.entries)) == 1
	return len(received.entries) == 1 && len(newest.entries) > 1 && received.order > newest.order && !addsPart
}

func (t *tie) add(received *listing, current *history) {
	for _, earlier := range t.listings {
		isSecondSequence := t.rival.runsBeside(current) || current.isTooEarly(earlier) && received.receivedAt.Sub(earlier.receivedAt) > settleDelay/10
		isRecent := received.receivedAt.Sub(earlier.receivedAt) < current.getLastEntry().duration*3/2
		if isRecent && isSecondSequence && current.isTooEarly(earlier) != current.isTooEarly(received) {
			t.collidedAt = received.receivedAt
		}
		isRepeated := earlier.getLastNumber() == received.getLastNumber() && earlier.open == nil && received.open == nil && !received.isEnded
		t.isSynchronous = t.isSynchronous || isRepeated && earlier != t.listings[0] && received.receivedAt.Sub(earlier.receivedAt) < 2*settleDelay
	}
	t.listings = append(t.listings[max(0, len(t.listings)+1-maxListedCount):], received)
}

// listBodies returns the stored bodies of the newest segment of each listing of t, and of its parts.
func (t *tie) listBodies(files *fileStore) (bodies []*file) {
	for _, held := range t.listings {
		bodies = append(bodies, held.listNewestBodies(files)...)
	}
	return bodies
}

func (l *listing) listNewestBodies(files *fileStore) []*file {
	newest := l.entries[len(l.entries)-1]
	bodies, parts := []*file{files.files[files.resolvePath(newest.paths)]}, newest.parts
	if l.open != nil {
		parts = slices.Concat(parts, l.open.parts)
	}
	for _, part := range parts {
		bodies = append(bodies, files.files[files.resolvePath(part.paths)])
	}
	return slices.DeleteFunc(bodies, func(body *file) bool { return body == nil })
}

// reviewTie ends the tie of s once only one process has uploaded in time, or once the two have different numbers again.
func (s *source) reviewTie(files *fileStore, isDraining bool, now time.Time) {
	t, current := s.tie, s.getHistory()
	if t == nil {
		return
	}
	for _, body := range t.listBodies(files) {
		if body.completedAt.Sub(body.replacedAt) < current.getLastEntry().duration*3/2 {
			t.collidedAt = getLaterTime(t.collidedAt, body.completedAt)
		}
	}
	if t.collidedAt.IsZero() {
		if isDraining || !now.Before(t.deadline) || len(t.listings) == maxListedCount {
			s.releaseTie(files)
		}
		return
	}
	if !t.isReported {
		t.isReported = true
		files.reportProblem("two encoders upload the same segment numbers to %s; "+
			"segments that may be from either are not published, so stop both and start one if the stream does not continue", s.path)
	}
	newest, duration := t.listings[len(t.listings)-1], current.getLastEntry().duration
	leader, follower := t.rival, current
	if leader.measureClockLead(newest) > follower.measureClockLead(newest) {
		leader, follower = follower, leader
	}
	isAheadOfFollower := func(held *listing) bool { return follower.measureClockLead(held) > duration*5/4 }
	survivor := t.findSurvivor(current, files, now)
	switch index := slices.IndexFunc(t.listings, isAheadOfFollower); {
	case index >= 0 && now.Sub(t.listings[index].receivedAt) >= settleDelay:
		s.skipTiedListings(leader, files, isAheadOfFollower)
		var kept []*file
		for _, held := range t.listings {
			for _, body := range held.listNewestBodies(files) {
				// The leader had sent these numbers before it went ahead.
				if !isAheadOfFollower(held) && follower == current && body.startedAt.Sub(t.listings[index].receivedAt) >= settleDelay {
					kept = append(kept, body)
				}
			}
		}
		s.skipTiedListings(follower, files, func(held *listing) bool { return follower.measureClockLead(held) < duration/2 })
		s.discardTie(files, kept...)
	case survivor != nil:
		s.skipTiedListings(survivor, files, func(held *listing) bool { return held == newest })
		s.discardTie(files)
		if t.rival.isEnded, current.isEnded = survivor == current, survivor != current; survivor != current {
			s.resumeProcess(survivor, newest, files)
		}
	default:
		current.isEnded = newest.isEnded
	}
}

// findSurvivor returns the history whose process alone has sent the newest listing of t, or nil if nothing shows which.
func (t *tie) findSurvivor(current *history, files *fileStore, now time.Time) *history {
	newest, duration := t.listings[len(t.listings)-1], current.getLastEntry().duration
	if newest.isEnded || newest.receivedAt.Sub(t.collidedAt) < duration*3/2 || now.Sub(newest.receivedAt) < duration/2 {
		return nil
	}
	choose := func(isCurrent, isRival bool) *history {
		return map[[2]bool]*history{{true, false}: current, {false, true}: t.rival}[[2]bool{isCurrent, isRival}]
	}
	var byContent, byTime *history
	if body := files.files[files.resolvePath(newest.entries[len(newest.entries)-1].paths)]; body != nil {
		if offset, isKnown := readFragmentOffset(newest.getLastNumber(), body.data); isKnown {
			own, other := current.process.fragmentOffset, t.rival.process.fragmentOffset
			byContent = choose(own.matches(offset) || other.excludes(offset), other.matches(offset) || own.excludes(offset))
		}
	}
	if !t.isSynchronous {
		byTime = choose(current.measureClockLead(newest).Abs() < settleDelay, t.rival.measureClockLead(newest).Abs() < settleDelay)
	}
	if survivor := cmp.Or(byContent, byTime); survivor != nil || files.haveOtherFiles(current.process, t.rival.process) {
		return survivor
	}
	return current
}

// fragmentOffset is the difference between a process's segment numbers and its fMP4 fragment numbers.
type fragmentOffset struct {
	value uint64
	// segmentCount is the number of consecutive segments that have had it.
	segmentCount int
}

func readFragmentOffset(number uint64, body []byte) (offset uint64, isKnown bool) {
	sequence, fragmentCount := readFragmentNumbers(body)
	return number - sequence, fragmentCount == 1
}

func (o *fragmentOffset) record(number uint64, body []byte) {
	offset, isKnown := readFragmentOffset(number, body)
	if !isKnown || offset != o.value {
		*o = fragmentOffset{value: offset}
	}
	if isKnown {
		o.segmentCount++
	}
}

func (o fragmentOffset) matches(offset uint64) bool  { return o.segmentCount > 0 && o.value == offset }
func (o fragmentOffset) excludes(offset uint64) bool { return o.segmentCount > 1 && o.value != offset }

// releaseTie applies the listings of a tie that only one process has sent.
func (s *source) releaseTie(files *fileStore) {
	t, current := s.tie, s.getHistory()
	s.tie = nil
	newest := t.listings[len(t.listings)-1]
	measureError := func(h *history) time.Duration {
		return min(h.measureClockLead(newest).Abs(), h.measureLead(newest).Abs())
	}
	isRivalLive := t.rival.runsBeside(current) && current.process.hasReturned
	hasRivalCaughtUp := len(current.entries) > maxReorderedCount && current.isTooEarly(newest) && measureError(t.rival) < settleDelay
	isFromRival := measureError(t.rival) < measureError(current) && (isRivalLive || hasRivalCaughtUp)
	contradicts := func(h *history) bool {
		return h.startsAfter(t.listings[0]) || compareListing(h, t.listings[0], files).hasConflict
	}
	if contradicts(t.rival) != contradicts(current) {
		isFromRival = contradicts(current)
	}
	for _, held := range t.listings {
		if isFromRival && s.getHistory() == current {
			s.resumeProcess(t.rival, held, files)
		} else {
			s.getHistory().merge(held)
			s.getHistory().getLastEntry().wasHeld = true
		}
	}
}

// skipTiedListings advances h by the held listings that satisfy isOwn, without publishing their segments.
func (s *source) skipTiedListings(h *history, files *fileStore, isOwn func(*listing) bool) {
	clock := h.process.clock
	for _, held := range s.tie.listings {
		if isOwn(held) && !compareListing(h, held, files).hasConflict {
			h.merge(held)
			h.process.clock = clock // The other process may have sent it.
		}
	}
	if h != s.getHistory() {
		h.raiseFloor(h.getLastNumber() + 1)
	}
}

// discardTie removes the tie of s and its bodies except kept. The current process keeps the source.
func (s *source) discardTie(files *fileStore, kept ...*file) {
	for _, body := range s.tie.listBodies(files) {
		if slices.Contains(kept, body) {
			body.replacedAt, body.isFromCurrentProcess = time.Time{}, true
		} else {
			files.remove(body.path)
		}
	}
	first, last := s.tie.listings[0].getLastNumber(), s.tie.listings[0].getLastNumber()
	for _, held := range s.tie.listings {
		first, last = min(first, held.getLastNumber()), max(last, held.getLastNumber())
	}
	files.reportProblem("segments %d to %d of %s may be from either of two encoders; those whose encoder is unknown were not published", first, last, s.path)
	s.getHistory().process.hasReturned, s.tie.rival.process.isReported, s.tie = true, true, nil
	files.revision++
}
