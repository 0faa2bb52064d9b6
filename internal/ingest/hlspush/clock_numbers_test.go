package hlspush

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestOperatorsEndAppliesToAnEncoderWithClockNumbersAfterAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		// The encoder sends nothing for silence, and then the publisher is down for outage. Both are in seconds.
		silence, outage int
		// nextAge is the number of segments that a new encoder has sent when the publisher returns, or 0 if the first runs on.
		nextAge int
	}{
		"encoder runs on":                        {0, 15, 0},
		"encoder runs on for minutes":            {0, 300, 0},
		"encoder stopped before the publisher":   {5, 15, 8},
		"next encoder's playlist is still short": {0, 15, 1},
		"next encoder follows a long outage":     {0, 3600, 8},
	} {
		f := newFixture(t)
		e := f.startEncoder("x", maxCountedNumber, "a")
		e.run(8)
		f.timeline.RequestEnd(f.now)
		e.run(3)
		f.advance(time.Duration(test.silence) * time.Second)
		endedCount, nextNumber := len(f.published["a"]), e.next+test.silence+test.outage
		if test.nextAge > 0 {
			e = f.startEncoder("y", nextNumber-test.nextAge, "a")
		}
		e.next, f.now = nextNumber, f.now.Add(time.Duration(test.outage)*time.Second)
		f.restartPublisher()
		if e.run(4); (len(f.published["a"]) > endedCount) != (test.nextAge > 0) {
			t.Errorf("%s: expected segments after the end: %t, got %s", name, test.nextAge > 0, f.describe("a"))
		}
	}
}

func TestEndedEncoderWithClockNumbersStaysEndedAfterALongOutage(t *testing.T) {
	const outageSeconds = 3600
	f := newFixture(t)
	e := f.startEncoder("x", maxCountedNumber, "a")
	e.run(8)
	f.timeline.RequestEnd(f.now)
	e.run(3)
	endedCount := len(f.published["a"])
	e.next, f.now = e.next+outageSeconds, f.now.Add(outageSeconds*time.Second)
	f.restartPublisher()
	var violation error
	if e.run(4); len(f.published["a"]) > endedCount {
		violation = fmt.Errorf("expected no segment after the end, got %s", f.describe("a"))
	}
	testutil.ExpectFailure(t, "N302", violation)
}
