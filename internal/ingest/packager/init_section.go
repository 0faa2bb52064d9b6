package packager

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"

	"github.com/segrelay/segrelay/internal/mp4box"
	"github.com/segrelay/segrelay/internal/segment"
)

// Positions within the payloads of the boxes that mediacommon writes, which have version 0 (ISO 14496-12).
const (
	trackWidthOffset  = 76 // tkhd
	languageOffset    = 20 // mdhd
	sampleEntryOffset = 8  // stsd
	entrySizeOffset   = 24 // The width and height of a visual sample entry.
	entryRateOffset   = 24 // The sample rate of an audio sample entry.
	visualEntrySize   = 78
)

// marshalInit returns the initialization section of tracks. mediacommon writes the structure. Its descriptions of the media
// are incomplete and partly wrong, so those come from each track's format. See journal/design/ingest/codec-signalling.md.
func marshalInit(tracks []fragmentTrack) (*segment.Resource, error) {
	var section fmp4.Init
	for index, current := range tracks {
		section.Tracks = append(section.Tracks, &fmp4.InitTrack{ID: index + 1, TimeScale: uint32(current.format.timescale), Codec: current.format.codec})
	}
	var buffer seekablebuffer.Buffer
	if err := section.Marshal(&buffer); err != nil {
		return nil, err
	}
	remaining := tracks
	data := editBoxes(buffer.Bytes(), []string{"moov", "trak"}, func(track []byte) []byte {
		track, remaining = remaining[0].describeMedia(track), remaining[1:]
		return track
	})
	return &segment.Resource{Extension: "mp4", Data: data}, nil
}

// describeMedia returns track, the payload of a trak box, with the values of t.
func (t fragmentTrack) describeMedia(track []byte) []byte {
	describeEntry := t.format.describeAudioEntry
	if t.format.family.IsVideo() {
		describeEntry = t.format.describeVideoEntry
		track = editBoxes(track, []string{"tkhd"}, t.format.describeDisplaySize)
	}
	track = editBoxes(track, []string{"mdia", "mdhd"}, func(header []byte) []byte {
		if code := []byte(t.language); len(code) == len(undeterminedLanguage) {
			binary.BigEndian.PutUint16(header[languageOffset:], uint16(code[0]&0x1f)<<10|uint16(code[1]&0x1f)<<5|uint16(code[2]&0x1f))
		}
		return header
	})
	return editBoxes(track, []string{"mdia", "minf", "stbl", "stsd"}, func(descriptions []byte) []byte {
		entry := descriptions[sampleEntryOffset:]
		return slices.Concat(descriptions[:sampleEntryOffset], buildBox(string(entry[4:mp4box.HeaderSize]), describeEntry(entry[mp4box.HeaderSize:])))
	})
}

// describeDisplaySize sets the width of a tkhd box, which is a fixed-point number of square pixels.
func (f *format) describeDisplaySize(header []byte) []byte {
	width := int64(f.width) << 16
	if ratio := f.pixelAspectRatio; ratio.isAnamorphic() {
		width = (width*int64(ratio[0]) + int64(ratio[1])/2) / int64(ratio[1])
	}
	binary.BigEndian.PutUint32(header[trackWidthOffset:], uint32(min(width, math.MaxUint32)))
	return header
}

func (f *format) describeVideoEntry(entry []byte) []byte {
	binary.BigEndian.PutUint16(entry[entrySizeOffset:], uint16(f.width))
	boxes := [][]byte{entry[:visualEntrySize], f.decoderConfig}
	if color := f.color; color != unspecifiedColorInfo {
		fields := []byte{0, color.primaries, 0, color.transfer, 0, color.matrix, byte(convertToBit(color.isFullRange)) << 7}
		boxes = append(boxes, buildBox("colr", append([]byte("nclx"), fields...)))
	}
	if ratio := f.pixelAspectRatio; ratio.isAnamorphic() {
		boxes = append(boxes, buildBox("pasp", binary.BigEndian.AppendUint64(nil, uint64(ratio[0])<<32|uint64(ratio[1]))))
	}
	if f.hdr.masteringDisplay != "" {
		boxes = append(boxes, buildBox("mdcv", []byte(f.hdr.masteringDisplay)))
	}
	if f.hdr.lightLevel != "" {
		boxes = append(boxes, buildBox("clli", []byte(f.hdr.lightLevel)))
	}
	return slices.Concat(boxes...)
}

// describeAudioEntry halves a sample rate that exceeds the 16 bits of its field (ISO 14496-12, section 12.2.3).
func (f *format) describeAudioEntry(entry []byte) []byte {
	if f.timescale > math.MaxUint16 {
		binary.BigEndian.PutUint16(entry[entryRateOffset:], uint16(f.timescale/2))
	}
	return entry
}

func buildBox(boxType string, payload []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(mp4box.HeaderSize+len(payload))), []byte(boxType), payload)
}

// editBoxes returns boxes, which are well formed, with the result of edit as the payload of each descendant at path.
func editBoxes(boxes []byte, path []string, edit func(payload []byte) []byte) (edited []byte) {
	if len(path) == 0 {
		return edit(boxes)
	}
	for boxType, child := range mp4box.NewCursor(boxes, new(error)).ListChildren() {
		if boxType == path[0] {
			child.Data = editBoxes(child.Data, path[1:], edit)
		}
		edited = append(edited, buildBox(boxType, child.Data)...)
	}
	return edited
}
