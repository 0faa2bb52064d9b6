package cache

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestFenceRefusesOnlyUnknownMediaOfEarlierEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := NewStore(Limits{ListedSegments: 6, RetainedSegments: 12})
		buildRecord := func(counter, msn uint64) segment.Record {
			return segment.Record{Stream: "final", Rendition: "a", Kind: segment.KindMedia, MSN: msn, Epoch: segment.Epoch{Counter: counter}}
		}
		expectSegment := func(counter, msn uint64, expected bool) {
			t.Helper()
			if sealed, err := segment.Seal(buildRecord(counter, msn), nil); err != nil || store.Insert(sealed) != expected {
				t.Fatalf("segment %d of epoch %d: expected Insert to return %t; Seal returned %v", msn, counter, expected, err)
			}
		}
		expectPart := func(index int, expected bool) {
			t.Helper()
			record := segment.PartRecord{Record: buildRecord(1, 3), Index: index}
			record.PartTarget = time.Second
			if part, err := segment.SealPart(record, nil); err != nil || store.InsertPart(part) != expected {
				t.Fatalf("part %d: expected InsertPart to return %t; SealPart returned %v", index, expected, err)
			}
		}
		expectSegment(1, 1, true)
		store.SetFence("final", Fence{segment.Epoch{Counter: 2}, map[string]End{"a": {MSN: 2, PartCount: 1}}})
		store.SetFence("final", Fence{Epoch: segment.Epoch{Counter: 1}})
		expectSegment(1, 2, true)
		expectPart(0, true)
		expectPart(1, false)
		expectSegment(1, 3, false)
		expectSegment(2, 5, true)
		time.Sleep(FenceDuration)
		expectPart(1, true)
	})
}

func TestFenceAppliesToAStreamThatTheNodeFollowsOnlyLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, fence := NewStore(Limits{ListedSegments: 6, RetainedSegments: 12}), Fence{segment.Epoch{Counter: 2}, map[string]End{"a": {MSN: 2}}}
		store.SetFence("final", fence)
		for _, msn := range []uint64{3, 2} {
			record := segment.Record{Stream: "final", Rendition: "a", Kind: segment.KindMedia, MSN: msn, Epoch: segment.Epoch{Counter: 1}}
			if sealed, err := segment.Seal(record, nil); err != nil || store.Insert(sealed) != (msn == 2) {
				t.Errorf("segment %d: expected Insert to return %t; Seal returned %v", msn, msn == 2, err)
			}
		}
		for index := range 2 * maxFenceCount {
			store.SetFence(fmt.Sprint(index), fence)
		}
		if len(store.fences) != maxFenceCount {
			t.Errorf("the store holds %d fences, expected %d", len(store.fences), maxFenceCount)
		}
	})
}
