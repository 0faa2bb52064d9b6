package ladder

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestLatestDescriptionOfOneMSNListsEveryRendition(t *testing.T) {
	store := cache.NewStore(cache.Limits{ListedSegments: 3, RetainedSegments: 7})
	var entries []segment.MultivariantEntry
	for index := range 16 {
		name := fmt.Sprint("video-", index)
		entries = append(entries, segment.MultivariantEntry{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=1", Rendition: name})
		sealed, err := segment.Seal(segment.Record{
			Stream: "final", Rendition: name, MSN: 100, Epoch: segment.Epoch{Counter: 1, Publisher: "a.1"}, Kind: segment.KindMedia, TargetDuration: 1,
			IngestedAt: time.UnixMilli(2e12 + int64(index)), Multivariant: &segment.Multivariant{Entries: entries},
		}, []byte("body"))
		testutil.Must(t, err)
		store.Insert(sealed)
		if actual := len(FindMultivariant(store.Stream("final")).Entries); actual != len(entries) {
			t.Fatalf("expected %d variants, got %d", len(entries), actual)
		}
	}
}
