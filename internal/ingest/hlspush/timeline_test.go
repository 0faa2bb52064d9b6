package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestHoleInOneRenditionIsAGap(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a", "b")
	e.run(2)
	e.runRound(func(rendition string, number int) {
		if e.putPlaylist(rendition, number); rendition == "b" {
			e.putBody(rendition, number)
		}
	})
	e.run(3)
	f.expect("a0 a1 gap a3 a4 a5", "a")
	f.expect("b0 b1 b2 b3 b4 b5", "b")
	f.expectProblem("segment 2 of a.m3u8 did not arrive")
}

func TestTruncatedUploadBecomesAGapAtTheNextSegment(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a", "b")
	e.run(1)
	f.advance(time.Second)
	f.adapter.FailUpload(f.adapter.BeginUpload("a_1.ts", f.now), f.now)
	e.putPlaylist("a", 1)
	e.putBoth("b", 1)
	e.next++
	e.run(1)
	f.expect("a0 gap a2", "a")
}

func TestSlowUploadIsAwaited(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	e.run(1)
	var slow Upload
	e.runRound(func(rendition string, number int) {
		slow = f.adapter.BeginUpload("a_1.ts", f.now)
		e.putPlaylist(rendition, number)
	})
	e.run(3)
	f.complete(slow, "a1")
	f.expect("a0 a1 a2 a3 a4", "a")
}

func TestHoleInAllRenditionsIsADiscontinuity(t *testing.T) {
	for _, lostCount := range []int{1, 3, 20} {
		f := newFixture(t)
		e := f.startEncoder("", 0, "a", "b")
		e.run(2)
		for range lostCount {
			e.runRound(func(string, int) {})
		}
		e.run(3)
		f.expect(fmt.Sprintf("%%0 %%1 | %%%d %%%d %%%d", lostCount+2, lostCount+3, lostCount+4), "a", "b")
	}
}

func TestEncoderGapsFollowTheSameRules(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a", "b")
	for range 5 {
		e.runRound(func(rendition string, number int) {
			e.tags = map[int]string{3: "#EXT-X-GAP\n"}
			if rendition == "a" {
				e.tags[1] = "#EXT-X-GAP\n"
			}
			e.putBoth(rendition, number)
		})
	}
	f.expect("a0 gap a2 | a4", "a")
	f.expect("b0 b1 b2 | b4", "b")
}

func TestGapInheritsTheDiscontinuityOfOtherRenditions(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a", "b")
	e.tags = map[int]string{1: "#EXT-X-DISCONTINUITY\n"}
	e.run(1)
	e.runRound(func(_ string, number int) { e.putBoth("b", number) })
	e.run(3)
	f.expect("a0 | gap a2 a3 a4", "a")
	f.expect("b0 | b1 b2 b3 b4", "b")
}

func TestRestartInTheMiddleOfARoundIsEvenedOut(t *testing.T) {
	f := newFixture(t)
	before := f.startEncoder("x", 0, "a", "b")
	before.run(2)
	f.advance(time.Second)
	before.putBoth("a", 2)
	f.startEncoder("y", 0, "a", "b").run(2)
	f.expect("xa0 xa1 xa2 | ya0 ya1", "a")
	f.expect("xb0 xb1 gap | yb0 yb1", "b")
}

func TestExtraAudioFragmentAtExitCausesNoGap(t *testing.T) {
	f := newFixture(t)
	before := f.startEncoder("x", 0, "audio", "video")
	before.run(2)
	f.advance(time.Second)
	before.putBoth("audio", 2)
	before.putBody("audio", 3)
	f.put("audio.m3u8", before.formatPlaylist("audio", 2)+"#EXTINF:0.021,\naudio_3.ts\n#EXT-X-ENDLIST\n")
	before.putBody("video", 2)
	f.put("video.m3u8", before.formatPlaylist("video", 1)+"#EXTINF:0.4,\nvideo_2.ts\n#EXT-X-ENDLIST\n")
	f.startEncoder("y", 0, "audio", "video").run(2)
	f.expect("x%0 x%1 x%2 x%3 | y%0 y%1", "audio")
	f.expect("x%0 x%1 x%2 | y%0 y%1", "video")
}

func TestSilentRenditionGetsGapsAndResumesAligned(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a", "b")
	e.run(1)
	for range 6 {
		e.runRound(func(_ string, number int) { e.putBoth("b", number) })
	}
	f.expect("a0 gap gap gap gap gap", "a")
	e.run(3)
	f.expect("a0 gap gap gap gap gap gap a7 a8 a9", "a")
	f.expectProblem("rendition a stopped")
}

