package srt

import (
	"bytes"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
)

// maxTimestampInterval is the longest time between two PTS of one stream (ISO 13818-1, section 2.7.4).
const maxTimestampInterval = 700 * time.Millisecond

// startsAccessUnit reports whether data starts with a delimiter, which a transport stream requires before each picture.
func startsAccessUnit(codec packager.Codec, data []byte) bool {
	const h264Delimiter, h265Delimiter = 9, 35
	unit := bytes.TrimLeft(data[:min(len(data), 8)], "\x00")
	if !bytes.HasPrefix(data, []byte{0, 0}) || len(unit) < 2 || unit[0] != 1 {
		return false
	}
	return codec == packager.CodecH264 && unit[1]&0x1f == h264Delimiter || codec == packager.CodecH265 && unit[1]>>1 == h265Delimiter
}

// emitPictures passes on the payload, which lasts for duration, or for an unknown time if that is 0. It holds one picture with
// a timestamp, and any that followed without one. Those are spaced evenly, which is right only if none is reordered.
func (s *elementaryStream) emitPictures(duration time.Duration, mayBeTruncated bool) error {
	payload, start := s.payload, 0
	ends := slices.DeleteFunc(s.untimedOffsets, func(offset int) bool {
		return !startsAccessUnit(s.frame.Codec, payload[offset:])
	})
	ends, s.untimedOffsets = append(ends, len(payload)), nil
	if len(ends) > 1 {
		if duration > 0 && (duration <= maxTimestampInterval || s.pictureInterval == 0) {
			s.pictureInterval = duration / time.Duration(len(ends))
		}
		if duration = s.pictureInterval; duration == 0 || s.hasReordering {
			return s.skipPayload("pictures have no PTS, and their times cannot be derived: give each picture a PTS")
		}
	}
	for _, end := range ends {
		s.frame.MayBeTruncated = mayBeTruncated && end == len(payload)
		err := s.emitFrame(payload[start:end], duration)
		if start, s.frame.MayBeTruncated = end, false; err != nil {
			return err
		}
		s.frame.DTS, s.frame.PTS = s.frame.DTS+s.pictureInterval, s.frame.PTS+s.pictureInterval
	}
	return nil
}
