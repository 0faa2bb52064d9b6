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
	e.putBacklog(segmentCount)
}

// putBacklog uploads segmentCount rounds at once, of which the last has waited for 20 ms.
func (e *encoder) putBacklog(segmentCount int) {
	for index := range segmentCount {
		delay := time.Duration(segmentCount-1-index)*time.Second + 20*time.Millisecond
		for _, rendition := range e.renditions {
			for _, upload := range [][2]string{{e.getSegmentPath(rendition, e.next), e.formatBody(rendition, e.next)}, {rendition + ".m3u8", e.formatPlaylist(rendition, e.next)}} {
				if err := e.complete(e.adapter.ObserveQueueDelay(e.adapter.BeginUpload(upload[0], e.now), delay), upload[1]); err != nil {
					e.t.Fatalf("upload %s: %v", upload[0], err)
				}
			}
		}
		e.next++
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

func TestTakeoverDoesNotReplayABacklog(t *testing.T) {
	first, second := newFixture(t), newFixture(t)
	own := first.startEncoder("x", 0, "a")
	own.run(5)
	second.now, second.published = first.now, first.published
	second.grantEpoch("standby")
	second.startEncoder("y", 0, "a").run(15)
	first.now = second.now.Add(20 * time.Millisecond)
	first.restartPublisher()
	own.putBacklog(15)
	own.run(2)
	if actual := first.describe("a"); !strings.HasSuffix(actual, "ya14 | xa20 xa21") {
		t.Errorf("expected the segments from number 20 after the standby's, got %s", actual)
	}
}

func TestTakeoverDoesNotReplayABurstFromAPersistentConnection(t *testing.T) {
	first, second := newFixture(t), newFixture(t)
	own := first.startEncoder("x", 0, "a")
	own.run(5)
	second.now, second.published = first.now, first.published
	second.grantEpoch("standby")
	second.startEncoder("y", 0, "a").run(14)
	first.now, first.isStandby = second.now.Add(time.Second), true
	for range 15 {
		own.putRound() // The listener has no delay for these.
	}
	first.grantEpoch("primary")
	own.run(2)
	_, repeated, _ := strings.Cut(first.describe("a"), "ya13 | ")
	if !strings.HasSuffix(repeated, "xa19 xa20 xa21") || strings.Contains(repeated, "xa17") {
		t.Errorf("expected the segments from number 18 or 19 after the standby's, got %s", repeated)
	}
}

func TestStandbyThatCatchesUpOmitsNoneOfACommonLag(t *testing.T) {
	first, second := newFixture(t), newFixture(t)
	first.startEncoder("x", 0, "a").run(12)
	second.published, second.isStandby = first.published, true
	standby := second.startEncoder("y", 0, "a")
	standby.run(13)
	second.advance(time.Second)
	for range 5 {
		standby.putRound()
	}
	second.grantEpoch("standby")
	standby.run(1)
	if actual := second.describe("a"); !strings.Contains(actual, "xa11 | ya12 ya13") {
		t.Errorf("expected the standby to continue with segment 12, got %s", actual)
	}
}
