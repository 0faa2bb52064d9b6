package cmaf

import (
	"errors"
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
)

const (
	// The sizes of the fields that precede the child boxes of a sample entry.
	visualEntrySize = 78
	audioEntrySize  = 28
)

// sampleDefaults apply to the samples that do not state their own values.
type sampleDefaults struct{ duration, size int64 }

// track is one trak box. Its Codec may be one that is not carried.
type track struct {
	packager.Track
	// skipReason is empty if the track is carried.
	skipReason string
	timescale  int64
	// editOffset converts the track's timestamps to the movie's.
	editOffset time.Duration
	defaults   sampleDefaults
	// nextTicks is the decoding time of the next sample.
	nextTicks int64
}

// parseMovie returns the tracks of the payload of a moov box by ID.
func parseMovie(payload []byte) (tracks map[int64]*track, err error) {
	movie := cursor{payload, &err}
	header, extensions := movie.findBox("mvhd"), movie.findBox("mvex")
	if err == nil && extensions.data == nil {
		return nil, errNotFragmented
	}
	movieTimescale, _ := readTimescale(&header)
	tracks = map[int64]*track{}
	for boxType, box := range movie.listChildren() {
		if boxType != "trak" {
			continue
		}
		parsed := parseTrack(box, movieTimescale)
		if tracks[int64(parsed.ID)] = parsed; len(tracks) > packager.MaxTrackCount {
			return nil, fmt.Errorf("the movie has more than %d tracks", packager.MaxTrackCount)
		}
	}
	for boxType, box := range extensions.listChildren() {
		if boxType != "trex" {
			continue
		}
		box.readFullHeader()
		if extended := tracks[box.readNumber(4)]; extended != nil {
			box.readBytes(4) // default_sample_description_index
			extended.defaults = sampleDefaults{box.readNumber(4), box.readNumber(4)}
		}
	}
	return tracks, err
}

// readTimescale reads an mvhd or mdhd box up to its timescale, which is at least 1 even after an error.
func readTimescale(header *cursor) (timescale, timeSize int64) {
	timeSize, _ = header.readFullHeader()
	header.readBytes(2 * timeSize) // creation_time, modification_time
	if timescale = header.readNumber(4); timescale == 0 {
		header.fail(errors.New("a timescale is 0"))
	}
	return max(timescale, 1), timeSize
}

func parseTrack(box cursor, movieTimescale int64) *track {
	parsed := &track{skipReason: "it has no sample description"}
	header, mediaHeader := box.findBox("tkhd"), box.findBox("mdia", "mdhd")
	timeSize, _ := header.readFullHeader()
	header.readBytes(2 * timeSize) // creation_time, modification_time
	parsed.ID = int(header.readNumber(4))
	parsed.timescale, timeSize = readTimescale(&mediaHeader)
	mediaHeader.readBytes(timeSize) // duration
	letters := mediaHeader.readNumber(2)
	parsed.Language = string([]byte{0x60 | byte(letters>>10&0x1f), 0x60 | byte(letters>>5&0x1f), 0x60 | byte(letters&0x1f)})
	if edits := box.findBox("edts", "elst"); edits.data != nil {
		parsed.readEdits(edits, movieTimescale)
	}
	descriptions := box.findBox("mdia", "minf", "stbl", "stsd")
	descriptions.readBytes(8) // version, flags, entry_count
	for fourCC, entry := range descriptions.listChildren() {
		parsed.skipReason = parsed.readSampleEntry(fourCC, entry.data)
		break
	}
	return parsed
}

// readEdits applies the leading empty edits, which delay the track, and the start of the first other edit.
func (t *track) readEdits(edits cursor, movieTimescale int64) {
	timeSize, _ := edits.readFullHeader()
	for count := edits.readNumber(4); count > 0; count-- {
		duration, start := edits.readNumber(timeSize), edits.readNumber(timeSize)
		if edits.readBytes(4); int32(start) != -1 {
			t.editOffset -= packager.ConvertToDuration(start, t.timescale)
			return
		}
		t.editOffset += packager.ConvertToDuration(duration, movieTimescale)
	}
}

// readSampleEntry returns the track's skipReason. A malformed entry affects no other track.
func (t *track) readSampleEntry(fourCC string, payload []byte) (skipReason string) {
	var err error
	var isCarried bool
	entry := cursor{payload, &err}
	switch t.Codec, isCarried = packager.IdentifyCodec(fourCC); t.Codec {
	case packager.CodecAC3, packager.CodecEAC3:
		return ""
	case packager.CodecH264:
		entry.readBytes(visualEntrySize)
		t.Config = entry.findBox("avcC").data
	case packager.CodecH265:
		entry.readBytes(visualEntrySize)
		t.Config = entry.findBox("hvcC").data
	case packager.CodecAAC:
		entry.readBytes(audioEntrySize)
		isCarried = t.readAudioDescriptors(entry.findBox("esds"))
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

// readAudioDescriptors reads the AudioSpecificConfig from an esds box (ISO 14496-1, section 7.2.6).
func (t *track) readAudioDescriptors(box cursor) (isAAC bool) {
	enterDescriptor := func() {
		box.readBytes(1) // The order of the descriptors determines their tags.
		var size int64
		for value := int64(0x80); value&0x80 != 0; {
			value = box.readNumber(1)
			size = size<<7 | value&0x7f
		}
		box.data = box.readBytes(size)
	}
	box.readFullHeader()
	enterDescriptor()
	flags := box.readNumber(3)
	box.readBytes(flags >> 7 & 1 * 2)             // dependsOn_ES_ID
	box.readBytes(box.readNumber(flags >> 6 & 1)) // URL
	box.readBytes(flags >> 5 & 1 * 2)             // OCR_ES_Id
	enterDescriptor()
	switch objectType := box.readNumber(1); objectType {
	case 0x40, 0x67:
		if box.readBytes(12); len(box.data) > 0 { // The stream type, the buffer size and two bitrates precede it.
			enterDescriptor()
			t.Config = box.data
		}
	case 0x69, 0x6b:
		t.Codec = "MPEG audio (MP2 or MP3)"
	default:
		t.Codec = packager.Codec(fmt.Sprintf("audio object type 0x%02x", objectType))
	}
	return t.Codec == packager.CodecAAC
}
