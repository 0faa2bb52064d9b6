package sequencer

import (
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// Subtitles are small, so on a congested link a writer publishes them ahead of its video. The next writer resumes them
// after those, instead of at the video's time. See journal/starved-writer.md.

// locateSubtitleEnd returns the media time of run up to which the writer of epoch has published every subtitle track, or
// nil unless that follows start. start is the media time at which the video resumes, and leading the video's queue.
// skipped is the duration from the end of that writer's video to start, by arrival. The encoder's dates override it.
func (s *Sequencer) locateSubtitleEnd(epoch segment.Epoch, leading []*queuedMedia, run *Run, start, skipped time.Duration) *time.Duration {
	var videoEnd, subtitleEnd time.Time
	for _, current := range s.tracks {
		switch head := current.head; {
		case head == nil || head.Kind != segment.KindMedia || head.Epoch != epoch || head.ProgramDateTime.IsZero():
		case current.mediaType == typeVideo:
			videoEnd = getLaterTime(videoEnd, getEndDate(head))
		case current.mediaType == typeSubtitles && (subtitleEnd.IsZero() || getEndDate(head).Before(subtitleEnd)):
			subtitleEnd = getEndDate(head)
		}
	}
	if videoEnd.IsZero() || !subtitleEnd.After(videoEnd) {
		return nil
	}
	for _, queued := range leading {
		if queued.Run == run && !queued.ProgramDateTime.IsZero() {
			skipped = queued.ProgramDateTime.Add(start - queued.Start).Sub(videoEnd)
		}
	}
	// The lead compares two dates of one writer, so an offset between the encoders' clocks cannot increase it.
	lead := min(subtitleEnd.Sub(videoEnd), maxLateness) - max(skipped, 0)
	if lead <= 0 {
		return nil
	}
	return new(start + lead)
}

// repeatsSubtitles reports whether media, which t supplied, is a subtitle segment whose whole interval the previous writer has published.
func (t *track) repeatsSubtitles(media *Media) bool {
	end := media.Run.publishedSubtitleEnd
	return t.mediaType == typeSubtitles && end != nil && media.Part == 0 && !media.HasMoreParts && media.getEnd() <= *end+maxTakeoverHole
}
