package replication

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestProgressDoesNotDependOnOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		observations := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Progress {
			return Progress{
				Epoch: segment.Epoch{Counter: rapid.Uint64Range(1, 4).Draw(t, "counter")},
				Current: Entry{
					MSN: rapid.Uint64Max(9).Draw(t, "msn"), DiscontinuitySequence: rapid.Uint64Max(9).Draw(t, "discontinuity sequence"),
				}.GetPosition(rapid.SampledFrom([]string{"audio", "video"}).Draw(t, "rendition")),
			}
		})).Draw(t, "observations")
		var expected, actual, relayed Progress
		for index, shuffled := range rapid.Permutation(observations).Draw(t, "order") {
			expected.Merge(observations[index])
			relayed.Merge(shuffled)
			actual.Merge(relayed)
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("expected %+v, got %+v", expected, actual)
		}
	})
}
