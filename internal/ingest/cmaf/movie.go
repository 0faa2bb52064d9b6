package cmaf

import (
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/mp4box"
)

// track is one trak box. Its Codec may be one that is not carried.
type track struct {
	packager.Track
	// skipReason is empty if the track is carried.
	skipReason string
	timescale  int64
	// editOffset converts the track's timestamps to the movie's.
	editOffset time.Duration
	defaults   mp4box.SampleDefaults
	// nextTicks is the decoding time of the next sample.
	nextTicks int64
}

// parseMovie returns the tracks of the payload of a moov box by ID.
func parseMovie(payload []byte) (tracks map[int64]*track, err error) {
	movie := mp4box.NewCursor(payload, &err)
	header, extensions := movie.FindBox("mvhd"), movie.FindBox("mvex")
	if err == nil && extensions.Data == nil {
		return nil, errNotFragmented
	}
	movieTimescale, _ := header.ReadTimescale()
	tracks = map[int64]*track{}
	for boxType, box := range movie.ListChildren() {
		if boxType != "trak" {
			continue
		}
		parsed := parseTrack(box, extensions, movieTimescale)
		if tracks[int64(parsed.ID)] = parsed; len(tracks) > packager.MaxTrackCount {
			return nil, fmt.Errorf("the movie has more than %d tracks", packager.MaxTrackCount)
		}
	}
	return tracks, err
}

func parseTrack(box, extensions mp4box.Cursor, movieTimescale int64) *track {
	header := mp4box.ReadTrackHeader(box, extensions)
	parsed := &track{skipReason: "it has no sample description", timescale: header.Timescale, defaults: header.Defaults}
	parsed.ID, parsed.Language = int(header.ID), header.Language
	if edits := box.FindBox("edts", "elst"); edits.Data != nil {
		parsed.readEdits(edits, movieTimescale)
	}
	descriptions := box.FindBox("mdia", "minf", "stbl", "stsd")
	descriptions.ReadBytes(8) // version, flags, entry_count
	for fourCC, entry := range descriptions.ListChildren() {
		parsed.skipReason = parsed.readSampleEntry(fourCC, entry.Data)
		break
	}
	return parsed
}

// readEdits applies the leading empty edits, which delay the track, and the start of the first other edit.
func (t *track) readEdits(edits mp4box.Cursor, movieTimescale int64) {
	timeSize, _ := edits.ReadFullHeader()
	for count := edits.ReadNumber(4); count > 0; count-- {
		duration, start := edits.ReadNumber(timeSize), edits.ReadNumber(timeSize)
		if edits.ReadBytes(4); int32(start) != -1 {
			t.editOffset -= mediatime.ConvertToDuration(start, t.timescale)
			return
		}
		t.editOffset += mediatime.ConvertToDuration(duration, movieTimescale)
	}
}

// readSampleEntry returns the track's skipReason. A malformed entry affects no other track.
func (t *track) readSampleEntry(fourCC string, payload []byte) (skipReason string) {
	var err error
	var isCarried bool
	entry := mp4box.NewCursor(payload, &err)
	switch t.Codec, isCarried = packager.IdentifyCodec(fourCC); t.Codec {
	case packager.CodecAC3, packager.CodecEAC3:
		return ""
	case packager.CodecH264:
		entry.ReadBytes(mp4box.VisualEntrySize)
		t.Config = entry.FindBox("avcC").Data
	case packager.CodecH265:
		entry.ReadBytes(mp4box.VisualEntrySize)
		t.Config = entry.FindBox("hvcC").Data
	case packager.CodecAAC:
		entry.ReadBytes(mp4box.AudioEntrySize)
		isCarried = t.readAudioDescriptors(entry.FindBox("esds"))
	}
	switch {
	case err != nil:
		return "its sample description is malformed: " + err.Error()
	case !isCarried:
		return packager.DescribeUnsupported(string(t.Codec))
	case len(t.Config) == 0:
		return "it has no decoder configuration; with ffmpeg, add delay_moov to -movflags"
	}
	return ""
}

// readAudioDescriptors reads an esds box.
func (t *track) readAudioDescriptors(box mp4box.Cursor) (isAAC bool) {
	switch objectType, config := mp4box.ReadDecoderConfig(box); objectType {
	case 0x40, 0x67:
		t.Config = config
	case 0x69, 0x6b:
		t.Codec = "MPEG audio (MP2 or MP3)"
	default:
		t.Codec = packager.Codec(fmt.Sprintf("audio object type 0x%02x", objectType))
	}
	return t.Codec == packager.CodecAAC
}
