package sequencer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// prepareTrailingRendition returns a standby that is offered the stream of a writer whose rendition a ends with a4,
// and whose rendition b, declared as entry, ends lagCount segments earlier.
func prepareTrailingRendition(t *testing.T, entry segment.MultivariantEntry, lagCount int) *fixture {
	f := newFixture(t)
	entry.Rendition = "b"
	f.Describe(&segment.Multivariant{Entries: append(f.multivariant.Entries, entry)})
	f.supplyInRealTime(0, 6, time.Second, "a", "b")
	f.offerTakeover(2 * time.Second)
	head := f.offer.Heads["a"]
	head.ProgramDateTime = head.IngestedAt.Add(-head.Duration)
	f.offer.Heads["a"] = head
	lag := time.Duration(lagCount) * head.Duration
	head.MSN, head.ProgramDateTime, head.IngestedAt = head.MSN-uint64(lagCount), head.ProgramDateTime.Add(-lag), head.IngestedAt.Add(-lag)
	f.offer.Heads["b"] = head
	return f
}

// takeOverWithTrailingRendition returns the bodies that the standby of prepareTrailingRendition publishes.
func takeOverWithTrailingRendition(t *testing.T, entry segment.MultivariantEntry, lagCount int) (bodies []string) {
	f := prepareTrailingRendition(t, entry, lagCount)
	for _, draft := range f.Seal(f.offer, f.now) {
		if len(draft.Body) > 0 {
			bodies = append(bodies, string(draft.Body))
		}
	}
	slices.Sort(bodies)
	return bodies
}

func TestTakeoverPublishesTheAudioThatTheWriterLacked(t *testing.T) {
	for lagCount, expected := range []string{"[a5 a6 b5 b6]", "[a5 a6 b4 b5 b6]", "[a5 a6 b5 b6]"} {
		entry := segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: "TYPE=AUDIO"}
		if actual := fmt.Sprint(takeOverWithTrailingRendition(t, entry, lagCount)); actual != expected {
			t.Errorf("audio %d segments behind: expected %s, got %s", lagCount, expected, actual)
		}
	}
}

func TestTakeoverPublishesTheSegmentThatOneVariantLacked(t *testing.T) {
	bodies := takeOverWithTrailingRendition(t, segment.MultivariantEntry{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=1"}, 1)
	if !slices.Contains(bodies, "b5") {
		t.Fatalf("expected b5, got %q", bodies)
	}
	var violation error
	if !slices.Contains(bodies, "b4") {
		violation = fmt.Errorf("expected b4, got %q", bodies)
	}
	testutil.ExpectFailure(t, "N268", violation)
}

func TestTakeoverRepeatsAtMostOneSegmentOfAudioThatWasAhead(t *testing.T) {
	// The writer has published a4, and b4 plus the lead. The video does not wait for b7.
	for leadCount, expected := range []string{"[a5 a6 b5 b6]", "[a5 a6 b6]", "[a5 a6]"} {
		entry := segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: "TYPE=AUDIO"}
		if actual := fmt.Sprint(takeOverWithTrailingRendition(t, entry, -leadCount)); actual != expected {
			t.Errorf("audio %d segments ahead: expected %s, got %s", leadCount, expected, actual)
		}
	}
}

func TestAudioThatWasAheadResumesWithTheSequenceAndDatesOfTheVideo(t *testing.T) {
	f := prepareTrailingRendition(t, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: "TYPE=AUDIO"}, -2)
	drafts := f.Seal(f.offer, f.now)
	f.supplyInRealTime(7, 7, time.Second, "a", "b")
	drafts = append(drafts, f.Seal(f.offer, f.now)...)
	for name, expectedBody := range map[string]string{"a": "a5", "b": "b7"} {
		head := f.offer.Heads[name]
		first := drafts[slices.IndexFunc(drafts, func(draft Draft) bool { return draft.Record.Rendition == name })]
		if record := first.Record; string(first.Body) != expectedBody || record.MSN != max(head.MSN+1, f.offer.MinimumMSN) ||
			record.DiscontinuitySequence != 1 || !record.ProgramDateTime.Equal(getEndDate(&head)) {
			t.Errorf("expected %s with the sequence 1 directly after %+v, got %s as %+v", expectedBody, head, first.Body, record)
		}
	}
}
