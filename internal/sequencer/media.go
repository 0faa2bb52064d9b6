// Package sequencer places the timed media of one stream on one timeline and numbers it. It knows nothing of the
// protocol that delivered the media, takes the time as a parameter, and does no I/O.
//
// An ingest adapter makes these calls on its Input:
//
//  1. StartRun, once for each encoder process or connection.
//  2. Describe, before the run's first media and whenever the renditions change.
//  3. Append, for each segment or part, in order within a rendition. Renditions need not wait for each other.
//  4. SetEncoderEnded, when the encoder announces the end of the stream, and when it resumes.
//
// The publisher calls Tick, and Seal while NeedsEpoch is true.
//
// The model:
//
//   - A track is one rendition. It numbers its own segments, so MSNs may differ between tracks without bound.
//   - A period is an interval of one run's media time that starts with a discontinuity in every track. One starts
//     with each run and epoch, and after media that every audio and video track lacks.
//   - Siblings are tracks of one type that the encoder cuts at the same times. They keep equal MSNs.
//   - A gap stands for media that one track lacks and another has.
//   - Appended media is sealed once and in order, or reported as a problem.
package sequencer

import (
	"time"

	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/segment"
)

// Run is one encoder process or connection. All of its renditions share one media time.
type Run struct {
	// JoinParts, if the adapter sets it, returns what plays from the media time start to the end of parts, which are
	// the first of a segment. A takeover can then begin between two keyframes.
	JoinParts func(parts []*Media, start time.Duration) (JoinedPart, error)
	// SpliceParts, if the adapter sets it, returns the last of parts, which are consecutive, for a takeover from a locked encoder.
	// A track in starts, by MP4 track ID, gets the samples of all parts from that decode time on, and firstTimes has that of
	// the first. Video also gets what a decoder needs before it. The sequencer may shift the timestamps of all bodies of such a run.
	SpliceParts func(parts []*Media, starts map[int64]int64) (body []byte, firstTimes map[int64]int64, err error)
	// StartedAt is the argument of StartRun. Before the first Append, the adapter may lower it to its estimate of the
	// encoder's start, and set IsContinuation if that encoder supplied the newest run of the restored Snapshot.
	StartedAt      time.Time
	IsContinuation bool

	index     int
	isResumed bool
	// isEndReported is true while an operator's end discards the run's media.
	isEndReported bool
	// substitute takes the run's media after another Input was selected, or is nil.
	substitute *Run
	// hasTakenOver is true once the run has replaced another publisher's.
	hasTakenOver bool
	// inheritedUntil is the media time up to which trailing tracks continue the period of an earlier process, or nil.
	inheritedUntil *time.Duration
	// dateOrigin is the program date-time of media time 0. It follows the encoder's dates if hasEncoderDates.
	dateOrigin      time.Time
	hasEncoderDates bool
	// dateShift and shift make the encoder's dates and the bodies' timestamps continue those of a locked encoder.
	dateShift time.Duration
	shift     timestampShift
}

// AddEncoder records that an encoder which started at startedAt has joined r. If that is after an operator's end, it
// counts as a restart, and the end no longer applies to r.
func (r *Run) AddEncoder(startedAt time.Time) {
	if r.StartedAt = getLaterTime(r.StartedAt, startedAt); r.substitute != nil {
		r.substitute.AddEncoder(startedAt)
	}
}

// Media is one segment, or one part of a segment.
type Media struct {
	Run *Run
	// Rendition passes segment.ValidateName.
	Rendition string
	// Start is the media time of the first sample. Its origin is arbitrary, but the same in all renditions of Run.
	// It only aligns renditions: a jump is not a loss unless media with IsAbsent declares one.
	Start, Duration time.Duration
	// Part is the index of a part in its segment, and HasMoreParts is true unless it is the last one.
	// A whole segment has the zero values. A later part without Body and Duration only ends its segment.
	Part         int
	HasMoreParts bool
	// PartTarget is the rendition's PART-TARGET, which no part should exceed. It is zero for a whole segment.
	PartTarget time.Duration
	// IsIndependent is true for a part that starts with a keyframe, or has no video.
	IsIndependent bool
	// IsAbsent declares that the media of this interval will never be appended. The adapter reports why.
	IsAbsent bool
	// SourceNumber is the number of the segment in the encoder's playlist. It is nil without one, and for absent media.
	SourceNumber *uint64
	// PrecedingDurations holds the durations of the segments directly before this one, newest first, as far as the
	// encoder has listed them. They need not have been appended.
	PrecedingDurations []time.Duration
	// IsFromPreviousEncoder is true if the encoder process is known to have supplied the previous process of the publisher.
	IsFromPreviousEncoder bool
	// EncoderStartedAt is the latest start that the playlist allows for an encoder whose start the adapter missed, or zero.
	EncoderStartedAt time.Time
	// Outage may be set in the first media of a resumed run.
	Outage Outage
	// Discontinuity is the encoder's own EXT-X-DISCONTINUITY.
	Discontinuity bool
	// ProgramDateTime and TargetDuration are zero unless the encoder declares them.
	ProgramDateTime time.Time
	TargetDuration  time.Duration
	// DateRanges holds the EXT-X-DATERANGE lines that the encoder announces at present. Each is published once.
	DateRanges []string
	// TimedDateRanges is DateRanges for an encoder without dates.
	TimedDateRanges []TimedDateRange
	// SwitchHoldBack is the adapter's proposal for segment.Record.SwitchHoldBack. A stream keeps the first that is not zero.
	SwitchHoldBack time.Duration
	// IsFiller is segment.Record.IsFiller. It is equal in all parts of a segment.
	IsFiller bool
	// EncoderOffset is that of segment.Media.
	EncoderOffset time.Duration
	// HeldDuration is how long before IngestedAt the adapter received the first sample.
	HeldDuration time.Duration
	// Label names the media in problems, such as "segment 720p/5.ts".
	Label string
	Body  []byte

	// The remaining fields are those of segment.Record. IngestedAt must be set.
	IngestedAt         time.Time
	Title, Extension   string
	Init               *segment.Resource
	InitKeys, Keys     []segment.Key
	Tags, PlaylistTags []string
	HoldBack           time.Duration
}

func (m *Media) readTracks() []mediatime.Track { return segment.ReadTracks(m.Init, m.Body) }

func (m *Media) getMidpoint() time.Duration { return m.Start + m.Duration/2 }
func (m *Media) getEnd() time.Duration      { return m.Start + m.Duration }

// Position locates media in its rendition. A whole segment is part 0.
type Position struct {
	MSN  uint64
	Part int
}

// Draft is a numbered record with its body, ready for segment.Seal or SealPart.
type Draft struct {
	Position                    Position
	HasMoreParts, IsIndependent bool
	Record                      segment.Record
	Body                        []byte
	// Label is that of the Media, if any.
	Label string
}
