package hlspush

import (
	"strings"
	"testing"
	"time"
)

// replayBacklog restarts the publisher after an outage of segmentCount seconds, whose uploads have waited in the listen backlog.
func (e *encoder) replayBacklog(segmentCount int) {
	snapshot := e.adapter.TakeSnapshot()
	e.now = e.now.Add(time.Duration(segmentCount) * time.Second)
	e.restoreSnapshot(snapshot)
	e.adapter.ObserveQueueDelay(time.Duration(segmentCount-1)*time.Second, e.now)
	for range segmentCount {
		e.putRound()
	}
}

func TestBacklogLongerThanTheEncodersAgeKeepsItsFiles(t *testing.T) {
	e := newFixture(t).startProtectedEncoder("x", 0)
	e.run(8)
	e.replayBacklog(12)
	e.run(3)
	e.expect(formatBodies("x", 0, 8)+" | "+formatBodies("x", 8, 23), "a", "b")
	e.expectMatchingResources()
}

func TestOperatorsEndAppliesToABacklog(t *testing.T) {
	e := newFixture(t).startEncoder("x", 0, "a")
	e.run(2)
	e.timeline.RequestEnd(e.now)
	e.run(2)
	e.replayBacklog(12)
	e.run(3)
	e.expect("xa0 xa1 end", "a")
}

func TestBroadcastWithTheNamesOfAnEarlierOneFollowsAnOperatorsEnd(t *testing.T) {
	for _, pause := range []time.Duration{0, 10 * time.Second, 3 * time.Minute} {
		for _, sendsEndList := range []bool{false, true} {
			f := newFixture(t)
			f.tickInterval = 100 * time.Millisecond
			first := f.startEncoder("x", 0, "a", "b")
			if first.run(5); sendsEndList {
				first.putEndList()
			}
			f.advance(pause / 4)
			f.startEncoder("y", 0, "c").run(5)
			f.timeline.RequestEnd(f.now)
			f.advance(pause)
			f.startEncoder("z", 0, "a", "b").run(5)
			for _, name := range first.renditions {
				if actual := f.describe(name); !strings.HasSuffix(actual, strings.ReplaceAll("end | "+formatBodies("z", 0, 5), "%", name)) {
					t.Errorf("pause=%s, sendsEndList=%t: expected five segments after the end, got %s", pause, sendsEndList, actual)
				}
			}
		}
	}
}
