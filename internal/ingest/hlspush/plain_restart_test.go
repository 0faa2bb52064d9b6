package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestLongSubtitlesDoNotDelayARestartWithOtherNames(t *testing.T) {
	f := newFixture(t)
	first := f.startEncoder("x", 0, "a")
	first.run(10)
	first.renditions = []string{"a", "subtitles"}
	f.put("master.m3u8", first.formatMultivariant())
	f.put("0.vtt", "WEBVTT")
	f.put("subtitles.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:10\n#EXTINF:10,\n0.vtt\n")
	f.startEncoder("y", 0, "c").run(3)
	if actual := f.describe("c"); !strings.HasSuffix(actual, "yc0 yc1 yc2") {
		t.Errorf("expected three segments 3 s after the restart, got %q", actual)
	}
}

func TestVariantsOfARestartWithOtherNamesShareTheirRun(t *testing.T) {
	for _, lag := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond} {
		f := newFixture(t)
		f.startEncoder("x", 0, "a", "b").run(5)
		second := f.startEncoder("y", 0, "d", "c")
		f.put("master.m3u8", second.formatMultivariant())
		f.advance(time.Second)
		for number := range 5 {
			second.putBoth("d", number)
			f.advance(lag)
			second.putBoth("c", number)
			f.advance(time.Second - lag)
		}
		for number := range 5 {
			early, late := f.findPublished("d", fmt.Sprint("yd", number)), f.findPublished("c", fmt.Sprint("yc", number))
			if early.MSN != late.MSN || early.DiscontinuitySequence != late.DiscontinuitySequence {
				t.Fatalf("lag=%s: expected one MSN and discontinuity sequence for segment %d, got %s and %s", lag, number, f.describe("d"), f.describe("c"))
			}
		}
	}
}

func TestQuickRestartWithAnotherNameAndNoMultivariantPlaylistStartsARun(t *testing.T) {
	f := newFixture(t)
	for index, rendition := range []string{"a", "c"} {
		e := f.startEncoder("xy"[index:index+1], 0, rendition)
		for number := range 5 {
			f.advance(time.Second)
			e.putBoth(rendition, number)
		}
	}
	if last, first := f.findPublished("a", "xa4"), f.findPublished("c", "yc0"); first.MSN <= last.MSN || first.DiscontinuitySequence <= last.DiscontinuitySequence {
		t.Errorf("expected a discontinuity and an MSN above %d, got MSN %d of %s", last.MSN, first.MSN, f.describe("c"))
	}
}

func TestEarlierEndListDoesNotEndAnOutage(t *testing.T) {
	f := newFixture(t)
	first := f.startEncoder("x", 0, "a", "b")
	first.run(3)
	first.putEndList()
	f.startEncoder("y", 0, "a").run(3)
	f.advance(2 * time.Minute)
	if actual := f.describe("a"); !strings.HasSuffix(actual, "ya2") {
		t.Errorf("expected no end after the second encoder's segments, got %s", actual)
	}
}

func TestSectionSurvivesARestartBeforeTheFirstSegment(t *testing.T) {
	for _, hasPredecessor := range []bool{false, true} {
		for downtime, expectsMedia := range map[time.Duration]bool{0: true, 10 * time.Second: false} {
			f := newFixture(t)
			if hasPredecessor {
				f.startProtectedEncoder("x", 0).run(8)
			}
			e := f.startProtectedEncoder("y", 0)
			f.advance(400 * time.Millisecond)
			snapshot := f.savedSnapshot
			if f.now = f.now.Add(downtime); !expectsMedia {
				e.label = "z" // The publisher has missed its files.
			}
			f.restoreSnapshot(snapshot)
			e.run(3)
			f.expectMatchingResources()
			if actual := f.describe("a"); strings.HasSuffix(actual, "ya0 ya1 ya2") != expectsMedia {
				t.Errorf("hasPredecessor=%t, downtime=%s: expected segments=%t, got %q and %q", hasPredecessor, downtime, expectsMedia, actual, f.problems)
			}
		}
	}
}

func TestVariantThatARestartAddsJoinsTheNewRun(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Second} {
		f := newFixture(t)
		f.startEncoder("x", 0, "b").run(6)
		f.advance(pause)
		second := f.startEncoder("y", 0, "a", "b")
		f.put("master.m3u8", second.formatMultivariant())
		f.advance(time.Second)
		for number := range 5 {
			second.putBoth("a", number)
			f.advance(400 * time.Millisecond)
			second.putBoth("b", number)
			f.advance(600 * time.Millisecond)
		}
		f.expect(formatBodies("x", 0, 6)+" | "+formatBodies("y", 0, 5), "b")
		if added, kept := f.findPublished("a", "ya0"), f.findPublished("b", "yb0"); added.MSN != kept.MSN || strings.Contains(f.describe("a"), "gap") {
			t.Errorf("pause=%s: expected MSN %d and no gap, got MSN %d and %s", pause, kept.MSN, added.MSN, f.describe("a"))
		}
	}
}

