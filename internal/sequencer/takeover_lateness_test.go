package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
)

func TestTakeoverContinuesAfterTheLastMediaOfALateEncoder(t *testing.T) {
	// Each number is the delay of one 1 s segment in milliseconds. The writer has published the segments 0 to 4.
	for name, test := range map[string]struct{ writer, standby [8]time.Duration }{
		"both are punctual":          {},
		"the writer slows down":      {writer: [8]time.Duration{0, 0, 700, 1400, 2100}},
		"the writer stays late":      {writer: [8]time.Duration{0, 1200, 1200, 1200, 1200}},
		"the common source pauses":   {[8]time.Duration{0, 0, 2000, 2000, 2000}, [8]time.Duration{0, 0, 2000, 2000, 2000, 2000, 2000, 2000}},
		"the standby was late twice": {standby: [8]time.Duration{0, 1500, 600}},
		"the standby was late then":  {standby: [8]time.Duration{0, 0, 0, 0, 1200, 200}},
		"the standby started late":   {standby: [8]time.Duration{1300, 1300, 1300, 400}},
		"both were late then":        {[8]time.Duration{0, 0, 0, 1200, 1200}, [8]time.Duration{0, 0, 0, 1200, 1200, 600}},
	} {
		f := newFixture(t)
		startedAt := f.now
		getArrivalTime := func(delays [8]time.Duration, index int) time.Time {
			return startedAt.Add(time.Duration(index+1)*time.Second + delays[index]*time.Millisecond)
		}
		f.offer.Arrivals = map[string][]replication.Arrival{}
		for index := range test.standby {
			f.now = getArrivalTime(test.standby, index)
			media := Media{Run: f.run, Rendition: "a", Start: time.Duration(index) * time.Second, Duration: time.Second, Body: fmt.Append(nil, index), IngestedAt: f.now}
			if err := f.Append(media, f.now); err != nil {
				t.Fatal(err)
			}
		}
		for index := range 5 {
			f.offer.Arrivals["a"] = append(f.offer.Arrivals["a"], replication.Arrival{MSN: uint64(5 + index), Duration: time.Second, IngestedAt: getArrivalTime(test.writer, index)})
		}
		f.offer.SilentSince = getArrivalTime(test.writer, 4)
		f.offerTakeover(f.now.Sub(f.offer.SilentSince))
		head := f.offer.Heads["a"]
		head.Rendition = "a"
		f.offer.Heads["a"] = head
		if drafts := f.Seal(f.offer, f.now); len(drafts) != 3 || string(drafts[0].Body) != "5" {
			t.Errorf("%s: expected the last 3 segments, got the last %d", name, len(drafts))
		}
	}
}
