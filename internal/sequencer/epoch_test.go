package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestLateSubtitlesStayBeforeTheDiscontinuityOfAHealedSplit(t *testing.T) {
	for subtitleMinimum, expected := range map[uint64][2]string{
		11: {"11.0=1 | 12.0=2", ""},
		12: {"11.0= | 12.0=2", "subtitles 1 of rendition subtitles was not published: the other side of a split network"},
	} {
		f := newFixture(t)
		f.Describe(&segment.Multivariant{Entries: append(f.multivariant.Entries, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: "TYPE=SUBTITLES", Rendition: "subtitles"})})
		appendSubtitles := func(indexes ...int) {
			for _, index := range indexes {
				_ = f.Append(Media{ // The fixture refuses nothing.
					Run: f.run, Rendition: "subtitles", Start: time.Duration(index) * time.Second, Duration: time.Second,
					Label: fmt.Sprint("subtitles ", index), Body: fmt.Append(nil, index), IngestedAt: f.now,
				}, f.now)
			}
		}
		f.appendParts(0, 1, 2, 3)
		appendSubtitles(0)
		f.expectSealed("10.0=0 10.0=0 10.1=1 11.0=2 11.1=3", "")
		f.offer.MinimumMSNs, f.offer.MinimumMSN = map[string]uint64{"a": 13, "subtitles": subtitleMinimum}, 13
		f.appendParts(4, 5)
		f.expectSealed("12.0= | 13.0=4 13.1=5", "")
		appendSubtitles(1, 2)
		f.expectSealed(expected[0], expected[1])
	}
}
