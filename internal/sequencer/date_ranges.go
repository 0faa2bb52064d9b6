package sequencer

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// maxOpenDateRangeCount bounds the date ranges that one record carries forward. The newest stay.
	maxOpenDateRangeCount = 32
	maxDateRangeSize      = 8 << 10
	// maxKnownDateRangeCount bounds the date ranges that a track remembers.
	maxKnownDateRangeCount = 512
	// maxDateRangeDuration stands for the duration of a range with END-ON-NEXT.
	maxDateRangeDuration = 7 * 24 * time.Hour
	// maxCueSkew bounds the difference between the dates that a writer and its standby give one cue.
	maxCueSkew = 3 * time.Second
)

// ValidateDateRange checks an EXT-X-DATERANGE line. The sequencer omits a line that fails.
func ValidateDateRange(line string) error {
	_, err := parseDateRange(line)
	return err
}

// TimedDateRange is an EXT-X-DATERANGE tag whose START-DATE is given as a media time.
type TimedDateRange struct {
	Start time.Duration
	// Attributes lacks START-DATE.
	Attributes playlist.Attributes
}

// listDateRanges returns the EXT-X-DATERANGE lines that m announces. Its run has a date origin.
func (m *Media) listDateRanges() []string {
	lines := slices.Clone(m.DateRanges)
	for _, timed := range m.TimedDateRanges {
		lines = append(lines, "#EXT-X-DATERANGE:"+timed.Attributes.WithQuoted("START-DATE", playlist.FormatDateTime(m.Run.dateOrigin.Add(timed.Start))).String())
	}
	return lines
}

// dateRange is one EXT-X-DATERANGE line.
type dateRange struct {
	line       string // as the encoder wrote it
	attributes playlist.Attributes
	start, end time.Time // zero without START-DATE; equal without a duration
	// publishedID differs from ID if a restarted encoder reused ID for another range.
	publishedID string
	// publishedStart, if not empty, replaces START-DATE: it is that of the earlier writer's range for the same cue.
	publishedStart string
	// isRestored marks a range of an earlier writer, and isDuplicate one that repeats its cue and so is not published.
	isRestored, isDuplicate bool
	// lastMSN is the last record to which the range applied.
	lastMSN uint64
}

func parseDateRange(line string) (*dateRange, error) {
	if len(line) > maxDateRangeSize {
		return nil, fmt.Errorf("EXT-X-DATERANGE of %d bytes exceeds the limit of %d", len(line), maxDateRangeSize)
	}
	_, list := playlist.SplitTag(line)
	attributes, err := playlist.ParseAttributes(list)
	if err != nil {
		return nil, fmt.Errorf("EXT-X-DATERANGE: %w", err)
	}
	if !attributes.Has("ID") {
		return nil, errors.New("EXT-X-DATERANGE: attribute ID is missing")
	}
	// A value that cannot be parsed passes through, and only does not extend the range.
	parsed := &dateRange{line: line, attributes: attributes, publishedID: attributes.Get("ID")}
	parsed.start, _ = playlist.ParseDateTime(attributes.Get("START-DATE"))
	parsed.end, _ = playlist.ParseDateTime(attributes.Get("END-DATE"))
	parsed.end = getLaterTime(parsed.start, parsed.end)
	for _, name := range []string{"DURATION", "PLANNED-DURATION"} {
		if seconds, err := strconv.ParseFloat(attributes.Get(name), 64); err == nil && seconds > 0 {
			parsed.end = getLaterTime(parsed.end, parsed.start.Add(time.Duration(min(seconds, maxDateRangeDuration.Seconds())*1e9)))
		}
	}
	if attributes.Get("END-ON-NEXT") == "YES" {
		parsed.end = parsed.start.Add(maxDateRangeDuration)
	}
	return parsed, nil
}

func (r *dateRange) formatLine() string {
	if r.publishedID == r.attributes.Get("ID") && r.publishedStart == "" {
		return r.line
	}
	attributes := r.attributes.WithQuoted("ID", r.publishedID)
	if r.publishedStart != "" {
		attributes = attributes.WithQuoted("START-DATE", r.publishedStart)
	}
	return "#EXT-X-DATERANGE:" + attributes.String()
}

