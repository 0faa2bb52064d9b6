package hlspush

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication/writer"
)

// observeOrigins shows the published records to the sequencer of the publisher publisherID.
func (f *fixture) observeOrigins(publisherID string, hasOtherEncoder bool) {
	state := writer.OriginState{IsReachable: true, NewestMSNs: map[string]uint64{}, HasOtherEncoder: hasOtherEncoder}
	for name, segments := range f.published {
		head := segments[len(segments)-1]
		if state.NewestMSNs[name] = head.MSN; head.Epoch.Compare(state.NewestEpoch) > 0 {
			state.NewestEpoch = head.Epoch
		}
	}
	state.IsOwnEpoch = state.NewestEpoch.GetPublisherID() == publisherID
	f.timeline.ObserveOrigins(state)
}

// endWithStandby ends the stream by command while both encoders run, and lets the standby learn of that.
func endWithStandby(t *testing.T) (primary, standby *encoder) {
	primary, standby = startStandby(t)
	primary.timeline.RequestEnd(primary.now)
	primary.step()
	standby.grantEpoch("standby")
	standby.run(3)
	primary.now, primary.grant = standby.now, standby.grant
	return primary, standby
}

func TestEncoderThatStartsBeforeItsPublisherFollowsAnOperatorsEnd(t *testing.T) {
	for _, firstNumbers := range [][2]int{{0, 0}, {1000, 1000}, {0, 2}, {maxCountedNumber, maxCountedNumber + 62}} {
		f := newFixture(t)
		f.startEncoder("x", firstNumbers[0], "a").run(2)
		f.timeline.RequestEnd(f.now)
		f.advance(time.Minute)
		next := f.startEncoder("y", firstNumbers[1], "a")
		next.next, f.now = next.first+8, f.now.Add(8*time.Second)
		f.restartPublisher()
		if next.run(3); len(f.published["a"]) != 6 {
			t.Errorf("first numbers %v: expected three segments after the end, got %s", firstNumbers, f.describe("a"))
		}
	}
}

func TestEncoderThatAppendsToItsPlaylistFollowsAnOperatorsEnd(t *testing.T) {
	e := newFixture(t).startEncoder("", 0, "a")
	e.tags = map[int]string{3: "#EXT-X-DISCONTINUITY\n", 5: "#EXT-X-DISCONTINUITY\n"}
	e.run(2)
	e.timeline.RequestEnd(e.now)
	e.run(3)
	e.advance(10 * time.Second)
	e.run(2)
	e.expect("a0 a1 end | a5 a6", "a")
}

func TestOperatorsEndSurvivesARestartOfTheStandby(t *testing.T) {
	_, standby := endWithStandby(t)
	standby.restartPublisher()
	standby.run(5)
	standby.expect("x%0 end", "a", "b")
	standby.expectProblem("the operator ended the stream")
}

func TestStandbyTakesOverTheBroadcastAfterAnOperatorsEnd(t *testing.T) {
	primary, standby := endWithStandby(t)
	primary.grantEpoch("primary")
	primary.startEncoder("z", 0, "a", "b").run(2)
	standby.isStandby = true
	standby.observeOrigins("standby", true)
	standby.run(3)
	standby.grantEpoch("standby")
	standby.step()
	standby.expect("x%0 end | z%0 z%1 | y%525", "a", "b")
}

func TestForcedTakeoverRestartsAnEndedStream(t *testing.T) {
	_, standby := endWithStandby(t)
	standby.timeline.RestartBroadcast(standby.now)
	standby.run(1)
	standby.expect("x%0 end | y%523", "a", "b")
}

func TestStandbyCompletesAnInterruptedEnd(t *testing.T) {
	primary, standby := startStandby(t)
	primary.timeline.RequestEnd(primary.now)
	primary.advance(time.Millisecond)
	primary.published["b"] = primary.published["b"][:1]
	standby.grantEpoch("standby")
	standby.run(3)
	standby.expect("x%0 end", "a", "b")
}

func TestOnlyTheLastWriterClaimsForAnEncodersEnd(t *testing.T) {
	_, standby := startStandby(t)
	standby.putEndList()
	standby.observeOrigins("standby", false)
	if standby.advance(61 * time.Second); standby.timeline.NeedsEpoch(standby.now) || standby.timeline.HasPendingEnd(standby.now) {
		t.Fatal("the standby claims the stream in order to end it")
	}
}

func TestEndStaysDueUntilAnOriginHoldsIt(t *testing.T) {
	e := newFixture(t).startEncoder("", 0, "a", "b")
	e.run(1)
	e.putEndList()
	e.observeOrigins("primary", false)
	e.now = e.now.Add(time.Hour) // The process is paused beyond the grace period.
	e.step()
	e.expect("%0 end", "a", "b")
	e.published["b"], e.isStandby = e.published["b"][:1], true // Another claim fenced one upload.
	e.advance(20 * time.Second)
	e.grantEpoch("primary")
	e.advance(time.Second)
	e.expect("%0 end", "a", "b")
	e.observeOrigins("primary", false)
	if e.step(); e.timeline.HasPendingEnd(e.now) {
		t.Fatal("the published end is still pending")
	}
}

func TestEncodersEndWaitsForAnotherPublishersEncoder(t *testing.T) {
	primary, _ := startStandby(t)
	primary.putEndList()
	primary.observeOrigins("primary", true)
	primary.advance(70 * time.Second)
	primary.expect("x%0", "a", "b")
	primary.observeOrigins("primary", false)
	primary.step()
	primary.expect("x%0 end", "a", "b")
}

func TestEncodersEndDoesNotApplyToTheStandby(t *testing.T) {
	primary, standby := startStandby(t)
	primary.putEndList()
	primary.advance(time.Minute)
	standby.run(61)
	standby.grantEpoch("standby")
	standby.step()
	standby.expect("x%0 end | y%580", "a", "b")
}

func TestEndOnAnUnknownClockDoesNotApplyToTheNextBroadcast(t *testing.T) {
	first, second := newFixture(t), newFixture(t)
	first.now, second.published = first.now.Add(5*time.Minute), first.published
	first.startEncoder("x", 0, "a").run(1)
	first.timeline.RequestEnd(first.now)
	first.step()
	second.now, second.isStandby = second.now.Add(time.Minute), true
	next := second.startEncoder("y", 0, "a")
	next.run(5)
	second.grantEpoch("second")
	next.run(1)
	next.expect("xa0 end | ya5", "a")
}
