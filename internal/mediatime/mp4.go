package mediatime

import (
	"fmt"

	"github.com/segrelay/segrelay/internal/mp4box"
)

var (
	kindsByHandler = map[string]Kind{"vide": KindVideo, "soun": KindAudio, "subt": KindSubtitles, "text": KindSubtitles}

	errTooManyTracks = fmt.Errorf("there are more than %d tracks", MaxTrackCount)
)

// Declaration is one track of an initialization section.
type Declaration struct {
	mp4box.TrackHeader
	Kind Kind
}

// ReadSection returns the tracks that the initialization section declares.
func ReadSection(section []byte) (declared []Declaration, err error) {
	movie := mp4box.NewCursor(section, &err).FindBox("moov")
	extensions := movie.FindBox("mvex")
	for boxType, box := range movie.ListChildren() {
		if boxType != "trak" {
			continue
		}
		if len(declared) == MaxTrackCount {
			return nil, errTooManyTracks
		}
		handler := box.FindBox("mdia", "hdlr")
		handler.ReadBytes(8) // version, flags, pre_defined
		declared = append(declared, Declaration{mp4box.ReadTrackHeader(box, extensions), kindsByHandler[string(handler.ReadBytes(4))]})
	}
	if err == nil && len(declared) == 0 {
		err = ErrNoTimestamps
	}
	if err != nil {
		return nil, fmt.Errorf("read initialization section: %w", err)
	}
	return declared, nil
}

// fragmentScanner collects the tracks of the moof boxes of one body.
type fragmentScanner struct {
	// declared is nil without a section.
	declared []Declaration
	bodySize int64
	tracks   []Track
	// isIncomplete has an element for each of tracks. It is true if the size or the position of a sample is unknown.
	isIncomplete []bool
	sampleCount  int
}

func readFragments(section, body []byte) (tracks []Track, err error) {
	scanner := fragmentScanner{bodySize: int64(len(body))}
	if section != nil {
		if scanner.declared, err = ReadSection(section); err != nil {
			return nil, err
		}
	}
	var boxOffset int64
	for boxType, box := range mp4box.NewCursor(body, &err).ListChildren() {
		if boxType == "moof" {
			reader := mp4box.NewFragmentReader(boxOffset)
			for childType, child := range box.ListChildren() {
				if childType == "traf" {
					scanner.readTrackFragment(reader, child)
				}
			}
		}
		boxOffset = int64(cap(body) - cap(box.Data) + len(box.Data)) // box.Data is a slice of body.
	}
	for index := range scanner.tracks {
		if scanner.isIncomplete[index] {
			scanner.tracks[index].Ranges = nil
		}
	}
	return scanner.tracks, err
}

func (s *fragmentScanner) findDeclaration(id int64) (Declaration, bool) {
	for _, declaration := range s.declared {
		if declaration.ID == id {
			return declaration, true
		}
	}
	return Declaration{}, s.declared == nil
}

func (s *fragmentScanner) readTrackFragment(reader *mp4box.FragmentReader, box mp4box.Cursor) {
	id := mp4box.ReadTrackID(box)
	declaration, isDeclared := s.findDeclaration(id)
	decodeTime, hasDecodeTime := mp4box.ReadDecodeTime(box)
	index := findTrack(s.tracks, id)
	switch {
	case !isDeclared:
		box.Fail(fmt.Errorf("track %d is not in the initialization section", id))
	case index < 0 && !hasDecodeTime:
		box.Fail(fmt.Errorf("track %d has no tfdt box", id))
	case index < 0 && len(s.tracks) == MaxTrackCount:
		box.Fail(errTooManyTracks)
	case index < 0:
		index = len(s.tracks)
		s.tracks = append(s.tracks, Track{ID: id, Kind: declaration.Kind, Timescale: declaration.Timescale, DecodeTime: decodeTime})
		s.isIncomplete = append(s.isIncomplete, false)
	}
	if box.HasFailed() {
		return
	}
	current := &s.tracks[index]
	end := current.DecodeTime + current.Duration
	if hasDecodeTime {
		end = decodeTime
	}
	for sample := range reader.ListSamples(box, declaration.Defaults) {
		end += sample.Duration
		s.isIncomplete[index] = s.isIncomplete[index] || !s.addRange(current, sample)
		// Samples without bytes cost no input, so only this bound keeps the work proportional to the body's size.
		if s.sampleCount++; int64(s.sampleCount) > s.bodySize+mp4box.MaxSampleCount {
			box.Fail(fmt.Errorf("the body of %d bytes declares %d samples", s.bodySize, s.sampleCount))
		}
	}
	isInRange := 0 <= current.DecodeTime && current.DecodeTime <= end && (current.Timescale == 0 || end/current.Timescale <= maxSeconds)
	if current.Duration = end - current.DecodeTime; !isInRange {
		box.Fail(fmt.Errorf("track %d runs from tick %d to %d: expected rising times of 0 to %d s", id, current.DecodeTime, end, maxSeconds))
	}
}

// addRange returns false if sample is not known to lie in the body, or current has no room for it. An offset that counts from
// the start of a longer file, as in a byte range of one, does not lie in the body.
func (s *fragmentScanner) addRange(current *Track, sample mp4box.Sample) bool {
	if sample.Size == 0 && s.declared == nil || sample.Offset < 0 || sample.Offset > s.bodySize-sample.Size {
		return false
	}
	if last := len(current.Ranges) - 1; last >= 0 && current.Ranges[last][0]+current.Ranges[last][1] == sample.Offset {
		current.Ranges[last][1] += sample.Size
		return true
	}
	current.Ranges = append(current.Ranges, ByteRange{sample.Offset, sample.Size})
	return len(current.Ranges) <= MaxRangeCount
}
