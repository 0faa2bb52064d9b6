package sequencer

import (
	"time"

	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/segment"
)

// timestampShift moves the bodies that this publisher has packaged onto the timestamps of the writer whose period it continues.
// Each publisher chooses its own origin for them. The zero value changes nothing.
type timestampShift struct {
	// common applies to the tracks that byTrack lacks.
	common  time.Duration
	byTrack map[shiftedTrack]time.Duration
}

type shiftedTrack struct {
	rendition string
	id        int64
}

// adoptHead gives the tracks of head, which belongs to rendition, shift. It returns where each of them ends before that shift, in ticks by ID.
func (s timestampShift) adoptHead(rendition string, head *segment.Record, shift time.Duration) map[int64]int64 {
	ends := map[int64]int64{}
	for _, described := range head.Media.Tracks {
		ticks := mediatime.ConvertToTicks(shift, described.Timescale)
		s.byTrack[shiftedTrack{rendition, described.ID}] = mediatime.ConvertToDuration(ticks, described.Timescale)
		ends[described.ID] = described.DecodeTime + described.Duration - ticks
	}
	return ends
}

// closeHole moves the track described of rendition by ticks, unless that is more than the two encoders' frames can be apart.
func (s timestampShift) closeHole(rendition string, described mediatime.Track, ticks int64) {
	if correction := mediatime.ConvertToDuration(ticks, described.Timescale); correction.Abs() <= maxAudioError/2 {
		s.byTrack[shiftedTrack{rendition, described.ID}] += correction
	}
}

func (s timestampShift) getShift(rendition string, id int64) time.Duration {
	if shift, isKnown := s.byTrack[shiftedTrack{rendition, id}]; isKnown {
		return shift
	}
	return s.common
}

// shiftMedia replaces the body of media with a shifted copy.
func (s timestampShift) shiftMedia(media *Media) {
	if s.byTrack == nil {
		return
	}
	tracks, ticksByID := media.readTracks(), map[int64]int64{}
	for _, described := range tracks {
		ticksByID[described.ID] = mediatime.ConvertToTicks(s.getShift(media.Rendition, described.ID), described.Timescale)
	}
	main, _ := segment.Media{Tracks: tracks}.GetMainTrack()
	media.Body, media.EncoderOffset = mediatime.ShiftFragments(media.Body, ticksByID), media.EncoderOffset-s.getShift(media.Rendition, main.ID)
}