func TestRenditionsChangeAtARestart(t *testing.T) {
	f := newFixture(t)
	f.startEncoder("x", 0, "a", "b").run(2)
	f.startEncoder("y", 0, "a", "c").run(2 * 64)
	f.expect("")
	if first := f.published["c"][0]; first.MSN != firstMSN+2 || len(first.Multivariant.Entries) != 2 || first.Multivariant.Entries[1].Rendition != "c" {
		t.Fatalf("expected c from MSN %d with the new multivariant playlist, got %+v", firstMSN+2, first.Record)
	}
	if expected := "xb0 xb1 |" + strings.Repeat(" gap", 64); f.describe("b") != expected {
		t.Fatalf("expected %s, got %s", expected, f.describe("b"))
	}
}

func TestRenditionsWithTheirOwnNumbering(t *testing.T) {
	f := newFixture(t)
	f.put("master.m3u8", f.startEncoder("", 0, "a", "b").formatMultivariant())
	a, b := f.startEncoder("", 0, "a"), f.startEncoder("", 700, "b")
	for round := range 3 {
		f.advance(time.Second)
		a.putBoth("a", round)
		b.putBoth("b", 700+round)
	}
	f.expect("a0 a1 a2", "a")
	f.expect("b700 b701 b702", "b")
	if f.published["a"][0].MSN != f.published["b"][0].MSN {
		t.Fatal("the renditions start at different MSNs")
	}
}

func TestRenditionsWithDifferentSegmentDurationsLoseNothing(t *testing.T) {
	f := newFixture(t)
	for _, label := range []string{"x", "y"} {
		e := f.startEncoder(label, 0, "audio", "video")
		for range 60 {
			e.runRound(func(rendition string, number int) {
				if rendition == "audio" {
					e.putBoth(rendition, number)
				} else if number%2 == 1 {
					e.putBody(rendition, number/2)
					f.put("video.m3u8", strings.NewReplacer(":1.0", ":2.0", "DURATION:1", "DURATION:2").Replace(e.formatPlaylist(rendition, number/2)))
				}
			})
		}
	}
	for rendition, expectedCount := range map[string]int{"audio": 120, "video": 60} {
		segments, description := f.published[rendition], f.describe(rendition)
		last := segments[len(segments)-1]
		if len(segments) != expectedCount || last.MSN-segments[0].MSN != uint64(expectedCount-1) || !strings.Contains(description, "| y"+rendition+"0 ") ||
			last.DiscontinuitySequence != 1 || last.TargetDuration != 2 {
			t.Errorf("%s: expected %d contiguous segments with one discontinuity, got %s", rendition, expectedCount, description)
		}
	}
}

func TestEndListIsWithheldForTheGracePeriod(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("x", 0, "a", "b")
	e.run(2)
	e.putEndList()
	f.advance(59 * time.Second)
	f.expect("x%0 x%1", "a", "b")
	f.advance(2 * time.Second)
	f.expect("x%0 x%1 end", "a", "b")
	f.startEncoder("y", 0, "a", "b").run(2)
	f.advance(2 * time.Minute)
	f.expect("x%0 x%1 end | y%0 y%1", "a", "b")
}

func TestSilentRenditionDoesNotPreventTheEnd(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a", "b")
	e.run(1)
	f.put("a.m3u8", e.formatPlaylist("a", 0)+"#EXT-X-ENDLIST\n")
	f.advance(65 * time.Second)
	f.expect("%0 end", "a", "b")
}

func TestWithheldEndListSurvivesAPublisherRestart(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	e.run(1)
	e.putEndList()
	f.restartPublisher()
	f.advance(61 * time.Second)
	f.expect("a0 end", "a")
}

func TestOperatorEndLastsUntilTheEncoderRestarts(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("x", 0, "a", "b")
	e.run(2)
	f.timeline.RequestEnd(f.now)
	e.run(3)
	f.restartPublisher()
	e.run(3)
	f.expect("x%0 x%1 end", "a", "b")
	f.startEncoder("y", 0, "a", "b").run(2)
	f.expect("x%0 x%1 end | y%0 y%1", "a", "b")
	if f.timeline.IsEnded() {
		t.Fatal("the restarted stream is reported as ended")
	}
}

