package history

import "time"

// The frame structure of the encoders that send RTMP, SRT or streamed fMP4.
const (
	// FramesPerSegment is the keyframe interval.
	FramesPerSegment = 30
	// AudioFramesPerSegment AAC frames at 48 kHz last AudioSegmentDuration.
	AudioFramesPerSegment = 45
	AudioSegmentDuration  = 960 * time.Millisecond
)

// Frame is one video or audio frame that an encoder sent. Payloads are pseudorandom, so Digest identifies it.
type Frame struct {
	Track
	Digest    uint64
	Publisher string
	// Number restarts at 0 in each Run, separately for audio and video.
	Run, Number int
	IsAudio     bool `json:",omitempty"`
	Captured    Interval
	SentAt      time.Duration
}

// GetTimestamp returns the time since the start of its run that the encoder gave f.
func (f *Frame) GetTimestamp() time.Duration {
	if f.IsAudio {
		return time.Duration(f.Number) * AudioSegmentDuration / AudioFramesPerSegment
	}
	return time.Duration(f.Number) * TickDuration / FramesPerSegment
}

// PackagedFile is a segment, part or initialization section that a publisher built from frames, as a client decoded it.
type PackagedFile struct {
	Content
	// Tracks holds the samples by track ID. It is empty for an initialization section and a malformed file.
	Tracks map[int][]Sample `json:",omitempty"`
	// IsEmpty is true for well-formed fragments without a sample.
	IsEmpty bool `json:",omitempty"`
	// Timescales, by track ID, and PictureParameters, the H.264 PPS, describe an initialization section.
	Timescales        map[int]uint32 `json:",omitempty"`
	PictureParameters Content
}

// Sample is one frame of a PackagedFile. Its times are in the timescale of its track.
type Sample struct {
	Digest, DecodeTime, Duration uint64
	IsSync                       bool
}
