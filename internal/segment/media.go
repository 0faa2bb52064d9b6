package segment

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/mediatime"
)

// maxRangeCount bounds the byte ranges of all tracks of a record, so that they fit beside its parts. See maxPartRecordSize.
const maxRangeCount = 8 * mediatime.MaxRangeCount

// Media locates a record on its stream's timeline, independently of HLS. Records of earlier releases have the zero value.
// See journal/design/storage/media-description.md.
type Media struct {
	// Broadcast lasts from the first media after an end until the next end. It outlasts restarts and takeovers.
	Broadcast Interval `json:"broadcast,omitzero"`
	// Period lasts from one discontinuity to the next. Renditions with the same DiscontinuitySequence share it.
	Period Period `json:"period,omitzero"`
	// Tracks is empty for a gap, an end, and a body without readable timestamps, such as WebVTT or an encrypted one.
	// Those of a part describe that part alone.
	Tracks []mediatime.Track `json:"tracks,omitempty"`
	// EncoderOffset is the encoder's timestamp of a sample less the one in the body. It is 0 unless the publisher packaged the frames.
	EncoderOffset time.Duration `json:"encoder_offset,omitempty"`
}

// Interval identifies a broadcast or a period.
type Interval struct {
	// ID passes ValidateName, and is unique among the stream's broadcasts, or among its periods.
	ID string `json:"id"`
	// Start is the program date-time of the first record.
	Start time.Time `json:"start"`
}

// Period is an interval in which the timestamps of every track continue.
type Period struct {
	Interval
	// DecodeTime is the time in the bodies that corresponds to Start, or nil if the period's first segment had no timestamps.
	DecodeTime *time.Duration `json:"decode_time,omitempty"`
}

// FormatIntervalID returns the ID of the broadcast or period that the writer of epoch starts with discontinuitySequence.
// The counter of an epoch does not identify it, because both sides of a split network may propose the same one.
func FormatIntervalID(epoch Epoch, discontinuitySequence uint64) string {
	return formatFileName(fmt.Sprintf("%d-", discontinuitySequence), hashWriter(epoch, discontinuitySequence), "")
}

// GetMainTrack returns the first video track of m, or else its first track. isPresent is false if it has none.
func (m Media) GetMainTrack() (main mediatime.Track, isPresent bool) {
	if len(m.Tracks) == 0 {
		return main, false
	}
	index := slices.IndexFunc(m.Tracks, func(candidate mediatime.Track) bool { return candidate.Kind == mediatime.KindVideo })
	return m.Tracks[max(index, 0)], true
}

// ReadTracks returns the Media.Tracks of body, whose initialization section is init or nil.
func ReadTracks(init *Resource, body []byte) []mediatime.Track {
	tracks, _ := mediatime.Read(cmp.Or(init, &Resource{}).Data, body) // A body need not be valid media.
	if slices.ContainsFunc(tracks, func(track mediatime.Track) bool { return track.Timescale == 0 }) {
		return nil
	}
	return limitRanges(tracks)
}

// limitRanges removes all ranges from tracks if they exceed maxRangeCount.
func limitRanges(tracks []mediatime.Track) []mediatime.Track {
	rangeCount := 0
	for _, track := range tracks {
		rangeCount += len(track.Ranges)
	}
	for index := range tracks {
		if rangeCount > maxRangeCount {
			tracks[index].Ranges = nil
		}
	}
	return tracks
}

// joinTracks returns the Media.Tracks of the segment that consists of parts. It has none if a part with a body has none.
func joinTracks(parts []*Part) (tracks []mediatime.Track) {
	size := 0
	for _, part := range parts {
		if len(part.Body) > 0 && len(part.Media.Tracks) == 0 {
			return nil
		}
		tracks, size = mediatime.Append(tracks, size, part.Media.Tracks), size+len(part.Body)
	}
	return limitRanges(tracks)
}

// validate checks what a reader of m relies on: IDs are safe in a URL, times can be converted, and ranges lie in the body.
func (m Media) validate(bodySize int) error {
	for _, id := range []string{m.Broadcast.ID, m.Period.ID} {
		if id == "" {
			continue
		}
		if err := ValidateName(id); err != nil {
			return fmt.Errorf("ID of the broadcast or period: %w", err)
		}
	}
	for _, track := range m.Tracks {
		if track.Timescale <= 0 {
			return fmt.Errorf("track %d has the timescale %d: expected a positive one", track.ID, track.Timescale)
		}
		for _, next := range track.Ranges {
			if offset, size := next[0], next[1]; offset < 0 || size < 0 || offset > int64(bodySize)-size {
				return fmt.Errorf("track %d has %d bytes at offset %d, outside the body of %d bytes", track.ID, size, offset, bodySize)
			}
		}
	}
	return nil
}
