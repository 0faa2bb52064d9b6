package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// The writer's video ended at the media time 2 s. The standby has subtitles in segments of 2 s, whose bodies are their indexes.
func TestTakeoverDoesNotRepeatSubtitlesThatLedTheVideo(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		hasDates                        bool
		subtitleEnd, outage, dateOffset time.Duration
		expected                        string
	}{
		"the subtitles trail":                 {subtitleEnd: 0, expected: "123456"},
		"the subtitles lead":                  {subtitleEnd: 6 * second, expected: "3456"},
		"the subtitles lead with dates":       {hasDates: true, subtitleEnd: 6 * second, expected: "3456"},
		"the subtitles lead the standby's":    {subtitleEnd: 10 * second, expected: "56"},
		"a segment is partly published":       {subtitleEnd: 7500 * time.Millisecond, expected: "3456"},
		"the takeover skips video":            {subtitleEnd: 8 * second, outage: 6 * second, expected: "456"},
		"the takeover skips video with dates": {hasDates: true, subtitleEnd: 8 * second, outage: 6 * second, expected: "456"},
		"the standby's dates are behind":      {hasDates: true, subtitleEnd: 6 * second, dateOffset: -time.Hour, expected: "3456"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Describe(&segment.Multivariant{Entries: append(f.multivariant.Entries, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: "TYPE=SUBTITLES", Rendition: "subtitles"})})
			dateOrigin := f.now
			appendSegments := func(rendition string, duration time.Duration, firstIndex, endIndex int) {
				for index := firstIndex; index < endIndex; index++ {
					media := Media{Run: f.run, Rendition: rendition, Start: time.Duration(index) * duration, Duration: duration, Body: fmt.Append(nil, index)}
					if rendition == "a" {
						f.now = f.now.Add(duration)
					}
					if media.IngestedAt = f.now; test.hasDates {
						media.ProgramDateTime = dateOrigin.Add(media.Start + test.dateOffset)
					}
					if err := f.Append(media, f.now); err != nil {
						t.Fatal(err)
					}
				}
			}
			videoCount := 3 + int(test.outage/second)
			appendSegments("a", second, 0, videoCount)
			appendSegments("subtitles", 2*second, 0, 4)
			f.offerTakeover(second + test.outage)
			for rendition, end := range map[string]time.Duration{"a": 2 * second, "subtitles": test.subtitleEnd} {
				head := f.offer.Heads["a"]
				head.ProgramDateTime = dateOrigin.Add(end - head.Duration)
				f.offer.Heads[rendition] = head
			}
			drafts := f.Seal(f.offer, f.now)
			appendSegments("a", second, videoCount, videoCount+1)
			appendSegments("subtitles", 2*second, 4, 7)
			var actual string
			for _, draft := range append(drafts, f.Seal(f.offer, f.now)...) {
				if draft.Record.Rendition == "subtitles" {
					actual += string(draft.Body)
				}
			}
			if actual != test.expected {
				t.Errorf("expected the subtitle segments %q, got %q", test.expected, actual)
			}
		})
	}
}

func TestSubtitlesAloneDoNotClaimTheStream(t *testing.T) {
	f := newFixture(t)
	f.Describe(&segment.Multivariant{Entries: append(f.multivariant.Entries, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: "TYPE=SUBTITLES", Rendition: "subtitles"})})
	if f.supplyInRealTime(0, 3, time.Second, "subtitles"); f.NeedsEpoch(f.now) {
		t.Error("expected no claim while only subtitles have arrived")
	}
	if f.supplyInRealTime(4, 4, time.Second, "a"); !f.NeedsEpoch(f.now) {
		t.Error("expected a claim after the first video")
	}
}
