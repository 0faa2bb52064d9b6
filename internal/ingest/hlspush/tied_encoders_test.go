package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// putTimedRound is putRound with bodies that begin with a timestamp, which counts from the start of e.
func (e *encoder) putTimedRound() {
	for _, rendition := range e.renditions {
		e.put(e.getSegmentPath(rendition, e.next), formatTimestamp(time.Duration(e.next-e.first)*time.Second)+e.formatBody(rendition, e.next))
		e.putPlaylist(rendition, e.next)
	}
	e.next++
}

func (f *fixture) startSectionEncoder(label string, first int, renditions ...string) *encoder {
	e := f.startEncoder(label, first, renditions...)
	e.header = "#EXT-X-MAP:URI=\"init.mp4\"\n"
	f.put("init.mp4", label+"init")
	return e
}

// runTogether uploads roundCount rounds of each of encoders, 20 ms apart.
func (f *fixture) runTogether(roundCount int, putRound func(*encoder), encoders ...*encoder) {
	for range roundCount {
		f.advance(time.Second - time.Duration(len(encoders))*20*time.Millisecond)
		for _, e := range encoders {
			f.advance(20 * time.Millisecond)
			putRound(e)
		}
	}
}

func TestOverlapAtOneNumberIsDecidedByTimestamps(t *testing.T) {
	for _, hasSections := range []bool{false, true} {
		for survivorIndex := range 2 {
			f := newFixture(t)
			startEncoder := map[bool]func(string, int, ...string) *encoder{false: f.startEncoder, true: f.startSectionEncoder}[hasSections]
			first := startEncoder("x", 100, "a")
			f.runTogether(6, (*encoder).putTimedRound, first)
			encoders := []*encoder{first, startEncoder("y", first.next, "a")}
			f.runTogether(8, (*encoder).putTimedRound, encoders...)
			survivor := encoders[survivorIndex]
			f.runTogether(6, (*encoder).putTimedRound, survivor)
			f.advance(time.Second)
			if actual, expected := f.describe("a"), fmt.Sprintf("%sa%d", survivor.label, survivor.next-1); !strings.HasSuffix(actual, expected) {
				t.Errorf("hasSections=%t: expected the suffix %s, got %q", hasSections, expected, actual)
			}
			for _, sealed := range f.published["a"] {
				if label := sealed.Body[min(len(sealed.Body), len(formatTimestamp(0))):]; sealed.Init != nil && len(label) > 0 && sealed.Init.Data[0] != label[0] {
					t.Errorf("segment %s has the section %s", label, sealed.Init.Data)
				}
			}
		}
	}
}

func TestWithheldSegmentsDoNotGetTheNextEncodersSection(t *testing.T) {
	f := newFixture(t)
	f.runTogether(6, (*encoder).putRound, f.startSectionEncoder("x", 0, "a"), f.startSectionEncoder("y", 0, "a"))
	f.runTogether(3, (*encoder).putRound, f.startSectionEncoder("z", 0, "a"))
	f.expectMatchingResources()
	f.expect("za0 za1 za2", "a")
}

func TestLaddersThatStartTogetherShareNoSection(t *testing.T) {
	f := newFixture(t)
	f.runTogether(6, func(e *encoder) {
		if e.putRound(); e.next == 1 {
			f.put("master.m3u8", e.formatMultivariant())
		}
	}, f.startSectionEncoder("x", 0, "a"), f.startSectionEncoder("y", 0, "c"))
	f.expectMatchingResources()
	f.expectProblem("stop both and start one")
}

func TestSurvivorOfTwoEqualEncodersRepeatsNoSegment(t *testing.T) {
	f := newFixture(t)
	first, second := f.startEncoder("x", 0, "a"), f.startEncoder("x", 0, "a")
	first.run(1)
	second.next = 1
	f.runTogether(7, (*encoder).putRound, first, second)
	f.put("a_8.ts", "last")
	f.put("a.m3u8", strings.Replace(first.formatPlaylist("a", 8), "1.000000,\na_8", "0.500000,\na_8", 1)+"#EXT-X-ENDLIST\n")
	second.run(3)
	if actual := f.describe("a"); strings.Count(actual, "xa7") != 1 || !strings.HasSuffix(actual, "xa9 xa10") {
		t.Errorf("expected each segment once, got %s", actual)
	}
}

