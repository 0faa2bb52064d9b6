package cache

import (
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestLaterEpochsEndBelowTheHeadEndsThePlaylist(t *testing.T) {
	store := NewStore(Limits{ListedSegments: 10, RetainedSegments: 20})
	rendition := insertMedia(store, 1, 2, 3, 4)
	rendition.StartListing()
	store.Insert(sealSegment(3, 2, 0, segment.KindEnd))
	if expectListed(t, rendition, 1, 2, 3, 4); !rendition.Window().Ended {
		t.Fatal("expected an ended playlist")
	}
	store.Insert(sealSegment(5, 2, 1, segment.KindMedia))
	if expectListed(t, rendition, 5); rendition.Window().Ended {
		t.Error("expected a live playlist of the next broadcast")
	}
}
