// Package mediatime reads the timestamps of a segment's tracks from fragmented MP4, MPEG-TS and packed audio. It decodes no
// sample and copies no media. The input may be anything: what it cannot read has no tracks.
package mediatime

import (
	"bytes"
	"errors"
	"time"
)

const (
	// MaxTrackCount bounds the tracks of one segment.
	MaxTrackCount = 64
	// MaxRangeCount bounds Track.Ranges, so that a description stays small beside its segment.
	MaxRangeCount = 256
	// maxSeconds admits decode times since the Unix epoch, and keeps their sums and differences within a time.Duration.
	maxSeconds = 1 << 32
)

// ErrNoTimestamps means that the input is well-formed as far as it was read, but has no timestamp.
var ErrNoTimestamps = errors.New("the segment has no timestamps")

// Kind is the type of a track's media. It is empty if that is unknown or another one.
type Kind string

const (
	KindVideo     Kind = "video"
	KindAudio     Kind = "audio"
	KindSubtitles Kind = "subtitles"
)

// ByteRange is the offset and the size of consecutive samples in a segment's body.
type ByteRange [2]int64

// Track describes the samples that one track has in a segment or part.
type Track struct {
	// ID is the MP4 track ID or the MPEG-TS PID, and 0 for packed audio.
	ID   int64 `json:"id"`
	Kind Kind  `json:"kind,omitempty"`
	// Timescale is the number of ticks in a second. It is 0 for a fragment that was read without its section.
	Timescale int64 `json:"timescale"`
	// DecodeTime is that of the first sample, in ticks. No edit list is applied. It wraps at 2^33 in MPEG-TS and packed audio.
	DecodeTime int64 `json:"decode_time"`
	// Duration is the time from DecodeTime to the end of the last sample, in ticks, or 0 if that is unknown. MPEG-TS does not
	// state how long its last PES packet lasts, so that one counts with the mean duration of the others.
	Duration int64 `json:"duration,omitempty"`
	// Ranges hold the samples' bytes, in decode order. Only MP4 has them, and only if there are at most MaxRangeCount.
	Ranges []ByteRange `json:"ranges,omitempty"`
}

// GetStart returns DecodeTime as a duration, or 0 if t has no Timescale.
func (t Track) GetStart() time.Duration { return t.convertTicks(t.DecodeTime) }

// GetEnd is like GetStart, for the end of the last sample.
func (t Track) GetEnd() time.Duration { return t.convertTicks(t.DecodeTime + t.Duration) }

func (t Track) convertTicks(ticks int64) time.Duration {
	if t.Timescale <= 0 {
		return 0
	}
	return ConvertToDuration(ticks, t.Timescale)
}

// ConvertToDuration returns the duration of ticks at timescale ticks per second.
func ConvertToDuration(ticks, timescale int64) time.Duration {
	return time.Duration(ticks/timescale)*time.Second + time.Duration(ticks%timescale*int64(time.Second)/timescale)
}

// ConvertToTicks inverts ConvertToDuration. It rounds to the nearest tick.
func ConvertToTicks(duration time.Duration, timescale int64) int64 {
	return int64(duration/time.Second)*timescale + int64((duration%time.Second*time.Duration(timescale)).Round(time.Second)/time.Second)
}

// Read returns the tracks of body in the order of their first samples. section is the initialization section, or nil. Without one,
// the tracks of an MP4 fragment lack Kind and Timescale, and also Duration and Ranges if those depend on the section's defaults.
// The result has at least one track, or else there is an error.
func Read(section, body []byte) (tracks []Track, err error) {
	switch {
	case isTransportStream(body):
		tracks, err = readTransportStream(body)
	case bytes.HasPrefix(body, []byte("ID3")):
		tracks = readPackedAudio(body)
	default:
		tracks, err = readFragments(section, body)
	}
	if err == nil && len(tracks) == 0 {
		err = ErrNoTimestamps
	}
	if err != nil {
		return nil, err
	}
	return tracks, nil
}

// Append returns the tracks of a body that consists of one with the tracks earlier and earlierSize bytes, followed by one with
// the tracks later. It modifies neither argument.
func Append(earlier []Track, earlierSize int, later []Track) []Track {
	joined := append([]Track(nil), earlier...)
	for _, next := range later {
		index := findTrack(joined, next.ID)
		if index < 0 {
			index = len(joined)
			joined = append(joined, Track{ID: next.ID, Kind: next.Kind, Timescale: next.Timescale, DecodeTime: next.DecodeTime})
		}
		current := &joined[index]
		if next.Duration == 0 && current.Duration == 0 && len(next.Ranges) == 0 {
			continue
		}
		hasAllRanges := (len(next.Ranges) > 0 || next.Duration == 0) && (len(current.Ranges) > 0 || current.Duration == 0)
		current.Duration = measureElapsedTicks(current.DecodeTime, next.DecodeTime) + next.Duration
		ranges := append([]ByteRange(nil), current.Ranges...)
		for _, added := range next.Ranges {
			ranges = append(ranges, ByteRange{added[0] + int64(earlierSize), added[1]})
		}
		if current.Ranges = nil; hasAllRanges && len(ranges) <= MaxRangeCount {
			current.Ranges = ranges
		}
	}
	return joined[:min(len(joined), MaxTrackCount)]
}

// findTrack returns the index of the track id in tracks, or -1.
func findTrack(tracks []Track, id int64) int {
	for index := range tracks {
		if tracks[index].ID == id {
			return index
		}
	}
	return -1
}

// measureElapsedTicks returns the ticks from earlier to later. If later is less, it assumes that a clock of 33 bits has wrapped.
func measureElapsedTicks(earlier, later int64) int64 {
	if later < earlier {
		return (later - earlier) & (TransportClockPeriod - 1)
	}
	return later - earlier
}