func TestSegmentThatWaitsForASecondEncodersSectionIsPublished(t *testing.T) {
	f := newFixture(t)
	first, second := f.startSectionEncoder("x", 0, "a"), f.startEncoder("y", 0, "a")
	second.header = first.header
	first.run(7)
	upload := f.adapter.BeginUpload("init.mp4", f.now)
	first.run(1)
	second.putRound()
	if err := f.complete(upload, "yinit"); err != nil {
		t.Fatal(err)
	}
	first.run(2)
	f.expectMatchingResources()
	if actual := f.describe("a"); !strings.Contains(actual, "xa6 xa7") {
		t.Errorf("expected segment 7 after segment 6, got %s", actual)
	}
}

func TestSecondEncoderBetweenTwoVariantsOfTheFirstCausesNoGap(t *testing.T) {
	for _, delay := range []time.Duration{0, 30 * time.Millisecond, 150 * time.Millisecond} {
		for _, renditions := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
			if err := checkSecondEncoderWithinARound(t, delay, renditions...); err != nil {
				t.Errorf("delay=%s: %v", delay, err)
			}
		}
	}
}

func TestSecondEncoderBetweenTwoDistantVariantsOfTheFirstCausesNoGap(t *testing.T) {
	testutil.Must(t, checkSecondEncoderWithinARound(t, 300*time.Millisecond, "a", "b"))
}

func TestRestartWithinARoundOfItsPredecessorIsPublished(t *testing.T) {
	f := newFixture(t)
	first := f.startSectionEncoder("x", 0, "a", "b")
	first.run(7)
	f.advance(time.Second)
	first.putBoth("a", 7)
	second := f.startSectionEncoder("y", 0, "a", "b")
	second.putRound()
	second.run(3)
	f.expectMatchingResources()
	f.expect(formatBodies("x", 0, 8)+" | "+formatBodies("y", 0, 4), "a")
	f.expect(formatBodies("x", 0, 7)+" gap | "+formatBodies("y", 0, 4), "b")
}

// checkSecondEncoderWithinARound starts a second encoder after the first has sent segment 7 of rendition a, and delay before it sends
// those of the other renditions. It returns an error for a gap.
func checkSecondEncoderWithinARound(t *testing.T, delay time.Duration, renditions ...string) error {
	f := newFixture(t)
	first := f.startSectionEncoder("x", 0, renditions...)
	first.run(7)
	f.advance(time.Second)
	first.putBoth("a", 7)
	f.startSectionEncoder("y", 0, renditions...).putRound()
	f.advance(delay)
	for _, name := range renditions[1:] {
		first.putBoth(name, 7)
	}
	first.next++
	first.run(3)
	f.expectMatchingResources()
	var violation error
	for _, name := range first.renditions {
		actual := f.describe(name)
		if !strings.Contains(actual, "x"+name+"7") || !strings.HasSuffix(actual, "x"+name+"10") {
			t.Errorf("expected the first encoder's segments 7 and 10, got %s", actual)
		}
		if strings.Contains(actual, "gap") {
			violation = fmt.Errorf("rendition %s has a gap although no upload was lost: %s", name, actual)
		}
	}
	return violation
}

func TestRestartBeforeTheFirstPlaylistIsNoSecondEncoder(t *testing.T) {
	f := newFixture(t)
	f.startSectionEncoder("x", 0, "a").putBody("a", 0)
	f.advance(100 * time.Millisecond)
	second := f.startSectionEncoder("y", 0, "a")
	f.advance(600 * time.Millisecond)
	second.putRound()
	second.run(3)
	f.expectMatchingResources()
	f.expect(formatBodies("y", 0, 4), "a")
}
