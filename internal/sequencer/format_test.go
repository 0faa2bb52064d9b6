package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestStandbyListsItsRenditionsWithoutMap(t *testing.T) {
	f := newFixture(t)
	testutil.Must(t, f.appendParts(0, 1))
	if actual := f.ListRenditionsWithoutMap(); !slices.Equal(actual, []string{"a"}) {
		t.Errorf("expected rendition a, got %q", actual)
	}
	testutil.Must(t, f.Append(Media{Run: f.run, Rendition: "a", Start: time.Second, Duration: time.Second, Body: []byte("body"), Init: &segment.Resource{}, IngestedAt: f.now}, f.now))
	if actual := f.ListRenditionsWithoutMap(); len(actual) > 0 {
		t.Errorf("expected no rendition after a segment with a map, got %q", actual)
	}
}
