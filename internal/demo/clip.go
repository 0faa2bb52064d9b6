package demo

import (
	"embed"
	"encoding/binary"
	"slices"
	"strings"
	"time"
)

//go:generate sh generate_clip.sh

//go:embed clip
var clipFiles embed.FS

// These constants describe the output of generate_clip.sh.
const (
	clipSeconds      = 8
	fragmentDuration = 80 * time.Millisecond
)

// clipRendition is one encoding of the embedded clip: fragmented MP4 with video and audio in each fragment.
type clipRendition struct {
	name           string
	initialization []byte
	fragments      [][]byte
	timescales     []uint64 // ticks per second, in track order
}

// Sizes and field offsets of the boxes as ffmpeg writes them (ISO/IEC 14496-12).
const (
	boxHeaderSize        = 8
	timescaleOffset      = boxHeaderSize + 12 // mdhd version 0, 32 bits
	sequenceNumberOffset = boxHeaderSize + 4  // mfhd, 32 bits
	decodeTimeOffset     = boxHeaderSize + 4  // tfdt version 1, 64 bits
)

func loadClip() (renditions []clipRendition, err error) {
	entries, err := clipFiles.ReadDir("clip")
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		file, err := clipFiles.ReadFile("clip/" + entry.Name())
		if err != nil {
			return nil, err
		}
		rendition := clipRendition{name: strings.TrimSuffix(entry.Name(), ".mp4"), initialization: slices.Concat(findBoxes(file, "ftyp")[0], findBoxes(file, "moov")[0])}
		for _, box := range findBoxes(file, "moov", "trak", "mdia", "mdhd") {
			rendition.timescales = append(rendition.timescales, uint64(binary.BigEndian.Uint32(box[timescaleOffset:])))
		}
		mediaBoxes := findBoxes(file, "mdat")
		for index, header := range findBoxes(file, "moof") {
			rendition.fragments = append(rendition.fragments, slices.Concat(header, mediaBoxes[index]))
		}
		renditions = append(renditions, rendition)
	}
	return renditions, nil
}

// buildFragment returns fragment number of the endless stream, with its decode times advanced by the
// completed loops, and the time at which its video starts.
func (r clipRendition) buildFragment(number int) (body []byte, start time.Duration) {
	body = slices.Clone(r.fragments[number%len(r.fragments)])
	binary.BigEndian.PutUint32(findBoxes(body, "moof", "mfhd")[0][sequenceNumberOffset:], uint32(number+1))
	offsetSeconds := uint64(number / len(r.fragments) * clipSeconds)
	for trackIndex, box := range findBoxes(body, "moof", "traf", "tfdt") {
		decodeTime, timescale := binary.BigEndian.Uint64(box[decodeTimeOffset:]), r.timescales[trackIndex]
		binary.BigEndian.PutUint64(box[decodeTimeOffset:], decodeTime+offsetSeconds*timescale)
		if trackIndex == 0 {
			start = time.Duration(offsetSeconds)*time.Second + time.Duration(decodeTime)*time.Second/time.Duration(timescale)
		}
	}
	return body, start
}

// findBoxes returns the MP4 boxes at boxPath as subslices of data, headers
// included. data must be well formed: it is only called on the embedded clip.
func findBoxes(data []byte, boxPath ...string) [][]byte {
	var found [][]byte
	for len(data) > 0 {
		box := data[:binary.BigEndian.Uint32(data)]
		data = data[len(box):]
		switch {
		case string(box[4:boxHeaderSize]) != boxPath[0]:
		case len(boxPath) == 1:
			found = append(found, box)
		default:
			found = append(found, findBoxes(box[boxHeaderSize:], boxPath[1:]...)...)
		}
	}
	return found
}
