package validate

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

const (
	// dateTolerance covers the rounding of two uploaded and two listed dates to milliseconds.
	dateTolerance = 4 * time.Millisecond
	// estimatedDateTolerance still lets a player find the corresponding segment.
	estimatedDateTolerance = history.SegmentDuration / 2
)

// sharesNumbers reports whether the encoder cuts a and b at the same times.
func sharesNumbers(a, b history.Track) bool {
	return a.Stream == b.Stream && a.GetKind() == b.GetKind()
}

// validateAlignment compares track with its uploads and with each later rendition of its stream.
func validateAlignment(x *index, result *Result, track history.Track) {
	for _, found := range x.listPublications(track) {
		expected := (found.upload.MediaTime.End - found.upload.MediaTime.Start).Seconds()
		result.require("true-duration", x.hasDuration(found.upload, found.entry.Duration), found.listing.End,
			"%s MSN %d has EXTINF %v, expected %v", track, found.entry.MSN, found.entry.Duration, expected)
	}
	for _, other := range x.listTracks() {
		if other.Stream != track.Stream || other.Rendition <= track.Rendition {
			continue
		}
		if sharesNumbers(track, other) {
			validateEqualNumbers(x, result, track, other)
		}
		others := x.listSurvivingPublications(other)
		for _, a := range x.listSurvivingPublications(track) {
			for _, b := range others {
				validateMediaTimes(x, result, a, b)
			}
		}
	}
}

// listSurvivingPublications omits the losing side of a split, which has a timeline of its own.
func (x *index) listSurvivingPublications(track history.Track) []*publication {
	var publications []*publication
	for _, found := range x.listPublications(track) {
		if found.hasSequence && !x.mayHaveLostSplit(track, found) {
			publications = append(publications, found)
		}
	}
	return publications
}

func validateEqualNumbers(x *index, result *Result, track, other history.Track) {
	for _, a := range x.listPublications(track) {
		if b := x.published[other][a.entry.MSN]; b != nil && b.upload != nil && a.hasSequence && b.hasSequence {
			isAligned := isSameRun(a.upload, b.upload) && a.upload.Index == b.upload.Index && a.entry.DiscontinuitySequence == b.entry.DiscontinuitySequence
			requireAligned(result, "aligned-variants", isAligned, a, b)
		}
	}
}

// validateMediaTimes compares two segments of different renditions. A discontinuity
// sequence holds one run and rises with that run's media time. Within one sequence,
// the dates of simultaneous segments differ as their media times do.
func validateMediaTimes(x *index, result *Result, a, b *publication) {
	if a.upload.MediaTime.Start > b.upload.MediaTime.Start {
		a, b = b, a
	}
	isSameSequence := a.entry.DiscontinuitySequence == b.entry.DiscontinuitySequence
	switch {
	case !isSameRun(a.upload, b.upload):
		if isSameSequence {
			requireAligned(result, "aligned-discontinuities", false, a, b)
		}
	case a.upload.MediaTime.End <= b.upload.MediaTime.Start:
		requireAligned(result, "aligned-discontinuities", a.entry.DiscontinuitySequence <= b.entry.DiscontinuitySequence || x.trailsRestart(a, b), a, b)
	case isSameSequence && !x.isFiller(a.upload) && !x.isFiller(b.upload):
		dateA, errA := time.Parse(time.RFC3339, a.entry.ProgramDateTime)
		dateB, errB := time.Parse(time.RFC3339, b.entry.ProgramDateTime)
		skew := dateB.Sub(dateA) - (b.upload.MediaTime.Start - a.upload.MediaTime.Start)
		isAligned := skew.Abs() <= dateTolerance || skew.Abs() <= estimatedDateTolerance && !x.isMediaTimeKnown(b.upload)
		requireAligned(result, "aligned-dates", errA == nil && errB == nil && isAligned, a, b)
	}
}

// trailsRestart reports whether the publisher restarted after the upload of b and before
// that of a, which has the earlier media time, and may have missed media of its rendition. Publishing a then needs a discontinuity.
func (x *index) trailsRestart(a, b *publication) bool {
	return b.upload.Start < a.upload.Start && x.hasFault(b.upload.Start, a.upload.End, func(fault history.Fault) bool {
		mayBeMissed := func(other history.Upload) bool {
			return other.Track == a.upload.Track && isSameRun(&other, a.upload) && other.Index < a.upload.Index && fault.Overlaps(other.Start, other.End+spoolTimeout)
		}
		return fault.IsRestart() && fault.Target == a.upload.Publisher && slices.ContainsFunc(x.Uploads, mayBeMissed)
	})
}

// isMediaTimeKnown reports whether the publisher got a date or frames' timestamps with upload, or the duration
// of every earlier segment of its run.
func (x *index) isMediaTimeKnown(upload *history.Upload) bool {
	return upload.HasDate || x.framesByUpload[upload] != nil || !slices.ContainsFunc(x.Uploads, func(other history.Upload) bool {
		return !other.Accepted && other.Stream == upload.Stream && isSameRun(&other, upload) && other.Start < upload.End
	})
}

func requireAligned(result *Result, rule string, holds bool, a, b *publication) {
	result.require(rule, holds, max(a.listing.End, b.listing.End), "%v is listed as %+v, and %v as %+v", uploadName{a.upload}, &a.entry, uploadName{b.upload}, &b.entry)
}
