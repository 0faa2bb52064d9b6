package validate

import (
	"regexp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// variantResumeTimeout is P5's bound on the time until an edge lists a variant that has resumed.
const variantResumeTimeout = 6 * time.Second

var omittedRenditionPattern = regexp.MustCompile(`^multivariant playlist of (\S+) lacks rendition (\S+):`)

// isOmissionOfStoppedVariant reports whether incident is a join without a video variant that the encoder of the stream's writer
// has stopped. Offering a variant of only gaps would keep most players from starting.
func isOmissionOfStoppedVariant(x *index, incident history.Incident) bool {
	match := omittedRenditionPattern.FindStringSubmatch(incident.Message)
	if match == nil {
		return false
	}
	track := history.Track{Stream: match[1], Rendition: match[2]}
	return track.GetKind() == history.KindVideo && x.hasLowerVariant(track) && slices.ContainsFunc(x.Faults, func(fault history.Fault) bool {
		// A variant is omitted after its second gap. from is the earliest instant at which the writer may still have lacked it.
		from, to := max(fault.Start+2*history.TickDuration, incident.At-variantResumeTimeout), min(fault.End, incident.At)
		return fault.Detail == history.DetailWithoutVariants && from <= to && x.wasWriter(fault.Target, track.Stream, from, to)
	})
}

// hasLowerVariant reports whether the encoders sent a variant of track's stream with fewer lines than track, such as 360p for 720p.
func (x *index) hasLowerVariant(track history.Track) bool {
	return slices.ContainsFunc(x.Uploads, func(upload history.Upload) bool {
		lengthOrder := len(upload.Rendition) - len(track.Rendition)
		return upload.Stream == track.Stream && upload.GetKind() == history.KindVideo && (lengthOrder < 0 || lengthOrder == 0 && upload.Rendition < track.Rendition)
	})
}

// wasWriter reports whether publisher called itself active for stream in a sample that overlaps [from, to], or in its last earlier one.
func (x *index) wasWriter(publisher, stream string, from, to time.Duration) (isActive bool) {
	for _, sample := range x.PublisherSamples {
		if sample.Publisher == publisher && sample.Stream == stream && sample.Start <= to {
			if isActive = sample.Role == "active"; isActive && sample.End >= from {
				return true
			}
		}
	}
	return isActive
}
