package mediatime

import (
	"bytes"
	"fmt"

	"github.com/segrelay/segrelay/internal/mp4box"
)

// HaveSameFormat reports whether the fragments of one initialization section decode with the other too, at the same times.
// The sections may differ in bitrates, dates and metadata, which each encoder process measures or chooses for itself.
func HaveSameFormat(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	formatA, errA := describeFormat(a)
	formatB, errB := describeFormat(b)
	return errA == nil && errB == nil && bytes.Equal(formatA, formatB)
}

func describeFormat(section []byte) (format []byte, err error) {
	declared, err := ReadSection(section)
	if err != nil {
		return nil, err
	}
	for boxType, box := range mp4box.NewCursor(section, &err).FindBox("moov").ListChildren() {
		if boxType != "trak" {
			continue
		}
		format = fmt.Appendf(format, "%v %x", declared[0], box.FindBox("edts").Data)
		entries := box.FindBox("mdia", "minf", "stbl", "stsd")
		entries.ReadBytes(8) // version, flags, entry_count
		for fourCC, entry := range entries.ListChildren() {
			format = appendSampleEntry(append(format, fourCC...), declared[0].Kind, entry)
		}
		declared = declared[1:]
	}
	return format, err
}

func appendSampleEntry(format []byte, kind Kind, entry mp4box.Cursor) []byte {
	size, hasChildren := map[Kind]int64{KindVideo: mp4box.VisualEntrySize, KindAudio: mp4box.AudioEntrySize}[kind]
	if !hasChildren {
		return append(format, entry.Data...)
	}
	format = append(format, entry.ReadBytes(size)...)
	for boxType, box := range entry.ListChildren() {
		switch boxType {
		case "btrt":
		case "esds":
			objectType, config := mp4box.ReadDecoderConfig(box)
			format = fmt.Appendf(format, " esds %d %x", objectType, config)
		default:
			format = fmt.Appendf(format, " %s %x", boxType, box.Data)
		}
	}
	return format
}
