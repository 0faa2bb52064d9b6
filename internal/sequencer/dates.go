package sequencer

import (
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// A program date-time is the run's date origin plus the media time, so it stands for the same moment in all tracks.

func getEndDate(record *segment.Record) time.Time { return record.ProgramDateTime.Add(record.Duration) }

// chooseDateOrigin sets the date origin for the period that first starts. Without dates from the encoder, the media
// that arrived soonest after its end shows the origin. It rises if a track's date would otherwise go back within a broadcast.
func (s *Sequencer) chooseDateOrigin(first *Media) {
	run := first.Run
	isFirstPeriod := run.dateOrigin.IsZero()
	for _, current := range s.listQueuedTracks() {
		for _, queued := range current.queue {
			if queued.Run != run || queued.IsAbsent {
				continue
			}
			origin := queued.IngestedAt.Add(-queued.getEnd()).UTC().Truncate(time.Millisecond)
			if run.adoptEncoderDate(&queued.Media); isFirstPeriod && !run.hasEncoderDates && (run.dateOrigin.IsZero() || origin.Before(run.dateOrigin)) {
				run.dateOrigin = origin
			}
		}
	}
	isTakeover, measuredOrigin := isFirstPeriod && !run.hasEncoderDates && run.hasTakenOver, run.dateOrigin
	if isTakeover {
		run.dateOrigin = run.dateOrigin.Add(-maxTakeoverHole) // The next loop raises it to the previous writer's end. See maxDateHole.
	}
	for _, current := range s.tracks {
		isInRun := current.period != nil && current.period.run == run
		if run.hasEncoderDates || !current.isOpen() || isInRun {
			continue
		}
		present := current.findPresent()
		hasResumed := present != nil && present.Run == run
		if !current.mediaType.isAudioOrVideo() {
			if hasResumed { // Its segments may be long, so the new one may overlap the head.
				run.dateOrigin = getLaterTime(run.dateOrigin, current.head.ProgramDateTime.Add(-present.Start))
			}
			continue
		}
		start := first.Start
		if hasResumed {
			start = present.Start
			missedCount, _ := s.countMissedSegments(current.head, &present.Media)
			for _, missedDuration := range present.PrecedingDurations[:min(missedCount, int64(len(present.PrecedingDurations)))] {
				start -= missedDuration // A late sibling may still supply that segment, or have a gap for it.
			}
		} else if current.resumesAfter(first) {
			start = current.suppliedEnd
		} else if first.IsFromPreviousEncoder && s.isOwnRecord(current.head) {
			continue // The track resumes after its head, however far first trails it.
		}
		earliestOrigin := getEndDate(current.head).Add(-start)
		if isTakeover && earliestOrigin.Sub(measuredOrigin) > maxTakeoverHole {
			// Repeated media repeats its dates. They would otherwise move ahead by its duration at every takeover.
			earliestOrigin = getLaterTime(measuredOrigin, current.head.ProgramDateTime.Add(time.Millisecond-start))
		}
		run.dateOrigin = getLaterTime(run.dateOrigin, earliestOrigin)
	}
}

// adoptEncoderDate makes renditions without dates, such as ffmpeg's subtitles, follow the date of media.
func (r *Run) adoptEncoderDate(media *Media) {
	if !media.ProgramDateTime.IsZero() && !media.IsAbsent {
		r.dateOrigin, r.hasEncoderDates = media.ProgramDateTime.Add(r.dateShift-media.Start), true
	}
}

// continueDates makes date that of the media time start, whatever dates the encoder gives queue.
func (r *Run) continueDates(date time.Time, start time.Duration, queue []*queuedMedia) {
	r.dateOrigin = date.Add(-start)
	for index, queued := range queue {
		if queued.Run == r && !queued.ProgramDateTime.IsZero() && (index == 0 || queued.Start <= start) {
			r.dateShift, r.hasEncoderDates = r.dateOrigin.Add(queued.Start).Sub(queued.ProgramDateTime).Round(time.Millisecond), true
		}
	}
}

// computeDate returns the program date-time of media in target. A date that the encoder did not supply never goes back
// within a broadcast. No playlist lists segments from both sides of an end.
func (t *track) computeDate(media *Media, target *period) time.Time {
	media.Run.adoptEncoderDate(media)
	date := media.Run.dateOrigin.Add(media.Start)
	switch {
	case !media.ProgramDateTime.IsZero():
		return media.ProgramDateTime.Add(media.Run.dateShift)
	case target.isInherited():
		return getEndDate(t.head) // The earlier process chose the origin of its dates.
	case t.isOpen() && !media.Run.hasEncoderDates:
		return getLaterTime(date, t.head.ProgramDateTime.Add(time.Millisecond))
	}
	return date
}
