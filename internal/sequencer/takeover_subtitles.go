package sequencer

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// Subtitles are small, so on a congested link a writer publishes them ahead of its video. Separate audio gets ahead too if
// the video stops first. The next writer resumes both after those records, instead of at the video's time. See journal/design/players/starved-writer.md.

// locatePublishedEnd returns the media time of run up to which the writer of epoch has published every track of selectedType, or
// nil unless that follows start. start is the media time at which the video resumes, and leading the video's queue.
// skipped is the duration from the end of that writer's video to start, by arrival. The encoder's dates override it, but
// for audio they only increase it.
func (s *Sequencer) locatePublishedEnd(selectedType mediaType, epoch segment.Epoch, leading []*queuedMedia, run *Run, start, skipped time.Duration) *time.Duration {
	var videoEnd, selectedEnd time.Time
	for _, current := range s.tracks {
		switch head := current.head; {
		case head == nil || head.Kind != segment.KindMedia || head.Epoch != epoch || head.ProgramDateTime.IsZero():
		case current.mediaType == typeVideo:
			videoEnd = getLaterTime(videoEnd, getEndDate(head))
		case current.mediaType == selectedType && (selectedEnd.IsZero() || getEndDate(head).Before(selectedEnd)):
			selectedEnd = getEndDate(head)
		}
	}
	if videoEnd.IsZero() || !selectedEnd.After(videoEnd) {
		return nil
	}
	skippedByDate := skipped
	for _, queued := range leading {
		if queued.Run == run && !queued.ProgramDateTime.IsZero() {
			skippedByDate = queued.ProgramDateTime.Add(start - queued.Start).Sub(videoEnd)
		}
	}
	if selectedType != typeAudio || skippedByDate > skipped {
		skipped = skippedByDate
	}
	// The lead compares two dates of one writer, so an offset between the encoders' clocks cannot increase it.
	lead := min(selectedEnd.Sub(videoEnd), maxLateness) - max(skipped, 0)
	if lead <= 0 {
		return nil
	}
	return new(start + lead)
}

// repeatsAudio reports whether the queue of t starts with a complete audio segment whose whole interval the previous writer has
// published. Shaka Player appends each playlist's segments to its previous ones, so repeated audio would stay behind the picture.
func (t *track) repeatsAudio() bool {
	first := t.queue[0]
	end := first.Run.publishedAudioEnd
	if t.mediaType != typeAudio || t.period != nil || end == nil || first.Part > 0 {
		return false
	}
	lastIndex := slices.IndexFunc(t.queue, func(queued *queuedMedia) bool { return !queued.HasMoreParts })
	return lastIndex >= 0 && t.queue[lastIndex].Run == first.Run && t.queue[lastIndex].getEnd() <= *end+maxDateHole
}

// resumesAfter reports whether t has supplied audio for the time of media, all of which the previous writer had published.
func (t *track) resumesAfter(media *Media) bool {
	return t.mediaType == typeAudio && t.period == nil && len(t.queue) == 0 && t.suppliedRun == media.Run &&
		media.Run.publishedAudioEnd != nil && t.suppliedEnd > media.getMidpoint()
}

// repeatsSubtitles reports whether media, which t supplied, is a subtitle segment whose whole interval the previous writer has published.
func (t *track) repeatsSubtitles(media *Media) bool {
	end := media.Run.publishedSubtitleEnd
	return t.mediaType == typeSubtitles && end != nil && media.Part == 0 && !media.HasMoreParts && media.getEnd() <= *end+maxTakeoverHole
}
