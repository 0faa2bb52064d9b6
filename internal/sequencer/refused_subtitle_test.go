package sequencer

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestRefusedSubtitleAfterRestartLeavesVideoRunning(t *testing.T) {
	f := newFixture(t)
	f.run = f.StartRun(true, f.now)
	f.Describe(&segment.Multivariant{Entries: []segment.MultivariantEntry{
		{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=1", Rendition: "a"}, {Tag: playlist.TagMedia, Attributes: "TYPE=SUBTITLES", Rendition: "text"},
	}})
	f.offer.Heads = map[string]segment.Record{"text": {
		Rendition: "text", Kind: segment.KindMedia, MSN: 9, Epoch: segment.Epoch{Counter: 1, Publisher: "own"}, Duration: time.Second, Source: segment.NewSource(4, []byte("4")),
	}}
	f.AdmitMedia = func(media *Media, _ Supply) error {
		return map[string]error{"text": errors.New("planted refusal")}[media.Rendition]
	}
	appendSegment := func(rendition string, number uint64) {
		_ = f.Append(Media{
			Run: f.run, Rendition: rendition, Start: time.Duration(number) * time.Second, Duration: time.Second,
			SourceNumber: &number, IsFromPreviousEncoder: true, Body: []byte(rendition), IngestedAt: f.now,
		}, f.now)
	}
	appendSegment("a", 8)
	f.expectSealed("10.0=a", "")
	appendSegment("text", 5)
	appendSegment("a", 9)
	f.expectSealed("11.0=a", "planted refusal")
}
