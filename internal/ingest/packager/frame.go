package packager

import (
	"strconv"
	"strings"
	"time"
)

// Codec is a codec that the packager carries.
type Codec string

// The values name the codecs in messages.
const (
	CodecH264 Codec = "H.264"
	CodecH265 Codec = "H.265"
	CodecAAC  Codec = "AAC"
	CodecAC3  Codec = "AC-3"
	CodecEAC3 Codec = "E-AC-3"
)

// IsVideo requires that c is carried.
func (c Codec) IsVideo() bool { return c == CodecH264 || c == CodecH265 }

// DescribeUnsupported returns the reason for Sink.SkipTrack for a track whose format is called name.
func DescribeUnsupported(name string) string {
	return name + " is unsupported, expected H.264, H.265, AAC, AC-3 or E-AC-3"
}

// MaxTrackCount bounds the tracks of one connection, and the renditions of one stream.
const MaxTrackCount = 32

// Track describes one elementary stream of a connection.
type Track struct {
	// ID is unique among the connection's video tracks, or among its audio tracks. It orders the renditions.
	ID    int
	Codec Codec
	// Config is the payload of an avcC or hvcC box, or an AudioSpecificConfig. Video without it is in Annex B format.
	// AC-3 and E-AC-3 need none.
	Config []byte
	// Language and Bitrate, in bits per second, are zero unless the encoder declares them.
	Language string
	Bitrate  int
}

// Frame is one access unit. The packager copies Data, but retains Config. Without Data, it only passes on a new Config.
type Frame struct {
	Track
	// DTS and PTS have one arbitrary origin for all tracks of a connection.
	DTS, PTS time.Duration
	// Duration is the distance to the next DTS, or zero if unknown. With it, a part need not wait for the next frame.
	Duration time.Duration
	// FollowsLoss is true if the transport lost data of this track since the previous frame.
	FollowsLoss bool
	// MayBeTruncated is true if the track ended before the end of the frame was evident. The frame is reported as lost.
	MayBeTruncated bool
	Data           []byte
}

// Sink receives what an adapter reads from one connection.
type Sink interface {
	// WriteFrame takes the frames of each track in decoding order. After an error, the adapter closes the connection.
	WriteFrame(Frame) error
	// SetTracks takes all carried tracks of a format that lists them, whenever the list changes. Config may be missing.
	SetTracks([]Track)
	// WriteCue takes an SCTE-35 message, and retains it.
	WriteCue(Cue)
	// SkipTrack is called repeatedly while a track is not carried. It fails if the connection has no other track.
	SkipTrack(name, reason string) error
	// ReportProblem tells the operator about input that is not published.
	ReportProblem(format string, arguments ...any)
}

// codecsByFourCC includes codecs that are not carried, so that messages can name them.
var codecsByFourCC = map[string]Codec{
	"avc1": CodecH264, "avc3": CodecH264, "hvc1": CodecH265, "hev1": CodecH265, "mp4a": CodecAAC, "ac-3": CodecAC3, "ec-3": CodecEAC3,
	"av01": "AV1", "vp08": "VP8", "vp09": "VP9", "mp4v": "MPEG-4 Visual", "encv": "encrypted video", "enca": "encrypted audio",
	".mp3": "MP3", "fLaC": "FLAC",
}

// IdentifyCodec returns the codec that MP4 and Enhanced RTMP call fourCC, or else fourCC in printable form.
func IdentifyCodec(fourCC string) (codec Codec, isCarried bool) {
	if codec = codecsByFourCC[fourCC]; codec == "" {
		return Codec(strings.Trim(strconv.QuoteToASCII(fourCC), `"`)), false
	}
	return codec, codec.IsVideo() || codec == CodecAAC || codec == CodecAC3 || codec == CodecEAC3
}