func TestOperatorsEndAppliesToAnEncoderThatHasNotListedASegment(t *testing.T) {
	f := newFixture(t)
	f.startEncoder("x", 0, "a").run(5)
	second := f.startEncoder("y", 0, "a")
	f.advance(500 * time.Millisecond)
	f.timeline.RequestEnd(f.now)
	f.advance(500 * time.Millisecond)
	second.putRound()
	second.run(3)
	var violation error
	if actual := f.describe("a"); !strings.HasSuffix(actual, "xa4 end") {
		violation = fmt.Errorf("an encoder that started before the end has resumed the stream: %s", actual)
	}
	testutil.ExpectFailure(t, "N234", violation)
}

func TestSecondEncoderWithAnEqualSectionTakesOver(t *testing.T) {
	f := newFixture(t)
	first, second := f.startEncoder("x", 0, "a"), f.startEncoder("y", 0, "a")
	first.header = "#EXT-X-MAP:URI=\"init.mp4\"\n"
	second.header = first.header
	f.put("init.mp4", "init")
	first.run(7)
	f.put("init.mp4", "init")
	for range 5 {
		for _, e := range []*encoder{first, second} {
			f.advance(500 * time.Millisecond)
			e.putRound()
		}
	}
	second.run(6)
	if actual := f.describe("a"); !strings.HasSuffix(actual, "ya7 ya8 ya9 ya10") {
		t.Errorf("expected the second encoder's segments after the first has stopped, got %s and %q", actual, f.problems)
	}
}

func TestSegmentThatIsHeldWhenTheEncoderRestartsIsPublished(t *testing.T) {
	f := newFixture(t)
	f.startProtectedEncoder("w", 0).run(3)
	second := f.startProtectedEncoder("x", 0)
	second.run(3)
	f.advance(time.Second)
	second.putRound() // It is held, because the first process may have sent it.
	f.startProtectedEncoder("y", 0).putRound()
	f.advance(time.Second)
	f.expect("w%0 w%1 w%2 | x%0 x%1 x%2 x%3 | y%0", "a", "b")
	f.expectMatchingResources()
}

func TestRenditionThatTrailsLongerSegmentsStartsNoRun(t *testing.T) {
	for _, hasMultivariant := range []bool{false, true} {
		f := newFixture(t)
		video, audio := f.startEncoder("x", 0, "a"), f.startEncoder("x", 0, "audio")
		if hasMultivariant {
			f.put("master.m3u8", f.startEncoder("x", 0, "a", "audio").formatMultivariant())
		}
		for step := range 12 {
			if step%4 == 0 {
				video.putBody("a", step/4)
				f.put("a.m3u8", strings.NewReplacer("DURATION:1", "DURATION:2", "INF:1", "INF:2").Replace(video.formatPlaylist("a", step/4)))
			} else if step%2 == 1 && step > 1 {
				audio.putRound()
			}
			f.advance(500 * time.Millisecond)
		}
		f.expect("xa0 xa1 xa2", "a")
	}
}

func TestReorderedBurstDoesNotReviveAKilledEncoder(t *testing.T) {
	f := newFixture(t)
	f.startProtectedEncoder("x", 100).run(6)
	second := f.startProtectedEncoder("y", 106)
	second.run(8)
	f.advance(6 * time.Second)
	for _, number := range []int{114, 119, 115, 116, 117, 118} {
		second.putBoth("a", number)
		second.putBoth("b", number)
	}
	second.next = 120
	second.run(3)
	f.expectMatchingResources()
	f.expect(formatBodies("x", 100, 106)+" | "+formatBodies("y", 106, 123), "a", "b")
}

func TestBodyThatOvertakesTheFirstOfARestartIsPublished(t *testing.T) {
	f := newFixture(t)
	f.startEncoder("x", 0, "a").run(8)
	second := f.startEncoder("y", 0, "a")
	f.advance(3 * time.Second)
	second.putBody("a", 1)
	second.putBoth("a", 0)
	second.putPlaylist("a", 1)
	second.next = 2
	second.run(2)
	f.expect(formatBodies("x", 0, 8)+" | "+formatBodies("y", 0, 4), "a")
}

func TestLongSegmentsOfAnEarlierBroadcastDoNotDelayTheEnd(t *testing.T) {
	f := newFixture(t)
	f.put("0.ts", "old")
	f.put("old.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:6\n#EXTINF:6,\n0.ts\n")
	f.advance(time.Minute)
	e := f.startEncoder("x", 0, "a", "b")
	e.run(3)
	e.renditions = e.renditions[:1]
	e.run(4)
	e.putEndList()
	if !f.adapter.hasEnded {
		t.Errorf("expected the end 4 s after rendition b has stopped, but the target duration is %s", f.adapter.getTargetDuration())
	}
}

func TestVariantWithoutMediaSinceAPublisherRestartJoinsTheNextRun(t *testing.T) {
	f := newFixture(t)
	first := f.startEncoder("x", 0, "a", "b")
	first.run(9)
	f.advance(time.Second)
	f.restartPublisher()
	first.putPlaylist("a", 9)
	f.advance(time.Second)
	first.putBoth("a", 10)
	first.putPlaylist("b", 10)
	f.startEncoder("y", 0, "a", "b").run(4)
	f.expect(formatBodies("x", 0, 9)+" | xa10 | "+formatBodies("y", 0, 4), "a")
	f.expect(formatBodies("x", 0, 9)+" | gap | "+formatBodies("y", 0, 4), "b")
}
