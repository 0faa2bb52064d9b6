// Package cmaf receives fragmented MP4 as one byte stream: an initialization section, and then fragments.
package cmaf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/mp4box"
)

const (
	// maxMetadataSize bounds a moov, moof or emsg box.
	maxMetadataSize = 1 << 20
	maxEventCount   = 16
)

var errNotFragmented = errors.New("the MP4 is not fragmented; with ffmpeg, use -movflags delay_moov -frag_duration 100000")

// boxTypePattern tells a box from bytes that are no longer MP4.
var boxTypePattern = regexp.MustCompile(`^[a-z0-9 ]{4}$`)

// topLevelBox is a box with the offsets in the stream of its header, its payload and its end.
type topLevelBox struct {
	boxType                          string
	offset, payloadOffset, endOffset int64
	// payload is nil for a box that Receive does not use.
	payload []byte
}

// Receive passes the media of input to sink. It returns nil if input ends between two fragments.
// maxFragmentSize bounds an mdat box.
func Receive(input io.Reader, sink packager.Sink, maxFragmentSize int64) error {
	var tracks map[int64]*track
	var header *topLevelBox
	var events []event
	for offset := int64(0); ; {
		box, err := readBox(input, offset, maxFragmentSize)
		if err == io.EOF && header == nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the box at byte %d: %w", offset, err)
		}
		var frames []packager.Frame
		switch {
		case box.boxType == "moov":
			if tracks, err = parseMovie(box.payload); err == nil {
				sink.SetTracks(listCarriedTracks(tracks))
			}
		case box.boxType == "moof" && header != nil:
			err = errors.New("the previous moof box has no mdat box")
		case box.boxType == "moof":
			header = &box
		case box.boxType == "mdat" && header != nil:
			frames, err = parseFragment(tracks, *header, box)
			header = nil
		case box.boxType == "mdat" && len(box.payload) > 0:
			err = errNotFragmented
		case box.boxType == "emsg":
			if next, eventError := parseEvent(box.payload); eventError != nil {
				err = sink.SkipTrack("an event message (emsg)", eventError.Error())
			} else if events = append(events, next); len(events) > maxEventCount {
				events, err = events[1:], sink.SkipTrack("an event message (emsg)", fmt.Sprintf("more than %d precede one fragment", maxEventCount))
			}
		}
		if err != nil {
			return fmt.Errorf("%s box at byte %d: %w", box.boxType, offset, err)
		}
		if box.boxType == "mdat" {
			writeEvents(events, frames, sink)
			events = nil
			if err := writeFrames(tracks, frames, sink); err != nil {
				return err
			}
		}
		offset = box.endOffset
	}
}

func listCarriedTracks(tracks map[int64]*track) (carried []packager.Track) {
	for _, current := range tracks {
		if current.skipReason == "" {
			carried = append(carried, current.Track)
		}
	}
	return carried
}

func writeFrames(tracks map[int64]*track, frames []packager.Frame, sink packager.Sink) error {
	for _, frame := range frames {
		if err := sink.WriteFrame(frame); err != nil {
			return err
		}
	}
	for _, id := range slices.Sorted(maps.Keys(tracks)) {
		if reason := tracks[id].skipReason; reason != "" {
			if err := sink.SkipTrack(fmt.Sprintf("track %d", id), reason); err != nil {
				return err
			}
		}
	}
	return nil
}

// readBox reads the box that starts at offset. It returns io.EOF only if input ends there.
func readBox(input io.Reader, offset, maxFragmentSize int64) (box topLevelBox, err error) {
	var header [mp4box.HeaderSize]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return box, err
	}
	box = topLevelBox{boxType: string(header[4:]), offset: offset, payloadOffset: offset + mp4box.HeaderSize}
	if offset == 0 && box.boxType != "ftyp" {
		return box, fmt.Errorf("expected fragmented MP4, which starts with an ftyp box, got %+q", header[:])
	}
	size, limit := int64(binary.BigEndian.Uint32(header[:])), int64(maxMetadataSize)
	if size == mp4box.LargeSize {
		if err := binary.Read(input, binary.BigEndian, &size); err != nil {
			return box, fmt.Errorf("read its size: %w", err)
		}
		box.payloadOffset += 8
	}
	isUsed := slices.Contains([]string{"moov", "moof", "emsg", "mdat"}, box.boxType)
	if box.boxType == "mdat" {
		limit = maxFragmentSize
	} else if !isUsed && boxTypePattern.MatchString(box.boxType) {
		limit = math.MaxUint32 // An index such as mfra grows with the broadcast.
	}
	headerSize := box.payloadOffset - offset
	if size < headerSize || size > limit {
		return box, fmt.Errorf("box %+q has %d bytes, expected %d to %d", box.boxType, size, headerSize, limit)
	}
	if box.endOffset = offset + size; !isUsed {
		if _, err = io.CopyN(io.Discard, input, size-headerSize); err == io.EOF {
			err = io.ErrUnexpectedEOF
		}
		return box, err
	}
	// Memory grows with the bytes received, not with the declared size.
	if box.payload, err = io.ReadAll(io.LimitReader(input, size-headerSize)); err == nil && int64(len(box.payload)) < size-headerSize {
		err = io.ErrUnexpectedEOF
	}
	return box, err
}
