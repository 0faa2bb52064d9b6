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

// takeOverWithTrailingRendition returns the bodies that a standby publishes after a writer whose rendition a ends with a4,
// and whose rendition b, declared as entry, ends lagCount segments earlier.
func takeOverWithTrailingRendition(t *testing.T, entry segment.MultivariantEntry, lagCount int) (bodies []string) {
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
	for _, draft := range f.Seal(f.offer, f.now) {
		if len(draft.Body) > 0 {
			bodies = append(bodies, string(draft.Body))
		}
	}
	slices.Sort(bodies)
	return bodies
}

func TestTakeoverPublishesTheAudioThatTheWriterLacked(t *testing.T) {
	for lagCount, expected := range []string{"[a5 a6 b5 b6]", "[a4 a5 a6 b4 b5 b6]", "[a5 a6 b5 b6]"} {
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
	// The writer has published a4 and b6.
	bodies := takeOverWithTrailingRendition(t, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: "TYPE=AUDIO"}, -2)
	if !slices.Contains(bodies, "a5") {
		t.Fatalf("expected a5, got %q", bodies)
	}
	var violation error
	if slices.Contains(bodies, "b5") {
		violation = fmt.Errorf("expected no audio before b6, got %q", bodies)
	}
	testutil.ExpectFailure(t, "N281", violation)
}
