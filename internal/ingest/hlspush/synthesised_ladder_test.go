package hlspush

import (
	"slices"
	"testing"
	"time"
)

func TestSynthesisedLadderOmitsAnEarlierBroadcast(t *testing.T) {
	f := newFixture(t)
	for index, renditions := range [][]string{{"hi", "lo"}, {"solo"}, {"hi", "lo"}} {
		e := f.startEncoder(string(rune('a'+index)), 0, renditions...)
		for ; e.next < 5; e.next++ {
			f.advance(time.Second)
			for _, rendition := range renditions {
				e.putBoth(rendition, e.next)
			}
		}
		e.putEndList()
		f.advance(10 * time.Second)
		records := f.published[renditions[0]]
		for _, record := range records[len(records)-4:] {
			var actual []string
			for _, entry := range record.Multivariant.Entries {
				actual = append(actual, entry.Rendition)
			}
			if !slices.Equal(actual, renditions) {
				t.Fatalf("broadcast %d, MSN %d: got the ladder %v, expected %v", index, record.MSN, actual, renditions)
			}
		}
	}
}
