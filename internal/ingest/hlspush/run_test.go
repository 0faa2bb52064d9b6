package hlspush

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// putNamedRound is putRound in the directory of the run identifier e.label.
func (e *encoder) putNamedRound() {
	directory := "run=" + e.label + "/"
	if e.next == e.first {
		e.put(directory+"init.mp4", e.label+"init")
		e.put(directory+"master.m3u8", e.formatMultivariant())
	}
	for _, rendition := range e.renditions {
		e.put(directory+e.getSegmentPath(rendition, e.next), e.formatBody(rendition, e.next))
		e.put(directory+rendition+".m3u8", e.formatPlaylist(rendition, e.next))
	}
	e.next++
}

// Without their identifiers, nothing would tell these encoders apart.
func TestRunIdentifiersSeparateEncodersAtOneNumber(t *testing.T) {
	f := newFixture(t)
	first, second := f.startEncoder("x", 100, "a", "b"), f.startEncoder("y", 103, "a", "b")
	first.header, second.header = "#EXT-X-MAP:URI=\"init.mp4\"\n", "#EXT-X-MAP:URI=\"init.mp4\"\n"
	f.runTogether(3, (*encoder).putNamedRound, first)
	f.runTogether(8, (*encoder).putNamedRound, first, second)
	f.runTogether(4, (*encoder).putNamedRound, first)
	f.expectMatchingResources()
	f.expect(formatBodies("x", 100, 104)+" | "+formatBodies("y", 103, 111)+" | "+formatBodies("x", 111, 115), "a", "b")
	f.expectProblem("segment run=x/a_104.ts was not published: two encoders upload the stream")
}

// listTimedBodies returns describe without the timestamps of putTimedRound.
func (f *fixture) listTimedBodies(rendition string) string {
	var words []string
	for _, sealed := range f.published[rendition] {
		if sealed.Discontinuity {
			words = append(words, "|")
		}
		words = append(words, string(sealed.Body[len(formatTimestamp(0)):]))
	}
	return strings.ReplaceAll(strings.Join(words, " "), rendition, "%")
}

func TestBreakInTheTimestampsStartsARunWithItsOwnSection(t *testing.T) {
	e := newFixture(t).startSectionEncoder("x", 0, "a")
	e.put("master.m3u8", e.formatMultivariant())
	for number := range 12 { // The second process continues the playlist without a discontinuity.
		if number == 6 {
			e.label = "y"
			e.put("init.mp4", "yinit")
		}
		e.advance(time.Second)
		e.put(e.getSegmentPath("a", number), formatTimestamp(time.Duration(number%6)*time.Second)+e.formatBody("a", number))
		e.putPlaylist("a", number)
	}
	if expected, actual := formatBodies("x", 0, 6)+" | "+formatBodies("y", 6, 12), e.listTimedBodies("a"); actual != expected {
		t.Fatalf("expected %s, got %s and %q", expected, actual, e.problems)
	}
	for index, sealed := range e.published["a"] {
		if expected := "xy"[index/6:][:1] + "init"; string(sealed.Init.Data) != expected {
			t.Errorf("segment %d: expected the section %s, got %s", index, expected, sealed.Init.Data)
		}
	}
}

func TestTimestampsSeparateTwoProcessesWithOneSegmentEach(t *testing.T) {
	f := newFixture(t)
	for number, label := range []string{"x", "y"} {
		f.runTogether(1, (*encoder).putTimedRound, f.startEncoder(label, number, "a"))
	}
	if f.advance(3 * time.Second); f.listTimedBodies("a") != "x%0 | y%1" {
		t.Errorf("expected a discontinuity between the two segments, got %s", f.listTimedBodies("a"))
	}
}

func TestTimestampsThatNeverAdvanceStartNoRun(t *testing.T) {
	e := newFixture(t).startEncoder("x", 0, "a")
	for range 8 {
		e.runRound(func(rendition string, number int) {
			e.put(e.getSegmentPath(rendition, number), formatTimestamp(0)+e.formatBody(rendition, number))
			e.putPlaylist(rendition, number)
		})
	}
	if expected, actual := formatBodies("x", 0, 8), e.listTimedBodies("a"); actual != expected {
		t.Errorf("expected %s, got %s", expected, actual)
	}
}

func TestSectionOfAnEncoderThatDiesAtItsStartDelaysNoSegment(t *testing.T) {
	f := newFixture(t)
	e := f.startSectionEncoder("x", 0, "a")
	f.put("master.m3u8", e.formatMultivariant())
	f.runTogether(4, (*encoder).putTimedRound, e)
	f.put("init.mp4", "yinit")
	for range 8 {
		if f.runTogether(1, (*encoder).putTimedRound, e); len(f.published["a"]) != e.next || string(f.published["a"][e.next-1].Init.Data) != "xinit" {
			t.Fatalf("expected segment %d at once and with its own section, got %s", e.next-1, f.listTimedBodies("a"))
		}
	}
	f.expectProblem("init.mp4 was replaced without a discontinuity or a restart")
}

func TestEncoderThatTrailsAnotherAfterAPublisherRestartOutlivesIt(t *testing.T) {
	f := newFixture(t)
	first, second := f.startEncoder("x", 0, "a"), f.startEncoder("y", 0, "a")
	first.run(20)
	f.runTogether(8, (*encoder).putRound, first, second)
	f.restartPublisher()
	f.runTogether(4, (*encoder).putRound, second, first)
	if f.runTogether(7, (*encoder).putRound, second); !strings.HasSuffix(f.describe("a"), "ya16 ya17 ya18") {
		t.Errorf("expected the second encoder's segments, got %s", f.describe("a"))
	}
}

