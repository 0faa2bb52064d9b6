package validate

import (
	"math"
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/hls"
)

// durationTolerance covers the rounding of one listed duration.
const durationTolerance = time.Millisecond

// isFiller reports whether upload is a file without a picture that a publisher cut while a fault froze the
// picture. Its audio may cover only a part of it, so only the pictures around it determine its duration.
func (x *index) isFiller(upload *history.Upload) bool {
	frames := x.framesByUpload[upload]
	if frames == nil || len(frames.video) > 0 || !x.hasIngestFault(upload.Stream, upload.Start-ingestMargin, upload.End) {
		return false
	}
	return slices.ContainsFunc(x.Frames, func(frame history.Frame) bool {
		isSameOutput := frame.Track == upload.Track && frame.Publisher == upload.Publisher && frame.Run == upload.Run
		return isSameOutput && !frame.IsAudio && frame.Number%history.FramesPerSegment == 0 && frame.GetTimestamp() > upload.MediaTime.Start
	})
}

// validateTimeline checks that the listed durations from one segment with pictures to the next,
// fillers and gaps included, sum to the difference of their decoding times.
func validateTimeline(x *index, result *Result, track history.Track) {
	var previous *publication
	for _, found := range x.listSurvivingPublications(track) {
		frames := x.framesByUpload[found.upload]
		if frames == nil || len(frames.video) == 0 {
			continue
		}
		if previous != nil && previous.entry.DiscontinuitySequence == found.entry.DiscontinuitySequence {
			expected := (frames.video[0].played.Start - x.framesByUpload[previous.upload].video[0].played.Start).Seconds()
			var durations []float64
			for msn := previous.entry.MSN; msn < found.entry.MSN && x.published[track][msn] != nil; msn++ {
				durations = append(durations, x.published[track][msn].entry.Duration)
			}
			result.require("true-timeline", sumsTo(durations, expected), found.listing.End,
				"%s MSNs %d to %d have EXTINF %v, but the pictures advance by %v s", track, previous.entry.MSN, found.entry.MSN-1, durations, expected)
		}
		previous = found
	}
}

// validatePartSums checks that the parts of each complete segment of media, which listing received, sum to its duration.
func validatePartSums(result *Result, listing *history.Exchange, media *hls.Media) {
	durationsByMSN := map[uint64][]float64{}
	for _, part := range media.Parts {
		durationsByMSN[part.MSN] = append(durationsByMSN[part.MSN], part.Duration)
	}
	for _, entry := range media.Entries {
		if durations := durationsByMSN[entry.MSN]; durations != nil {
			result.require("true-timeline", sumsTo(durations, entry.Duration), listing.End, "%v: MSN %d has EXTINF %v, but parts of %v s", listing, entry.MSN, entry.Duration, durations)
		}
	}
}

// sumsTo reports whether the listed durations sum to expected. All are in seconds.
func sumsTo(durations []float64, expected float64) bool {
	for _, duration := range durations {
		expected -= duration
	}
	return math.Abs(expected) <= float64(len(durations))*durationTolerance.Seconds()
}
