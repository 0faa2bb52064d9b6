package sequencer

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
)

const (
	maxDateRangeSize = 8 << 10
	// maxDateRangeDuration stands for the duration of a range with END-ON-NEXT.
	maxDateRangeDuration = 7 * 24 * time.Hour
	// maxBreakDuration bounds the wait for the tag that ends an ad break, because that cue may be lost.
	maxBreakDuration = time.Hour
	// maxCueSkew bounds the difference between the dates that a writer and its standby give one event.
	maxCueSkew = 3 * time.Second
)

// ValidateDateRange checks an EXT-X-DATERANGE line. The sequencer omits a line that fails.
func ValidateDateRange(line string) error {
	_, err := parseDateRangeTag(line)
	return err
}

// TimedDateRange is an EXT-X-DATERANGE tag whose START-DATE is given as a media time.
type TimedDateRange struct {
	Start time.Duration
	// Attributes lacks START-DATE.
	Attributes playlist.Attributes
	// BreakIDPrefix is set if the tag ends an ad break. If the sequencer lacks the tag's ID, as after a takeover or a
	// reconnection, the tag ends the newest break whose ID has this prefix.
	BreakIDPrefix string
}

// announcement is an EXT-X-DATERANGE line from the encoder, with its TimedDateRange.BreakIDPrefix.
type announcement struct{ line, breakIDPrefix string }

// listDateRanges returns what m announces. Its run has a date origin.
func (m *Media) listDateRanges() (announced []announcement) {
	for _, line := range m.DateRanges {
		announced = append(announced, announcement{line: line})
	}
	for _, timed := range m.TimedDateRanges {
		attributes := timed.Attributes.WithQuoted("START-DATE", playlist.FormatDateTime(m.Run.dateOrigin.Add(timed.Start)))
		announced = append(announced, announcement{playlist.FormatDateRange(attributes), timed.BreakIDPrefix})
	}
	return announced
}

// dateRangeTag is the attribute list of one EXT-X-DATERANGE tag, or the union of those of one range.
type dateRangeTag struct{ playlist.Attributes }

func parseDateRangeTag(line string) (dateRangeTag, error) {
	if len(line) > maxDateRangeSize {
		return dateRangeTag{}, fmt.Errorf("EXT-X-DATERANGE of %d bytes exceeds the limit of %d", len(line), maxDateRangeSize)
	}
	_, list := playlist.SplitTag(line)
	attributes, err := playlist.ParseAttributes(list)
	if err != nil {
		return dateRangeTag{}, fmt.Errorf("EXT-X-DATERANGE: %w", err)
	}
	if !attributes.Has("ID") {
		return dateRangeTag{}, errors.New("EXT-X-DATERANGE: attribute ID is missing")
	}
	return dateRangeTag{attributes}, nil
}

// getDate returns the zero time for an absent or invalid attribute, which passes through.
func (t dateRangeTag) getDate(name string) time.Time {
	date, _ := playlist.ParseDateTime(t.Get(name))
	return date
}

func (t dateRangeTag) getDuration(name string) (duration time.Duration, isValid bool) {
	seconds, err := strconv.ParseFloat(t.Get(name), 64)
	return time.Duration(min(seconds, maxDateRangeDuration.Seconds()) * 1e9), err == nil && seconds >= 0
}

// findEnd returns the end that t states, if its range begins at start.
func (t dateRangeTag) findEnd(start time.Time) (end time.Time, isStated bool) {
	if duration, isValid := t.getDuration("DURATION"); isValid {
		return start.Add(duration), true
	}
	end = t.getDate("END-DATE")
	return end, !end.IsZero()
}

// hasSameCue reports whether t and other carry one SCTE-35 message, as the tags of two encoders of one source do.
func (t dateRangeTag) hasSameCue(other dateRangeTag) bool {
	return slices.ContainsFunc([]string{"SCTE35-OUT", "SCTE35-IN", "SCTE35-CMD"}, func(name string) bool {
		return t.Has(name) && t.Get(name) == other.Get(name)
	})
}

