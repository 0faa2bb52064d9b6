package validate

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/hls"
)

func TestSkipOfASplitNeedsADiscontinuityAndAHoleOfAWindow(t *testing.T) {
	for _, test := range []struct {
		nextMSN, nextSequence uint64
		expected              bool
	}{{200, 1, true}, {200, 0, false}, {110, 1, false}} {
		previous := &history.Exchange{Node: "edge-1", MSN: 100}
		next := &history.Exchange{Node: "edge-1", MSN: test.nextMSN}
		previous.End, next.End = 10*time.Second, 13*time.Second
		x := &index{History: &history.History{Faults: []history.Fault{{Kind: history.FaultSplit, Interval: history.Interval{End: time.Minute}}}}}
		x.published = map[history.Track]map[uint64]*publication{{}: {
			previous.MSN: {hasSequence: true, listedAt: map[string]time.Duration{"edge-1": previous.End}},
			next.MSN:     {hasSequence: true, entry: hls.Entry{DiscontinuitySequence: test.nextSequence}},
		}}
		if actual := x.isSkipOfSplit(previous, next, previous.MSN+1); actual != test.expected {
			t.Errorf("%+v: got %t", test, actual)
		}
	}
}
