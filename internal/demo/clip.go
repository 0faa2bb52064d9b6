package demo

import (
	"embed"
	"encoding/binary"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"
)

//go:generate sh generate_clip.sh

//go:embed clip
var clipFiles embed.FS

// These constants describe the output of generate_clip.sh.
const (
	segmentDuration    = time.Second
	clipSegmentCount   = 8
	clipSeconds        = clipSegmentCount * uint64(segmentDuration/time.Second)
	multivariantName   = "master.m3u8"
	mediaPlaylistName  = "index.m3u8"
	initializationName = "init.mp4"
)

// clip is the embedded recording.
type clip struct {
	multivariant []byte
	renditions   []clipRendition
}

// clipRendition is one encoding of the clip: fragmented MP4 with video and audio.
type clipRendition struct {
	name           string
	initialization []byte
	timescales     []uint64 // ticks per second, in track order
}

// Sizes and field offsets of the boxes as ffmpeg writes them (ISO/IEC 14496-12).
const (
	boxHeaderSize        = 8
	timescaleOffset      = boxHeaderSize + 12 // mdhd version 0, 32 bits
	sequenceNumberOffset = boxHeaderSize + 4  // mfhd, 32 bits
	decodeTimeOffset     = boxHeaderSize + 4  // tfdt version 1, 64 bits
)

func loadClip() (*clip, error) {
	multivariant, err := clipFiles.ReadFile(path.Join("clip", multivariantName))
	if err != nil {
		return nil, err
	}
	initializationPaths, err := fs.Glob(clipFiles, path.Join("clip", "*", initializationName))
	if err != nil {
		return nil, err
	}
	loaded := &clip{multivariant: multivariant}
	for _, initializationPath := range initializationPaths {
		rendition := clipRendition{name: path.Base(path.Dir(initializationPath))}
		if rendition.initialization, err = clipFiles.ReadFile(initializationPath); err != nil {
			return nil, err
		}
		for _, box := range findBoxes(rendition.initialization, "moov", "trak", "mdia", "mdhd") {
			rendition.timescales = append(rendition.timescales, uint64(binary.BigEndian.Uint32(box[timescaleOffset:])))
		}
		loaded.renditions = append(loaded.renditions, rendition)
	}
	return loaded, nil
}

// buildSegment returns segment number of the endless stream: the clip's segment
// number%clipSegmentCount, with its decode times advanced by the completed loops.
// The optional sidx boxes are omitted because they repeat the timestamps.
func (r clipRendition) buildSegment(number uint64) ([]byte, error) {
	original, err := clipFiles.ReadFile(fmt.Sprintf("clip/%s/%d.m4s", r.name, number%clipSegmentCount))
	if err != nil {
		return nil, err
	}
	body := slices.Concat(findBoxes(original, "moof")[0], findBoxes(original, "mdat")[0])
	binary.BigEndian.PutUint32(findBoxes(body, "moof", "mfhd")[0][sequenceNumberOffset:], uint32(number+1))
	offsetSeconds := number / clipSegmentCount * clipSeconds
	for trackIndex, box := range findBoxes(body, "moof", "traf", "tfdt") {
		decodeTime := box[decodeTimeOffset:]
		binary.BigEndian.PutUint64(decodeTime, binary.BigEndian.Uint64(decodeTime)+offsetSeconds*r.timescales[trackIndex])
	}
	return body, nil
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
