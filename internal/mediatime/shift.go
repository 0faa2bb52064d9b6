package mediatime

import (
	"bytes"
	"encoding/binary"

	"github.com/segrelay/segrelay/internal/mp4box"
)

// ShiftFragments returns a copy of body, whose MP4 fragments have tfdt boxes of 64 bits, with ticksByID added to each track's decode times.
func ShiftFragments(body []byte, ticksByID map[int64]int64) []byte {
	const boxSize, timeOffset = 12, 4
	var err error // The copy keeps what cannot be read.
	shifted := bytes.Clone(body)
	for boxType, box := range mp4box.NewCursor(shifted, &err).ListChildren() {
		if boxType != "moof" {
			continue
		}
		for childType, child := range box.ListChildren() {
			if childType != "traf" {
				continue
			}
			if field := child.FindBox("tfdt").Data; len(field) == boxSize {
				ticks, _ := mp4box.ReadDecodeTime(child)
				binary.BigEndian.PutUint64(field[timeOffset:], uint64(ticks+ticksByID[mp4box.ReadTrackID(child)]))
			}
		}
	}
	return shifted
}
