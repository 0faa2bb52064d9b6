package upstream

import (
	"fmt"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// insertRecord stores one media record, whose epoch and discontinuity sequence are both epochCounter.
func (o *fakeOrigin) insertRecord(stream string, epochCounter, msn uint64) *segment.Segment {
	sealed, err := segment.Seal(segment.Record{
		Stream: stream, Rendition: renditionName, MSN: msn, Kind: segment.KindMedia, TargetDuration: 1,
		Epoch: segment.Epoch{Counter: epochCounter, Publisher: "publisher"}, DiscontinuitySequence: epochCounter,
	}, []byte("body"))
	testutil.Must(o.t, err)
	o.store.Insert(sealed)
	return sealed
}

// runUntilHeld follows the streams of expected until the node holds those records.
func (f *fixture) runUntilHeld(expected ...*segment.Segment) {
	f.Helper()
	f.runUntil(func() (err error) {
		for _, record := range expected {
			f.upstream.Follow(record.Stream)
			if held := f.store.Rendition(record.Stream, renditionName); held == nil || held.Find(record.MSN, record.FileName()) == nil {
				f.upstream.Fetch(record.Stream, renditionName, record.MSN)
				err = fmt.Errorf("the node lacks %s/%s", record.Stream, record.FileName())
			}
		}
		return err
	})
}

func TestStreamsOfDifferentOriginsNeedNoRepeatedFailover(t *testing.T) {
	for _, startsBeforeSplit := range []bool{true, false} {
		t.Run(fmt.Sprint("startsBeforeSplit=", startsBeforeSplit), func(t *testing.T) {
			f := newFixture(t)
			advanceStreams := func(firstMSN, lastMSN uint64) {
				for msn := firstMSN; msn <= lastMSN; msn++ {
					f.runUntilHeld(f.origins[0].insertRecord("north", 1, msn), f.origins[1].insertRecord("south", 1, msn))
				}
			}
			if startsBeforeSplit {
				f.origins[0].insertRecord("south", 1, 1)
				f.origins[1].insertRecord("north", 1, 1)
			}
			advanceStreams(1, 4)
			_, expected := f.upstream.LastFailover()
			advanceStreams(5, 40)
			if reason, actual := f.upstream.LastFailover(); actual != expected {
				t.Errorf("expected no further failover, got one for the reason %q", reason)
			}
		})
	}
}

func TestBothRecordsOfAForkedMSNAreFetchable(t *testing.T) {
	f := newFixture(t)
	expected := []*segment.Segment{f.origins[0].insertRecord(streamName, 1, 1)}
	for msn := uint64(2); msn <= 4; msn++ {
		expected = append(expected, f.origins[0].insertRecord(streamName, 2, msn), f.origins[0].insertRecord(streamName, 1, msn))
	}
	f.runUntilHeld(append(expected, f.origins[0].insertRecord(streamName, 2, 5))...)
	if actual := f.fetches.count.Load(); actual != 8 {
		t.Errorf("expected 8 fetches, one for each record, got %d", actual)
	}
}