func TestPublisherRestartUnderARunningEncoder(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a", "b")
	e.header = "#EXT-X-MAP:URI=\"init.mp4\"\n#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
	f.put("init.mp4", "init")
	f.put("key", "0123456789abcdef")
	e.run(2)
	e.runRound(func(string, int) {})
	f.restartPublisher()
	e.putBoth("b", 2) // The new process sees only the end of this round.
	e.run(2)
	f.expect("a0 a1 | gap a3 a4", "a")
	f.expect("b0 b1 | b2 b3 b4", "b")
	last := f.published["a"][3]
	if string(last.Init.Data) != "init" || string(last.Keys[0].Resource.Data) != "0123456789abcdef" || last.Multivariant.Entries[0].Attributes != "BANDWIDTH=1000" {
		t.Fatalf("the restored record lacks a resource or the multivariant playlist: %+v", last.Record)
	}
}

func TestSegmentThatSpansAPublisherOutageIsDropped(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	e.run(2)
	f.advance(12 * time.Second)
	f.restartPublisher()
	for range 7 {
		e.runRound(func(rendition string, number int) {
			text := e.formatPlaylist(rendition, number)
			if strings.Contains(text, "a_2.ts") {
				text = strings.NewReplacer("1.000000,\na_2.ts", "13,\na_2.ts", "DURATION:1", "DURATION:13").Replace(text)
			}
			e.putBody(rendition, number)
			f.put("a.m3u8", text)
		})
	}
	f.expect("a0 a1 | a3 a4 a5 a6 a7 a8", "a")
	for _, sealed := range f.published["a"] {
		if sealed.TargetDuration != 1 {
			t.Fatalf("MSN %d has the target duration %d", sealed.MSN, sealed.TargetDuration)
		}
	}
}

// startStandby runs a primary and a standby, each with its own encoder, for 20 s.
func startStandby(t *testing.T) (primary, standby *encoder) {
	primary, standby = newFixture(t).startEncoder("x", 0, "a", "b"), newFixture(t).startEncoder("y", 500, "a", "b")
	standby.published, standby.isStandby = primary.published, true
	standby.run(19)
	primary.now = standby.now
	primary.run(1)
	standby.run(1)
	return primary, standby
}

func TestStandbyPublishesOnlyWhatArrivedDuringTheSilence(t *testing.T) {
	_, standby := startStandby(t)
	standby.run(2)
	standby.grantEpoch("standby")
	standby.step()
	standby.expect("x%0 | y%520 y%521", "a", "b")
}

func TestForcedTakeoverStartsAfterWhatTheWriterHasShown(t *testing.T) {
	_, standby := startStandby(t)
	standby.grantEpoch("standby")
	standby.step()
	standby.run(1)
	standby.expect("x%0 | y%520", "a", "b")
}

func TestStandbyWithAStoppedEncoderDoesNotClaim(t *testing.T) {
	_, standby := startStandby(t)
	if standby.advance(4 * time.Second); standby.timeline.NeedsEpoch(standby.now) {
		t.Fatal("the standby claims the stream without a live encoder")
	}
}

func TestStandbyDoesNotResumeAnEndedStream(t *testing.T) {
	primary, standby := startStandby(t)
	primary.timeline.RequestEnd(primary.now)
	primary.step()
	standby.run(2)
	standby.grantEpoch("standby")
	standby.run(3)
	standby.expect("x%0 end", "a", "b")
}

func TestEndListOfAReplacedEncoderDoesNotEndTheStream(t *testing.T) {
	primary, standby := startStandby(t)
	primary.putEndList()
	standby.grantEpoch("standby")
	standby.run(1)
	primary.grantEpoch("primary")
	primary.advance(70 * time.Second)
	primary.expect("x%0 | y%520", "a", "b")
}

func TestHealedSplitContinuesAboveBothSides(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a", "b")
	e.run(2)
	f.grant.MinimumMSN, f.grant.MinimumDiscontinuitySequence = firstMSN+4, 3
	e.run(2)
	f.expect("%0 %1 gap gap | %2 %3", "a", "b")
	if resumed := f.published["a"][4]; resumed.MSN != firstMSN+4 || resumed.DiscontinuitySequence != 3 || resumed.Kind != segment.KindMedia {
		t.Fatalf("unexpected record %+v", resumed.Record)
	}
}

// BenchmarkRound measures what the policy adds to one segment in each of four
// renditions: parsing, pairing, numbering and the digest, without the ticks.
func BenchmarkRound(b *testing.B) {
	f := newFixture(b)
	e := f.startEncoder("", 0, "a", "b", "c", "d")
	e.run(maxHistoryCount)
	for ; b.Loop(); e.next++ {
		f.now = f.now.Add(time.Second)
		for _, rendition := range e.renditions {
			e.putBoth(rendition, e.next)
		}
		clear(f.published)
	}
}
