package sequencer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestBroadcastLastsUntilAnEndAndPeriodUntilADiscontinuity(t *testing.T) {
	f := newFixture(t)
	var described []segment.Media
	sealSegment := func(index int) {
		f.supplyInRealTime(index, index, time.Second, "a")
		drafts := f.Seal(f.offer, f.now)
		head := drafts[len(drafts)-1].Record
		described, f.offer.Heads = append(described, head.Media), map[string]segment.Record{"a": head}
	}
	sealSegment(0)
	sealSegment(1)
	f.run = f.StartRun(false, f.now)
	sealSegment(0)
	f.offer.Epoch = segment.Epoch{Counter: 3, Publisher: "other"}
	sealSegment(1)
	f.RequestEnd(f.now)
	f.Seal(f.offer, f.now)
	f.run = f.StartRun(false, f.now.Add(time.Second))
	sealSegment(0)
	for index, expected := range []struct{ keepsBroadcast, keepsPeriod bool }{{true, true}, {true, false}, {true, false}, {false, false}} {
		previous, next := described[index], described[index+1]
		if (previous.Broadcast == next.Broadcast) != expected.keepsBroadcast || (previous.Period.ID == next.Period.ID) != expected.keepsPeriod {
			t.Errorf("segment %d: expected %+v, got %+v after %+v", index+1, expected, next, previous)
		}
	}
}