// findRelativeURI returns the name of an attribute whose URI a player would request from the edge, or "".
func (t dateRangeTag) findRelativeURI() string {
	for _, name := range playlist.DateRangeURIAttributes {
		if parsed, err := url.Parse(t.Get(name)); t.Has(name) && err == nil && !parsed.IsAbs() && parsed.Host == "" {
			return name
		}
	}
	return ""
}

// dateRange is one object of the playlist: all tags with one ID (HLS section 4.4.5.1). A record lists all of them or none.
type dateRange struct {
	// lines holds the published tags, and union their attributes. Each tag adds an attribute and contradicts none.
	lines []string
	union dateRangeTag
	start time.Time
	// successorStart is the start of the range that has ended this one without sharing its ID, or zero.
	successorStart time.Time

	// sourceID and sourceStart identify the range in the encoder's tags. sourceID is empty until the encoder has named
	// a range of an earlier writer. sourceLines holds its newest tags, so that a repetition is not parsed again.
	sourceID    string
	sourceStart time.Time
	sourceLines []string

	// listedCount is the number of lines that the previous record listed.
	listedCount int
	// isAnnounced is true if the encoder's last playlist had the range. hasNewTag is true until a record could list that tag.
	isAnnounced, hasNewTag, isOmissionReported bool
	// lastMSN is the last record for which the range applied or was announced.
	lastMSN uint64
}

// computeEnd returns the best knowledge of the end of r. isFinal is false if a later tag or range may state another.
func (r *dateRange) computeEnd() (end time.Time, isFinal bool) {
	if end, isStated := r.union.findEnd(r.start); isStated {
		return end, true
	}
	plannedDuration, isPlanned := r.union.getDuration("PLANNED-DURATION")
	switch {
	case !r.successorStart.IsZero():
		return r.successorStart, true
	case r.union.Has("SCTE35-IN"):
		return r.start, true
	case r.union.Has("END-ON-NEXT"):
		return r.start.Add(maxDateRangeDuration), false
	case isPlanned:
		return r.start.Add(plannedDuration), false
	case r.union.Has("SCTE35-OUT"):
		return r.start.Add(maxBreakDuration), false
	}
	return r.start, false
}

// appliesFrom reports whether a viewer who starts at date needs r. The dates of a pre-roll or post-roll are irrelevant.
func (r *dateRange) appliesFrom(date time.Time) bool {
	end, _ := r.computeEnd()
	cue := r.union.Get("CUE")
	return end.After(date) || !r.start.Before(date) || r.isAnnounced && (strings.Contains(cue, "PRE") || strings.Contains(cue, "POST"))
}

// isOpenBreak reports whether r is an ad break that a tag may still end at date, even after its planned duration.
func (r *dateRange) isOpenBreak(date time.Time) bool {
	end, isFinal := r.computeEnd()
	return r.union.Has("SCTE35-OUT") && !isFinal && date.Before(getLaterTime(end, r.start.Add(maxBreakDuration)))
}

func (r *dateRange) countBytes() (byteCount int) {
	for _, line := range r.lines {
		byteCount += len(line)
	}
	return byteCount
}

// addTag publishes what tag, which was parsed from line, adds to r. Players discard a range whose tags contradict each other, so
// the published values stay. It returns the names of the attributes that tag tried to change.
func (r *dateRange) addTag(tag dateRangeTag, line string) (changedNames []string) {
	published, isNew := slices.Clone(tag.Attributes), false
	for index, attribute := range tag.Attributes {
		switch {
		case !r.union.Has(attribute.Name):
			r.union.Attributes, isNew = append(r.union.Attributes, attribute), true
		case r.union.Get(attribute.Name) != attribute.Value:
			if published[index].Value = r.union.Get(attribute.Name); attribute.Name != "ID" && attribute.Name != "START-DATE" {
				changedNames = append(changedNames, attribute.Name)
			}
			published[index].Quoted = r.union.IsQuoted(attribute.Name)
		}
	}
	if !slices.Equal(published, tag.Attributes) {
		line = playlist.FormatDateRange(published)
	}
	if isNew {
		r.lines, r.hasNewTag = append(r.lines, line), true
	}
	return changedNames
}
