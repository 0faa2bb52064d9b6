package sequencer

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// maxListedDateRangeBytes bounds the date ranges of one record, and so what they add to each playlist.
	maxListedDateRangeBytes = 64 << 10
	// maxEndedDateRangeCount bounds the ranges that stay listed only because the encoder still lists them.
	maxEndedDateRangeCount = 32
	// MaxAnnouncedDateRangeCount bounds the tags that an input reads from a playlist.
	MaxAnnouncedDateRangeCount = 2048
	maxKnownDateRangeCount     = 2 * MaxAnnouncedDateRangeCount
	maxSourceLineCount         = 8
)

// dateRangeTracker holds the date ranges of a track. Each record lists those that a viewer who starts there needs: new tags in
// its Tags, and the others in its OpenDateRanges, because the segment that a tag came with leaves the window before the range
// ends (HLS section 6.2.2). See journal/design/ingest/date-ranges.md.
type dateRangeTracker struct {
	ranges []*dateRange // oldest first
	// rangesByLine indexes ranges by their sourceLines.
	rangesByLine map[string]*dateRange
	problems     []string
}

// restore remembers the ranges of the record that an earlier writer sealed last.
func (t *dateRangeTracker) restore(head *segment.Record) {
	*t = dateRangeTracker{}
	for _, line := range slices.Concat(head.OpenDateRanges, head.Tags) {
		if playlist.IsDateRange(line) {
			t.readTag(announcement{line: line})
		}
	}
	for _, restored := range t.ranges {
		restored.sourceID, restored.listedCount, restored.lastMSN = "", len(restored.lines), head.MSN
		restored.isAnnounced, restored.hasNewTag = true, false
	}
	t.problems = nil
}

// annotate sets record.Tags and record.OpenDateRanges, and returns the problems to report. tags are the segment's own tags.
// Unless record is a gap, announced holds all date ranges that the encoder's playlist had up to the segment.
func (t *dateRangeTracker) annotate(record *segment.Record, tags []string, announced []announcement) (problems []string) {
	for _, known := range t.ranges {
		known.isAnnounced = known.isAnnounced && record.Kind == segment.KindGap
	}
	for _, next := range announced {
		t.readTag(next)
	}
	owners := make([]*dateRange, len(tags))
	for index, line := range tags {
		if playlist.IsDateRange(line) {
			owners[index] = t.readTag(announcement{line: line})
		}
	}
	t.forgetRanges(record)
	newLines := t.listRanges(record)
	for _, known := range t.ranges {
		if !slices.Contains(owners, known) {
			record.Tags = append(record.Tags, newLines[known]...)
		}
	}
	for index, line := range tags { // The segment's own tags keep their order.
		if !playlist.IsDateRange(line) {
			record.Tags = append(record.Tags, line)
		}
		record.Tags = append(record.Tags, newLines[owners[index]]...)
		delete(newLines, owners[index])
	}
	problems, t.problems = t.problems, nil
	return problems
}

func (t *dateRangeTracker) reportProblem(subject *dateRange, format string, arguments ...any) {
	t.problems = append(t.problems, fmt.Sprintf("date range %.100q ", subject.union.Get("ID"))+fmt.Sprintf(format, arguments...))
}

