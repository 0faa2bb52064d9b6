package cache

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/segment"
)

const testTickInterval = 125 * time.Millisecond

func newExpiryStore(omitsExpired bool, firstMSN, lastMSN uint64) (*Store, *Rendition) {
	store := NewStore(Limits{ListedSegments: 30, RetainedSegments: 61, OmitsExpired: omitsExpired})
	for msn := firstMSN; msn <= lastMSN; msn++ {
		insertMedia(store, msn)
	}
	return store, store.Rendition("s", "r")
}

func TestExpiryKeepsThreeTargetDurationsAndEverySegment(t *testing.T) {
	for name, testCase := range map[string]struct {
		omitsExpired, isEnded bool
		expected              []uint64
	}{
		"edge":         {true, false, []uint64{4, 5, 6}},
		"ended stream": {true, true, []uint64{1, 2, 3, 4, 5, 6}},
		"other tier":   {false, false, []uint64{1, 2, 3, 4, 5, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			store, rendition := newExpiryStore(testCase.omitsExpired, 1, 6)
			if rendition.StartListing(); testCase.isEnded {
				store.Insert(sealSegment(7, 1, 0, segment.KindEnd))
			}
			store.AdvanceExpiry(time.Unix(0, 0))
			store.AdvanceExpiry(time.Unix(3600, 0))
			rendition.AdoptExpiryFloor(1000)
			if expectListed(t, rendition, testCase.expected...); rendition.Get(1) == nil {
				t.Error("expected segment 1 to stay fetchable")
			}
		})
	}
}

// TestEdgesAgreeOnChangingPlaylistInOutage starts one edge at any time in or after an outage of up to
// 70 s. A third edge lists only 15 entries when the outage begins.
func TestEdgesAgreeOnChangingPlaylistInOutage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		outageTickCount := rapid.IntRange(1, 70*8).Draw(t, "outageTickCount")
		startTick := rapid.IntRange(0, outageTickCount+80).Draw(t, "startTick")
		parentStore, parent := newExpiryStore(false, 1, 40)
		warmStore, warm := newExpiryStore(true, 1, 40)
		shortStore, short := newExpiryStore(true, 26, 40)
		stores, edges := []*Store{parentStore, warmStore, shortStore}, []*Rendition{warm, short}
		firstSeenTicks := map[*Window]int{}
		for tick := range outageTickCount + 160 {
			if tick == startTick {
				coldStore, cold := newExpiryStore(true, 1, parent.Head().MSN)
				stores, edges = append(stores, coldStore), append(edges, cold)
			}
			nextMSN := parent.Head().MSN + 1
			for _, store := range stores {
				if tick >= outageTickCount && (tick-outageTickCount)%8 == 0 {
					insertMedia(store, nextMSN)
				}
				store.AdvanceExpiry(time.Unix(0, 0).Add(time.Duration(tick) * testTickInterval))
			}
			for index, edge := range edges {
				edge.AdoptExpiryFloor(parent.ExpiryFloor())
				edge.StartListing()
				window := edge.Window()
				if _, isSeen := firstSeenTicks[window]; !isSeen {
					firstSeenTicks[window] = tick
				}
				isExhausted := edge == short && len(window.Segments) == minListedTargetDurations
				if age := time.Duration(tick-firstSeenTicks[window]) * testTickInterval; age >= 3*time.Second && !isExhausted {
					t.Fatalf("edge %d: the playlist is unchanged for %v at tick %d", index, age, tick)
				}
				if expected, actual := warm.Window().First().MSN, window.First().MSN; edge != short && actual != expected {
					t.Fatalf("edge %d: expected first MSN %d at tick %d, got %d", index, expected, tick, actual)
				}
			}
		}
	})
}
