package packager

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/scte35"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/sequencer"
)

const (
	// maxCueCount bounds the cues that wait for their source, the announced ones, and the open breaks.
	maxCueCount = 16
	// maxCueDistance bounds the time between the arrival of a cue and its events.
	maxCueDistance = time.Hour
	// cueTolerance is the distance within which two events with one ID are one event. Encoders repeat their cues.
	cueTolerance = time.Second
)

// Cue is an SCTE-35 message.
type Cue struct {
	scte35.Message
	// PTS is the time of the events, like Frame.PTS. It is valid if HasTime.
	PTS time.Duration
}

// cueEvent is an event on the timeline of a run.
type cueEvent struct {
	scte35.Event
	section []byte
	// time and expiresAt are media times. Each segment that starts before expiresAt announces dateRange.
	time, expiresAt time.Duration
	dateRange       sequencer.TimedDateRange
}

// hasElapsed reports whether e starts a break whose planned duration has passed at mediaTime.
func (e cueEvent) hasElapsed(mediaTime time.Duration) bool {
	return e.Action == scte35.ActionOut && e.Duration > 0 && mediaTime >= e.time+e.Duration
}

// cueList turns events into date ranges (HLS section 4.4.5.1.1).
type cueList struct {
	announced, openBreaks []cueEvent
	// returns holds the events with scte35.ActionIn since a break last started.
	returns []cueEvent
}

// repeatsState reports whether added has the very bytes that started a break which still lasts, or that ended the last one.
func (l *cueList) repeatsState(added cueEvent) bool {
	return slices.ContainsFunc(slices.Concat(l.openBreaks, l.returns), func(other cueEvent) bool {
		return other.Event == added.Event && bytes.Equal(other.section, added.section) && !other.hasElapsed(added.time)
	})
}

// WriteCue implements Sink.WriteCue.
func (s *Source) WriteCue(cue Cue, now time.Time) {
	if len(cue.Events) == 0 || slices.ContainsFunc(s.cues, func(queued Cue) bool { return bytes.Equal(queued.Section, cue.Section) }) {
		return
	}
	if len(s.cues) == maxCueCount {
		s.ReportProblem(now, "SCTE-35 cues were not published: more than %d arrived before the first segment", maxCueCount)
		return
	}
	s.cues = append(s.cues, cue)
	s.publishCues(now)
}

// publishCues passes the queued cues to the run once their timestamps have a media time.
func (s *Source) publishCues(now time.Time) {
	index := slices.IndexFunc(s.tracks, func(candidate *track) bool { return candidate.isJoined })
	if index < 0 || slices.ContainsFunc(s.tracks, (*track).hasJumped) {
		return
	}
	lead, current := s.tracks[index], s.packager.run
	present := s.getClock() + s.offset
	for _, cue := range s.cues {
		eventTime := present
		if cue.HasTime {
			eventTime = cue.PTS + lead.shift + s.offset - lead.reorderDelay // A program date-time stands for a DTS.
		}
		if (eventTime - present).Abs() > maxCueDistance {
			s.ReportProblem(now, "an SCTE-35 cue was not published: its time is more than %s from that of the media", maxCueDistance)
			continue
		}
		for _, event := range cue.Events {
			expiresAt := max(eventTime, present) + maxTrackLag + 2*current.getMaxSegmentDuration()
			current.cues.addEvent(cueEvent{Event: event, section: cue.Section, time: eventTime, expiresAt: expiresAt}, present)
		}
	}
	s.cues = nil
}

// addEvent announces added, unless it is a repetition. present is the newest media time.
func (l *cueList) addEvent(added cueEvent, present time.Duration) {
	l.announced = slices.DeleteFunc(l.announced, func(other cueEvent) bool { return other.expiresAt < present-maxTrackLag })
	hasSameID := func(other cueEvent) bool {
		return other.ID == added.ID && other.SegmentationType == added.SegmentationType
	}
	if l.repeatsState(added) || slices.ContainsFunc(l.announced, func(other cueEvent) bool {
		isRepeated := bytes.Equal(other.section, added.section) || added.Action != scte35.ActionCommand && (other.time-added.time).Abs() < cueTolerance
		return isRepeated && hasSameID(other) && other.Action == added.Action && other.expiresAt > present
	}) {
		return
	}
	start, durationName, duration, breakIDPrefix := added, "PLANNED-DURATION", added.Duration, ""
	switch added.Action {
	case scte35.ActionOut:
		l.openBreaks = slices.DeleteFunc(l.openBreaks, func(other cueEvent) bool {
			return hasSameID(other) || other.SegmentationType == added.SegmentationType && other.hasElapsed(added.time)
		})
		l.openBreaks, l.returns = appendBounded(l.openBreaks, added, maxCueCount), nil
	case scte35.ActionIn:
		l.returns = appendBounded(l.returns, added, maxCueCount)
		breakIDPrefix = fmt.Sprintf("scte35-%s-%d-", scte35.ActionOut, added.SegmentationType)
		if added.SegmentationType != 0 {
			breakIDPrefix += fmt.Sprintf("%d-", added.ID)
		}
		index := slices.IndexFunc(l.openBreaks, hasSameID)
		if last := len(l.openBreaks) - 1; index < 0 && last >= 0 && added.SegmentationType == 0 && l.openBreaks[last].SegmentationType == 0 {
			index = last // Many encoders give the splice_insert that ends a break an ID of its own.
		}
		if duration = 0; index >= 0 && l.openBreaks[index].time < added.time {
			start = l.openBreaks[index]
			durationName, duration, l.openBreaks = "DURATION", added.time-start.time, slices.Delete(l.openBreaks, index, index+1)
		}
	}
	// Tags with one ID must agree, so the ID names everything that distinguishes a range.
	id := fmt.Sprintf("scte35-%s-%d-%d-%d", start.Action, start.SegmentationType, start.ID, start.time.Milliseconds())
	attributes := playlist.Attributes{}.WithQuoted("ID", id)
	if duration > 0 {
		attributes = attributes.With(playlist.Attribute{Name: durationName, Value: fmt.Sprintf("%.3f", duration.Seconds())})
	}
	attributes = attributes.With(playlist.Attribute{Name: "SCTE35-" + string(added.Action), Value: fmt.Sprintf("0x%X", added.section)})
	added.dateRange = sequencer.TimedDateRange{Start: start.time, Attributes: attributes, BreakIDPrefix: breakIDPrefix}
	l.announced = appendBounded(l.announced, added, maxCueCount)
}

// listDateRanges returns what a segment that starts at segmentStart announces.
func (l *cueList) listDateRanges(segmentStart time.Duration) (dateRanges []sequencer.TimedDateRange) {
	for _, event := range l.announced {
		if segmentStart < event.expiresAt {
			dateRanges = append(dateRanges, event.dateRange)
		}
	}
	return dateRanges
}

// appendBounded appends added to list and keeps the last maxLength elements.
func appendBounded[Element any](list []Element, added Element, maxLength int) []Element {
	return append(list[max(0, len(list)+1-maxLength):], added)
}