func TestByteRangesOfAnIFramePlaylistAreCarried(t *testing.T) {
	f := newFixture(t)
	f.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=9\na.m3u8\n#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI=\"frames.m3u8\"\n")
	for _, label := range []string{"x", "y"} {
		e, text := f.startEncoder(label, 0, "a"), "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-I-FRAMES-ONLY\n"
		for number := range 3 {
			f.advance(time.Second)
			f.put(e.getSegmentPath("a", number), fmt.Sprintf("%s%dA....%[1]s%[2]dB....", label, number))
			text += fmt.Sprintf("#EXTINF:0.5,\n#EXT-X-BYTERANGE:3@0\na_%d.ts\n#EXTINF:0.5,\n#EXT-X-BYTERANGE:3@7\na_%[1]d.ts\n", number)
			f.put("frames.m3u8", text)
			e.putPlaylist("a", number)
		}
	}
	f.advance(time.Second)
	if expected, actual := "x0A x0B x1A x1B x2A x2B | y0A y0B y1A y1B y2A y2B", f.describe("frames"); actual != expected || len(f.problems) > 0 {
		t.Errorf("expected %s and no problem, got %s and %q", expected, actual, f.problems)
	}
}

func TestManifestIsRefusedByName(t *testing.T) {
	const manifest = "<?xml version=\"1.0\"?>\n<MPD type=\"dynamic\"></MPD>"
	for _, path := range []string{"live.mpd", "manifest"} {
		_, err := ParsePlaylist("final", path, []byte(manifest))
		if !IsPlaylist(path, []byte(manifest)) || !errors.Is(err, ErrUnsupported) || !strings.Contains(err.Error(), "MPD") {
			t.Errorf("%s: expected ErrUnsupported with MPD, got %v", path, err)
		}
	}
}

// The release cf66230 wrote this snapshot while a second encoder had replaced b.mp4.
func TestSnapshotOfAnEarlierReleaseWithTwoEncodersOpens(t *testing.T) {
	const text = `{"multivariant_path":"master.m3u8","multivariant_text":"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\na.m3u8\n",
		"observed_at":"2030-05-18T15:00:00Z","listed_counts":{"a.m3u8":5},"encoder_live":true,"names":{"a.m3u8":"a"},
		"anchors":{"a.m3u8":{"number":9,"start":9000000000,"duration":1000000000,"discontinuity_sequence":0}},
		"resources":{"init.mp4":"eGluaXQ=","b.mp4":"eGluaXQ="},
		"standby":{"numbers":{"a.m3u8":3},"multivariant_path":"master.m3u8","multivariant_text":"#EXTM3U\n","contested_paths":["b.mp4"]}}`
	var saved Snapshot
	testutil.Must(t, json.Unmarshal([]byte(text), &saved))
	f := newFixture(t)
	f.restoreSnapshot(saved)
	e := f.startEncoder("x", 0, "a")
	e.header, e.next = "#EXT-X-MAP:URI=\"init.mp4\"\n", 10
	e.run(3)
	f.expect("xa10 xa11 xa12", "a")
	if f.expectMatchingResources(); f.adapter.files.files["b.mp4"] != nil {
		t.Error("expected no file under the contested path b.mp4")
	}
}

func TestSnapshotOfAnEarlierReleaseAfterAnOverlapKeepsTheSection(t *testing.T) {
	const text = `{"observed_at":"2030-05-18T15:00:00Z","listed_counts":{"a.m3u8":5},"encoder_live":true,"names":{"a.m3u8":"a"},
		"anchors":{"a.m3u8":{"number":9,"start":9000000000,"duration":1000000000,"discontinuity_sequence":0}},
		"resources":{"init.mp4":"eGluaXQ="},"standby":{"contested_paths":["init.mp4"]}}`
	var saved Snapshot
	testutil.Must(t, json.Unmarshal([]byte(text), &saved))
	f := newFixture(t)
	f.restoreSnapshot(saved)
	e := f.startEncoder("x", 0, "a")
	e.header, e.next = "#EXT-X-MAP:URI=\"init.mp4\"\n", 10
	e.run(3)
	f.expect("xa10 xa11 xa12", "a")
	f.expectMatchingResources()
}

// Both count their numbers and timestamps from 0, so the second soon reaches the number at which the first has stopped.
func TestEncoderThatReachesTheLastNumberOfAStoppedOneIsPublished(t *testing.T) {
	for leadCount := 2; leadCount <= 4; leadCount++ {
		f := newFixture(t)
		first := f.startSectionEncoder("x", 0, "a")
		f.put("master.m3u8", first.formatMultivariant())
		f.runTogether(leadCount, (*encoder).putTimedRound, first)
		second := f.startSectionEncoder("y", 0, "a")
		f.runTogether(6, (*encoder).putTimedRound, first, second)
		f.runTogether(8, (*encoder).putTimedRound, second)
		if expected, actual := formatBodies("y", 0, 14), f.listTimedBodies("a"); !strings.HasSuffix(actual, expected) {
			t.Errorf("leadCount=%d: expected the suffix %s, got %s and %q", leadCount, expected, actual, f.problems)
		}
	}
}
