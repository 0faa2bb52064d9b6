package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// sealResumedRenditions returns the discontinuity sequence number of segment 10 of each rendition after a restart of the
// publisher that does not recognize the encoder. Segment 9 has a discontinuity. Audio and video resume there, and the subtitles at firstSubtitleNumber.
func sealResumedRenditions(t *testing.T, firstSubtitleNumber uint64) map[string]uint64 {
	f, renditions := newFixture(t), []string{"audio", "subtitles", "video"}
	f.run = f.StartRun(true, f.now)
	f.Describe(&segment.Multivariant{Entries: []segment.MultivariantEntry{
		{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=1", Rendition: "video"},
		{Tag: playlist.TagMedia, Attributes: "TYPE=AUDIO", Rendition: "audio"},
		{Tag: playlist.TagMedia, Attributes: "TYPE=SUBTITLES", Rendition: "subtitles"},
	}})
	f.offer.Heads = map[string]segment.Record{}
	for _, rendition := range renditions {
		f.offer.Heads[rendition] = segment.Record{
			Rendition: rendition, Kind: segment.KindMedia, MSN: 9, Epoch: segment.Epoch{Counter: 1, Publisher: "own"}, Duration: time.Second, Source: segment.NewSource(5, []byte("5")),
		}
		for number := max(firstSubtitleNumber, map[string]uint64{"audio": 9, "video": 9}[rendition]); number <= 10; number++ {
			testutil.Must(t, f.Append(Media{
				Run: f.run, Rendition: rendition, Start: time.Duration(number) * time.Second, Duration: time.Second, Discontinuity: number == 9,
				SourceNumber: new(number), Body: fmt.Append(nil, number), IngestedAt: f.now,
			}, f.now))
		}
	}
	sequences := map[string]uint64{}
	for _, draft := range f.Seal(f.offer, f.now) {
		if string(draft.Body) == "10" {
			sequences[draft.Record.Rendition] = draft.Record.DiscontinuitySequence
		}
	}
	if len(sequences) != len(renditions) {
		t.Fatalf("expected segment 10 of %q, got %v", renditions, sequences)
	}
	return sequences
}

func TestRenditionsThatResumeOnBothSidesOfADiscontinuityGetOneSequenceNumber(t *testing.T) {
	compareSequences := func(sequences map[string]uint64) error {
		if sequences["audio"] != sequences["video"] || sequences["subtitles"] != sequences["video"] {
			return fmt.Errorf("expected equal discontinuity sequence numbers, got %v", sequences)
		}
		return nil
	}
	testutil.Must(t, compareSequences(sealResumedRenditions(t, 9)))
	testutil.Must(t, compareSequences(sealResumedRenditions(t, 6)))
}
