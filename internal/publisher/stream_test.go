package publisher

import (
	"reflect"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

func TestPartsOfOneSegmentArePublishedTogether(t *testing.T) {
	newDraft := func(rendition string, msn uint64, part int) sequencer.Draft {
		return sequencer.Draft{Position: sequencer.Position{MSN: msn, Part: part}, Record: segment.Record{Rendition: rendition}}
	}
	drafts := []sequencer.Draft{newDraft("a", 1, 3), newDraft("b", 1, 0), newDraft("a", 1, 4), newDraft("a", 2, 0), newDraft("b", 1, 1)}
	expected := [][]sequencer.Draft{{drafts[0], drafts[2]}, {drafts[1], drafts[4]}, {drafts[3]}}
	if actual := groupBySegment(drafts); !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %v, got %v", expected, actual)
	}
}
