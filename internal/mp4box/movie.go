package mp4box

import "errors"

// The sizes of the fields that precede the child boxes of a sample entry.
const (
	VisualEntrySize = 78
	AudioEntrySize  = 28
)

// SampleDefaults apply to the samples that do not state their own values.
type SampleDefaults struct{ Duration, Size int64 }

// TrackHeader is what a moov box declares about the timing of one track.
type TrackHeader struct {
	ID int64
	// Timescale is at least 1, even after an error.
	Timescale int64
	Language  string
	Defaults  SampleDefaults
}

// ReadTimescale reads an mvhd or mdhd box up to its timescale, which is at least 1 even after an error.
func (c *Cursor) ReadTimescale() (timescale, timeSize int64) {
	timeSize, _ = c.ReadFullHeader()
	c.ReadBytes(2 * timeSize) // creation_time, modification_time
	if timescale = c.ReadNumber(4); timescale == 0 {
		c.Fail(errors.New("a timescale is 0"))
	}
	return max(timescale, 1), timeSize
}

// ReadTrackHeader reads the trak box track. extensions is the mvex box of its movie.
func ReadTrackHeader(track, extensions Cursor) (parsed TrackHeader) {
	header, mediaHeader := track.FindBox("tkhd"), track.FindBox("mdia", "mdhd")
	timeSize, _ := header.ReadFullHeader()
	header.ReadBytes(2 * timeSize) // creation_time, modification_time
	parsed.ID = header.ReadNumber(4)
	parsed.Timescale, timeSize = mediaHeader.ReadTimescale()
	mediaHeader.ReadBytes(timeSize) // duration
	letters := mediaHeader.ReadNumber(2)
	parsed.Language = string([]byte{0x60 | byte(letters>>10&0x1f), 0x60 | byte(letters>>5&0x1f), 0x60 | byte(letters&0x1f)})
	for boxType, box := range extensions.ListChildren() {
		if boxType != "trex" {
			continue
		}
		if box.ReadFullHeader(); box.ReadNumber(4) == parsed.ID {
			box.ReadBytes(4) // default_sample_description_index
			parsed.Defaults = SampleDefaults{box.ReadNumber(4), box.ReadNumber(4)}
		}
	}
	return parsed
}

// ReadDecoderConfig returns the object type of an esds box, and its DecoderSpecificInfo if any (ISO 14496-1, section 7.2.6).
func ReadDecoderConfig(box Cursor) (objectType int64, config []byte) {
	const decoderSpecificInfoTag = 5
	enterDescriptor := func() (tag int64) {
		tag = box.ReadNumber(1)
		var size int64
		for value := int64(0x80); value&0x80 != 0; {
			value = box.ReadNumber(1)
			size = size<<7 | value&0x7f
		}
		box.Data = box.ReadBytes(size)
		return tag
	}
	box.ReadFullHeader()
	enterDescriptor()
	flags := box.ReadNumber(3)
	box.ReadBytes(flags >> 7 & 1 * 2)             // dependsOn_ES_ID
	box.ReadBytes(box.ReadNumber(flags >> 6 & 1)) // URL
	box.ReadBytes(flags >> 5 & 1 * 2)             // OCR_ES_Id
	enterDescriptor()
	objectType = box.ReadNumber(1)
	box.ReadBytes(12) // the stream type, the buffer size and two bitrates
	if len(box.Data) > 0 && enterDescriptor() == decoderSpecificInfoTag {
		config = box.Data
	}
	return objectType, config
}