// hasSameCue reports whether r and other announce one SCTE-35 message, as two encoders of one source do.
func (r *dateRange) hasSameCue(other *dateRange) bool {
	listSections := func(attributes playlist.Attributes) [3]string {
		return [3]string{attributes.Get("SCTE35-OUT"), attributes.Get("SCTE35-IN"), attributes.Get("SCTE35-CMD")}
	}
	sections := listSections(r.attributes)
	return sections != [3]string{} && sections == listSections(other.attributes) && r.start.Sub(other.start).Abs() < maxCueSkew
}

// dateRangeTracker publishes each date range of a track once, and carries it
// forward while it applies, because the segment that it came with leaves the
// window before the range ends (HLS section 6.2.2).
type dateRangeTracker struct {
	knownRanges []*dateRange // oldest first
}

// restore remembers the ranges of the record that an earlier writer sealed last.
func (t *dateRangeTracker) restore(head *segment.Record) {
	var restored []*dateRange
	for _, line := range slices.Concat(head.OpenDateRanges, head.Tags) {
		if playlist.IsDateRange(line) {
			if added := t.add(line, head.MSN); added != nil {
				restored = append(restored, added)
			}
		}
	}
	for _, added := range restored {
		added.isRestored = true
	}
}

// annotate sets record.Tags and record.OpenDateRanges. tags are the segment's own
// tags, and listed the date ranges that the encoder's playlist had up to the segment.
func (t *dateRangeTracker) annotate(record *segment.Record, tags, listed []string) {
	earlier := slices.Clone(t.knownRanges)
	foreign := slices.DeleteFunc(slices.Clone(listed), func(line string) bool { return slices.Contains(tags, line) })
	for _, tag := range slices.Concat(foreign, tags) {
		if !playlist.IsDateRange(tag) {
			record.Tags = append(record.Tags, tag)
		} else if added := t.add(tag, record.MSN); added != nil {
			record.Tags = append(record.Tags, added.formatLine())
		}
	}
	for _, knownRange := range earlier {
		if knownRange.end.After(record.ProgramDateTime) || slices.Contains(listed, knownRange.line) {
			knownRange.lastMSN = record.MSN
			if !knownRange.isDuplicate {
				record.OpenDateRanges = append(record.OpenDateRanges, knownRange.formatLine())
			}
		}
	}
	record.OpenDateRanges = record.OpenDateRanges[max(0, len(record.OpenDateRanges)-maxOpenDateRangeCount):]
	t.knownRanges = slices.DeleteFunc(t.knownRanges, func(knownRange *dateRange) bool { return knownRange.lastMSN+historyLength < record.MSN })
	t.knownRanges = slices.Delete(t.knownRanges, 0, max(0, len(t.knownRanges)-maxKnownDateRangeCount))
}

// add remembers line and returns its range, or returns nil if it is already known.
func (t *dateRangeTracker) add(line string, msn uint64) *dateRange {
	added, err := parseDateRange(line)
	if err != nil || slices.ContainsFunc(t.knownRanges, func(knownRange *dateRange) bool { return knownRange.line == line }) {
		return nil
	}
	id := added.attributes.Get("ID")
	for _, knownRange := range t.knownRanges {
		isSameRange := added.start.IsZero() || added.start.Equal(knownRange.start)
		switch {
		case knownRange.attributes.Get("ID") == id && isSameRange:
			added.publishedID, added.publishedStart = knownRange.publishedID, knownRange.publishedStart
		case knownRange.isRestored && knownRange.hasSameCue(added):
			added.publishedID, added.publishedStart, added.isDuplicate = knownRange.publishedID, knownRange.attributes.Get("START-DATE"), true
		case knownRange.attributes.Get("ID") == id && !knownRange.start.IsZero():
			// Tags with one ID must not contradict each other (HLS section 4.4.5.1).
			added.publishedID = id + "-" + strconv.FormatInt(added.start.UnixMilli(), 10)
		}
		if knownRange.attributes.Has("END-ON-NEXT") && knownRange.attributes.Get("CLASS") == added.attributes.Get("CLASS") &&
			added.start.After(knownRange.start) && added.start.Before(knownRange.end) {
			knownRange.end = added.start
		}
	}
	added.lastMSN = msn
	t.knownRanges = append(t.knownRanges, added)
	if added.isDuplicate {
		return nil
	}
	return added
}