// readTag applies next to its range, and returns that, or nil if next is invalid.
func (t *dateRangeTracker) readTag(next announcement) *dateRange {
	if known := t.rangesByLine[next.line]; known != nil {
		if known.isAnnounced = true; known.sourceID == "" {
			known.sourceID = known.union.Get("ID")
		}
		return known
	}
	tag, err := parseDateRangeTag(next.line)
	if err != nil {
		return nil
	}
	line, start := next.line, tag.getDate("START-DATE")
	owner := t.findRange(tag, start)
	if owner == nil && tag.Has("SCTE35-IN") && !tag.Has("SCTE35-OUT") {
		if owner, tag = t.endBreak(tag, start, next.breakIDPrefix); owner != nil {
			line = playlist.FormatDateRange(tag.Attributes)
		}
	}
	if owner == nil {
		owner = t.addRange(tag, start)
	}
	isInherited := owner.sourceID == ""
	if isInherited {
		owner.sourceID, owner.sourceStart = tag.Get("ID"), start
	}
	if owner.countBytes() > maxDateRangeSize {
		t.reportProblem(owner, "gets no further tag: its tags exceed the limit of %d bytes", maxDateRangeSize)
	} else if changedNames := owner.addTag(tag, line); len(changedNames) > 0 && !isInherited && next.breakIDPrefix == "" {
		t.reportProblem(owner, "keeps its first value of %.200s, which HLS forbids to change: give a new range a new ID", strings.Join(changedNames, " and "))
	}
	if name := tag.findRelativeURI(); name != "" {
		t.reportProblem(owner, "has a relative %s, which players will request from an edge in vain: write an absolute URI", name)
	}
	if len(owner.sourceLines) == maxSourceLineCount {
		delete(t.rangesByLine, owner.sourceLines[0])
	}
	if t.rangesByLine == nil {
		t.rangesByLine = map[string]*dateRange{}
	}
	t.rangesByLine[next.line], owner.sourceLines, owner.isAnnounced = owner, appendBounded(owner.sourceLines, next.line, maxSourceLineCount), true
	return owner
}

// formatDistinctID returns the ID of a range that starts at start, if a restarted encoder has used id before.
func formatDistinctID(id string, start time.Time) string {
	return id + "-" + strconv.FormatInt(start.UnixMilli(), 10)
}

// findRange returns the range that tag, whose START-DATE is start, belongs to, or nil.
func (t *dateRangeTracker) findRange(tag dateRangeTag, start time.Time) *dateRange {
	id := tag.Get("ID")
	for _, known := range slices.Backward(t.ranges) {
		if known.sourceID == id && (start.IsZero() || known.sourceStart.IsZero() || start.Equal(known.sourceStart)) {
			return known
		}
	}
	// A standby's encoder has its own clock, and may have its own IDs. An equal ID is the better evidence.
	var sameCue *dateRange
	for _, known := range t.ranges {
		if isNear := start.IsZero() || known.start.Sub(start).Abs() < maxCueSkew; known.sourceID != "" || !isNear {
			continue
		}
		if knownID := known.union.Get("ID"); knownID == id || knownID == formatDistinctID(id, known.start) {
			return known
		} else if sameCue == nil && known.union.hasSameCue(tag) {
			sameCue = known
		}
	}
	return sameCue
}

// endBreak finds the ad break that tag ends although its ID is unknown. If the publisher wrote tag, which idPrefix shows, it returns
// that break and the tag to add to it. An encoder's own tag stays a range of its own, and the break only stops applying.
func (t *dateRangeTracker) endBreak(tag dateRangeTag, start time.Time, idPrefix string) (*dateRange, dateRangeTag) {
	end, isStated := tag.findEnd(start)
	if !isStated {
		end = start
	} else if idPrefix == "" {
		return nil, tag // It describes a whole break by itself.
	}
	for _, known := range slices.Backward(t.ranges) {
		if !known.union.Has("SCTE35-OUT") || !known.start.Before(end) || !strings.HasPrefix(known.union.Get("ID"), idPrefix) {
			continue
		}
		knownEnd, _ := known.computeEnd()
		isRepeated := known.union.hasSameCue(tag) && knownEnd.Sub(end).Abs() < maxCueSkew
		if isOpen := known.isOpenBreak(end); idPrefix == "" && isOpen {
			known.successorStart = end
		} else if idPrefix != "" && (isOpen || isRepeated) {
			duration := playlist.Attribute{Name: "DURATION", Value: fmt.Sprintf("%.3f", end.Sub(known.start).Seconds())}
			return known, dateRangeTag{tag.With(duration)}
		}
		break // An older break that is still open has lost its own end.
	}
	return nil, tag
}

