package cache

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/segment"
)

func sealSegment(msn, epoch, discontinuitySequence uint64, kind segment.Kind) *segment.Segment {
	var body []byte
	if kind == segment.KindMedia {
		body = make([]byte, 1000)
	}
	sealed, err := segment.Seal(segment.Record{
		Stream: "s", Rendition: "r", MSN: msn, Kind: kind, Duration: time.Second, Epoch: segment.Epoch{Counter: epoch}, DiscontinuitySequence: discontinuitySequence,
	}, body)
	if err != nil {
		panic(err)
	}
	return sealed
}

func insertMedia(store *Store, msns ...uint64) *Rendition {
	for _, msn := range msns {
		store.Insert(sealSegment(msn, 1, 0, segment.KindMedia))
	}
	return store.Rendition("s", "r")
}

func expectListed(t *testing.T, rendition *Rendition, expected ...uint64) {
	t.Helper()
	var actual []uint64
	for _, listed := range rendition.Window().Segments {
		actual = append(actual, listed.MSN)
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("listed %v, expected %v", actual, expected)
	}
}

func TestListsOnlyContiguousSegments(t *testing.T) {
	store := NewStore(Limits{ListedSegments: 4, RetainedSegments: 9})
	rendition := insertMedia(store, 10, 9, 7)
	if rendition.Window() != nil {
		t.Fatal("listed before StartListing")
	}
	rendition.StartListing()
	expectListed(t, rendition, 9, 10)
	expectListed(t, insertMedia(store, 8, 12), 9, 10)
	expectListed(t, insertMedia(store, 11, 13), 10, 11, 12, 13)
	if insertMedia(store, 20); !rendition.SkipTo(20) || rendition.Get(13) == nil {
		t.Fatal("expected to skip to 20 and to retain 13")
	}
	expectListed(t, rendition, 20)
}

func TestEndMarkerEndsTheWindowAndALaterRecordStartsANewOne(t *testing.T) {
	store := NewStore(Limits{ListedSegments: 4, RetainedSegments: 9})
	rendition := insertMedia(store, 1, 2)
	rendition.StartListing()
	store.Insert(sealSegment(3, 1, 0, segment.KindEnd))
	if expectListed(t, rendition, 1, 2); !rendition.Window().Ended {
		t.Fatal("expected an ended window")
	}
	if expectListed(t, insertMedia(store, 4), 4); rendition.Window().Ended {
		t.Fatal("expected a live window")
	}
}

func TestForkWaitsForADiscontinuity(t *testing.T) {
	store := NewStore(Limits{ListedSegments: 4, RetainedSegments: 9})
	store.Insert(sealSegment(1, 1, 1, segment.KindMedia))
	rendition := store.Rendition("s", "r")
	rendition.StartListing()
	store.Insert(sealSegment(2, 2, 1, segment.KindMedia))
	expectListed(t, rendition, 1)
	store.Insert(sealSegment(3, 2, 2, segment.KindMedia))
	if last := rendition.Window().Last().MSN; last != 3 {
		t.Fatalf("last MSN %d, expected 3", last)
	}
	late := sealSegment(3, 3, 3, segment.KindMedia)
	store.Insert(late)
	if rendition.Get(3).Segment == late || rendition.GetHighestEpoch(3).Segment != late || rendition.Find(3, late.FileName()) == nil {
		t.Fatal("expected a late record of a higher epoch to be fetchable without replacing the listed one")
	}
}

func TestHealedSplitListsNoLowerDiscontinuitySequence(t *testing.T) {
	store := NewStore(Limits{ListedSegments: 8, RetainedSegments: 12})
	store.Insert(sealSegment(10, 1, 5, segment.KindMedia))
	rendition := store.Rendition("s", "r")
	rendition.StartListing()
	store.Insert(sealSegment(11, 2, 1, segment.KindMedia))
	store.Insert(sealSegment(12, 2, 6, segment.KindMedia))
	if first := rendition.Window().First(); first.MSN != 12 {
		t.Fatalf("the playlist starts at MSN %d with discontinuity sequence %d, expected MSN 12", first.MSN, first.DiscontinuitySequence)
	}
}

func TestWindowIsAppendOnlyDeliverableAndBounded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limits := Limits{ListedSegments: 8, RetainedSegments: 12, MaxBytes: rapid.SampledFrom([]int64{0, 10_000}).Draw(t, "maxBytes")}
		store := NewStore(limits)
		rendition := insertMedia(store, 20)
		listed := map[uint64]*segment.Segment{}
		var previous *Window
		drawMSN := func(t *rapid.T) uint64 {
			return uint64(max(0, int(rendition.Head().MSN)+rapid.SampledFrom([]int{-9, -3, -2, -1, 0, 1, 1, 1, 1, 2, 3, 20}).Draw(t, "offset")))
		}
		t.Repeat(map[string]func(*rapid.T){
			"insert": func(t *rapid.T) {
				head := rendition.Head()
				drawNear := func(value uint64, label string) uint64 {
					return uint64(max(0, int(value)+rapid.SampledFrom([]int{0, 0, 0, 0, 1, -1}).Draw(t, label)))
				}
				kind := rapid.SampledFrom([]segment.Kind{segment.KindMedia, segment.KindMedia, segment.KindMedia, segment.KindGap, segment.KindEnd}).Draw(t, "kind")
				store.Insert(sealSegment(drawMSN(t), drawNear(head.Epoch.Counter, "epoch"), drawNear(head.DiscontinuitySequence, "discontinuity"), kind))
			},
			"list": func(*rapid.T) { rendition.StartListing() },
			"skip": func(t *rapid.T) { rendition.SkipTo(drawMSN(t)) },
			"": func(t *rapid.T) {
				if count := len(rendition.Entries()); count > 2*limits.RetainedSegments {
					t.Fatalf("holds %d entries", count)
				}
				if limits.MaxBytes > 0 && store.ByteCount() > limits.MaxBytes && rendition.countRetained() > CountReservedSegments(limits.ListedSegments) {
					t.Fatalf("holds %d bytes", store.ByteCount())
				}
				window := rendition.Window()
				if window == nil {
					return
				}
				if previous != nil && (window.First().MSN < previous.First().MSN || window.Last().MSN < previous.Last().MSN ||
					window.First().DiscontinuitySequence < previous.First().DiscontinuitySequence) {
					t.Fatalf("window moved from %+v to %+v", previous.First().Record, window.First().Record)
				}
				for index, current := range window.Segments {
					if rendition.Find(current.MSN, current.FileName()) == nil || listed[current.MSN] != nil && listed[current.MSN] != current {
						t.Fatalf("listed MSN %d is absent or has changed", current.MSN)
					}
					if index > 0 && !current.Continues(&window.Segments[index-1].Record) {
						t.Fatalf("listed MSN %d does not continue its predecessor", current.MSN)
					}
					listed[current.MSN] = current
				}
				previous = window
			},
		})
		if store.RemoveStream("s"); store.ByteCount() != 0 || len(store.Streams()) != 0 {
			t.Fatalf("%d bytes remain after removal", store.ByteCount())
		}
	})
}

func TestByteLimitNeverShortensAPlaylist(t *testing.T) {
	store := NewStore(Limits{ListedSegments: 8, RetainedSegments: 12, MaxBytes: 1})
	for msn := range uint64(20) {
		insertMedia(store, msn).StartListing()
	}
	if rendition := insertMedia(store, 20); len(rendition.Window().Segments) != 8 || len(rendition.Entries()) != 9 {
		t.Errorf("lists %d and holds %d segments, expected 8 and 9", len(rendition.Window().Segments), len(rendition.Entries()))
	}
}
