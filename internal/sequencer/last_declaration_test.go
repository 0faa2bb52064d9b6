package sequencer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestGapsOfAWithdrawnRenditionCarryItsLastDeclaration(t *testing.T) {
	f := newFixture(t)
	expected, gapCount := f.GetMultivariant(), 0
	f.appendParts(0, 1)
	f.expectSealed("10.0=0 10.1=1", "")
	f.Describe(&segment.Multivariant{Entries: []segment.MultivariantEntry{{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=2", Rendition: "b"}}})
	run := f.StartRun(false, f.now)
	for number := range 20 {
		f.now = f.now.Add(time.Second)
		testutil.Must(t, f.Append(Media{Run: run, Rendition: "b", Start: time.Duration(number) * time.Second, Duration: time.Second, IngestedAt: f.now}, f.now))
		for _, draft := range f.Seal(f.offer, f.now) {
			if record := draft.Record; record.IsWithdrawn() && record.GetDeclaration() == expected {
				gapCount++
			} else if record.Rendition != "b" || record.LastDeclaration != nil {
				t.Fatalf("MSN %d of rendition %s has the last declaration %v", record.MSN, record.Rendition, record.LastDeclaration)
			}
		}
	}
	if gapCount < 10 {
		t.Fatalf("expected at least 10 gaps with the last declaration, got %d", gapCount)
	}
}
