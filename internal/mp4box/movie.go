package mp4box

import "errors"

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