// addRange returns a new range, without tags, for tag.
func (t *dateRangeTracker) addRange(tag dateRangeTag, start time.Time) *dateRange {
	id := tag.Get("ID")
	added := &dateRange{start: start, sourceID: id, sourceStart: start}
	endAtSuccessor := func(earlier *dateRange, attributes dateRangeTag, laterStart time.Time) {
		isSooner := earlier.successorStart.IsZero() || laterStart.Before(earlier.successorStart)
		if attributes.Has("END-ON-NEXT") && laterStart.After(earlier.start) && isSooner {
			earlier.successorStart = laterStart
		}
	}
	for _, known := range t.ranges {
		if known.sourceID == id || known.union.Get("ID") == id {
			added.union.Attributes = playlist.Attributes{}.WithQuoted("ID", formatDistinctID(id, start))
		}
		if known.union.Get("CLASS") == tag.Get("CLASS") {
			endAtSuccessor(known, known.union, start)
			endAtSuccessor(added, tag, known.start)
		}
	}
	t.ranges = append(t.ranges, added)
	return added
}

// forgetRanges removes the ranges that no playlist lists any more and no tag can extend, and the oldest above the limit.
func (t *dateRangeTracker) forgetRanges(record *segment.Record) {
	excessCount := len(t.ranges) - maxKnownDateRangeCount
	t.ranges = slices.DeleteFunc(t.ranges, func(known *dateRange) bool {
		applies := known.appliesFrom(record.ProgramDateTime)
		if applies || known.isAnnounced || known.isOpenBreak(record.ProgramDateTime) {
			known.lastMSN = record.MSN
		}
		if isEvicted := excessCount > 0 && !known.isAnnounced; !isEvicted && known.lastMSN+historyLength >= record.MSN {
			return false
		}
		if excessCount--; applies {
			t.reportProblem(known, "is no longer listed: a rendition has more than %d date ranges", maxKnownDateRangeCount)
		}
		for _, line := range known.sourceLines {
			delete(t.rangesByLine, line)
		}
		return true
	})
}

// listRanges sets record.OpenDateRanges, and returns the lines of each range that the previous record lacked. If the ranges
// exceed the limit, those that start last wait until earlier ones have ended.
func (t *dateRangeTracker) listRanges(record *segment.Record) (newLines map[*dateRange][]string) {
	var applying, ended []*dateRange
	for _, known := range t.ranges {
		if known.appliesFrom(record.ProgramDateTime) {
			applying = append(applying, known)
		} else if known.hasNewTag || known.isAnnounced && known.listedCount > 0 {
			ended = append(ended, known)
		}
	}
	slices.SortStableFunc(applying, func(a, b *dateRange) int { return a.start.Compare(b.start) })
	slices.SortStableFunc(ended, func(a, b *dateRange) int { return b.start.Compare(a.start) })
	remainingBytes, isListed := maxListedDateRangeBytes, map[*dateRange]bool{}
	for index, known := range slices.Concat(applying, ended) {
		switch endedIndex := index - len(applying); {
		case endedIndex >= maxEndedDateRangeCount && !known.hasNewTag:
		case known.countBytes() <= remainingBytes:
			remainingBytes, isListed[known] = remainingBytes-known.countBytes(), true
		case endedIndex < 0 && known.start.Before(getEndDate(record)) && !known.isOmissionReported:
			known.isOmissionReported = true
			t.reportProblem(known, "has started and is not listed: the ranges in progress exceed the limit of %d bytes", maxListedDateRangeBytes)
		}
	}
	newLines = map[*dateRange][]string{}
	for _, known := range t.ranges {
		if known.hasNewTag = false; !isListed[known] {
			known.listedCount = 0
			continue
		}
		record.OpenDateRanges = append(record.OpenDateRanges, known.lines[:known.listedCount]...)
		newLines[known], known.listedCount = known.lines[known.listedCount:], len(known.lines)
	}
	return newLines
}
