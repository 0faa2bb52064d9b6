package sequencer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

var firstRangeDate = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func announceLines(lines ...string) (announced []announcement) {
	for _, line := range lines {
		announced = append(announced, announcement{line: line})
	}
	return announced
}

// formatRange returns a tag whose START-DATE is startSeconds after firstRangeDate.
func formatRange(id string, startSeconds float64, attributes string) string {
	start := firstRangeDate.Add(time.Duration(startSeconds*1000) * time.Millisecond)
	return fmt.Sprintf(`#EXT-X-DATERANGE:ID="%s",START-DATE="%s",%s`, id, playlist.FormatDateTime(start), attributes)
}

// rangeFixture publishes segments of 1 s from firstRangeDate on.
type rangeFixture struct {
	t        *testing.T
	tracker  dateRangeTracker
	segments []*segment.Segment
	problems []string
}

func (f *rangeFixture) appendRecords(count int, kind segment.Kind, announced ...announcement) {
	for range count {
		index := len(f.segments)
		record := segment.Record{
			Stream: "s", Rendition: "a", MSN: uint64(index), Kind: kind, Extension: "ts", Duration: time.Second, TargetDuration: 1,
			ProgramDateTime: firstRangeDate.Add(time.Duration(index) * time.Second),
		}
		f.problems = append(f.problems, f.tracker.annotate(&record, nil, announced)...)
		f.segments = append(f.segments, &segment.Segment{Record: record})
	}
}

func (f *rangeFixture) appendSegments(count int, lines ...string) {
	f.appendRecords(count, segment.KindMedia, announceLines(lines...)...)
}

func (f *rangeFixture) takeOver() { f.tracker.restore(&f.segments[len(f.segments)-1].Record) }

// readPlaylist returns the date ranges of the playlist of count segments from firstIndex, with the tags of each ID merged as a
// player does. It fails the test if tags contradict each other, or if the delta update has other tags.
func (f *rangeFixture) readPlaylist(firstIndex, count int) map[string]playlist.Attributes {
	f.t.Helper()
	listLines := func(options playlist.MediaOptions) []string {
		text := playlist.RenderMedia(f.segments[firstIndex:min(firstIndex+count, len(f.segments))], options)
		return slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return !playlist.IsDateRange(line) })
	}
	lines, merged := listLines(playlist.MediaOptions{}), map[string]playlist.Attributes{}
	if deltaLines := listLines(playlist.MediaOptions{Delta: true}); !slices.Equal(deltaLines, lines) {
		f.t.Fatalf("expected %q in the delta update, got %q", lines, deltaLines)
	}
	for _, line := range lines {
		tag, err := parseDateRangeTag(line)
		testutil.Must(f.t, err)
		for _, attribute := range tag.Attributes {
			earlier := merged[tag.Get("ID")]
			if earlier.Has(attribute.Name) && earlier.Get(attribute.Name) != attribute.Value {
				f.t.Fatalf("%s contradicts %s", line, earlier)
			}
			merged[tag.Get("ID")] = earlier.With(attribute)
		}
	}
	return merged
}

// expectRanges checks the playlist of the last segment.
func (f *rangeFixture) expectRanges(expected ...string) {
	f.t.Helper()
	var actual []string
	for _, attributes := range f.readPlaylist(len(f.segments)-1, 1) {
		actual = append(actual, playlist.FormatDateRange(attributes))
	}
	if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		f.t.Fatalf("segment %d: expected %q, got %q", len(f.segments)-1, expected, actual)
	}
}

// The encoder announces each tag for three segments, before or after its time. Breaks overlap, end early or late, and outlast the window.
func TestEveryPlaylistHasEachAdBreakWholeOrNotAtAll(t *testing.T) {
	const segmentCount, windowLength = 300, 12
	type adBreak struct{ start, end, plannedEnd, outIndex, inIndex int }
	for seed := range uint64(20) {
		random, f := rand.New(rand.NewPCG(seed, 0)), &rangeFixture{t: t}
		var breaks []adBreak
		var takeoverIndexes []int
		linesByIndex := map[int][]string{}
		for id := range 50 {
			next := adBreak{start: 5 + random.IntN(200)}
			next.end, next.outIndex = next.start+8+random.IntN(80), next.start-5+random.IntN(7)
			next.inIndex, next.plannedEnd = next.end-3+random.IntN(7), segmentCount
			out := fmt.Sprintf("SCTE35-OUT=0x01%02X", id)
			if random.IntN(2) == 0 {
				next.plannedEnd = next.end - 4 + random.IntN(120)
				out += fmt.Sprint(",PLANNED-DURATION=", next.plannedEnd-next.start)
			}
			for offset := range 3 {
				in := fmt.Sprintf("SCTE35-IN=0x02%02X,DURATION=%d", id, next.end-next.start)
				linesByIndex[next.outIndex+offset] = append(linesByIndex[next.outIndex+offset], formatRange(fmt.Sprint(id), float64(next.start), out))
				linesByIndex[next.inIndex+offset] = append(linesByIndex[next.inIndex+offset], formatRange(fmt.Sprint(id), float64(next.start), in))
			}
			breaks = append(breaks, next)
		}
		for index := range segmentCount {
			if f.appendSegments(1, linesByIndex[index]...); random.IntN(40) == 0 {
				f.takeOver()
				takeoverIndexes = append(takeoverIndexes, index)
			}
		}
		for first := range segmentCount - windowLength {
			listed, last := f.readPlaylist(first, windowLength), first+windowLength-1
			for id, expected := range breaks {
				actual := listed[fmt.Sprint(id)]
				isRequired := expected.outIndex <= last && first < min(expected.end, expected.plannedEnd)
				isForbidden := expected.outIndex > last || first >= max(expected.end, expected.inIndex+3)
				// A standby knows only the last record, which lacks a break that has overrun its plan.
				isStartLost := slices.ContainsFunc(takeoverIndexes, func(index int) bool { return expected.plannedEnd <= index && index < expected.inIndex })
				switch {
				case isStartLost && first >= expected.plannedEnd && actual.Has("DURATION"):
				case actual == nil && !isRequired:
				case actual == nil, isForbidden, !actual.Has("SCTE35-OUT"), actual.Has("SCTE35-IN") != (expected.inIndex <= last):
					t.Fatalf("seed %d, segments %d to %d: break %d is %+v, and listed as %q", seed, first, last, id, expected, actual)
				}
			}
		}
		if len(f.problems) > 0 {
			t.Fatalf("seed %d: %q", seed, f.problems)
		}
	}
}

func TestScheduleOfAnyLengthIsListedBeforeEachStart(t *testing.T) {
	const breakCount, asset = 1000, `DURATION=1,CLASS="com.apple.hls.interstitial",X-ASSET-URI="https://ads.example/a.m3u8"`
	lines := []string{formatRange("pre-roll", -1e6, asset+`,CUE="PRE"`)}
	for index := range breakCount {
		lines = append(lines, formatRange(fmt.Sprint(index), float64(index), asset))
	}
	f := &rangeFixture{t: t}
	for index := 0; index < 700; index += 100 {
		f.appendSegments(99, lines...)
		f.appendRecords(1, segment.KindGap)
		f.takeOver()
		if listed := f.readPlaylist(index+99, 1); listed["pre-roll"] == nil || listed[fmt.Sprint(index+99)] == nil || listed[fmt.Sprint(index+399)] == nil {
			t.Fatalf("segment %d lacks the pre-roll or one of the next 300 breaks, and has %d ranges", index+99, len(listed))
		}
	}
	if len(f.problems) > 0 {
		t.Errorf("expected no problem, got %q", f.problems)
	}
	f.appendSegments(1, lines[1:]...)
	if f.readPlaylist(700, 1)["pre-roll"] != nil {
		t.Error("the pre-roll is listed after the encoder has removed it")
	}
}

func TestUnusableDateRangesAreReportedOnce(t *testing.T) {
	var large []string
	for index := range 10 {
		large = append(large, formatRange(fmt.Sprint(index), 0, `DURATION=9,X-A="`+strings.Repeat("a", 7000)+`"`))
	}
	for expected, lines := range map[string][]string{
		`"9" has started and is not listed`:      large,
		`"a" has a relative X-ASSET-LIST`:        {formatRange("a", 0, `X-ASSET-LIST="ads/list.json"`)},
		`"a" keeps its first value of DURATION,`: {formatRange("a", 0, "DURATION=30"), formatRange("a", 0, "DURATION=20,X-A=1")},
	} {
		f := &rangeFixture{t: t}
		f.appendSegments(3, lines...)
		if f.readPlaylist(0, 3); len(f.problems) != 1 || !strings.Contains(f.problems[0], expected) {
			t.Errorf("expected one problem with %q, got %q", expected, f.problems)
		}
	}
}

func TestReturnCueEndsTheBreakOfAnEarlierConnection(t *testing.T) {
	out := formatRange("scte35-OUT-0-7-1000", 1, "PLANNED-DURATION=120.000,SCTE35-OUT=0x01")
	for name, in := range map[string]string{
		"standby that saw the start": formatRange("scte35-OUT-0-7-5000", 1.25, "SCTE35-IN=0x02,DURATION=8.750"),
		"new connection":             formatRange("scte35-IN-0-8-3000", 10, "SCTE35-IN=0x02"),
	} {
		t.Run(name, func(t *testing.T) {
			f := &rangeFixture{t: t}
			f.appendSegments(8, out)
			f.takeOver()
			f.appendRecords(2, segment.KindMedia, announcement{in, "scte35-OUT-0-"})
			f.expectRanges(out + ",SCTE35-IN=0x02,DURATION=9.000")
			f.appendSegments(1)
			f.expectRanges()
		})
	}
}

func TestEncodersReturnTagWithItsOwnIDEndsTheBreak(t *testing.T) {
	out, in := formatRange("out", 0, "PLANNED-DURATION=120,SCTE35-OUT=0x01"), formatRange("in", 5, "SCTE35-IN=0x02")
	f := &rangeFixture{t: t}
	f.appendSegments(1, out)
	f.appendSegments(3)
	f.appendSegments(1, in)
	f.expectRanges(out, in)
	f.appendSegments(2)
	f.expectRanges()
}

func TestTakeoverRepeatsNoInterstitial(t *testing.T) {
	f := &rangeFixture{t: t}
	f.appendSegments(1, formatRange("a", 0, "DURATION=0.5"))
	f.appendSegments(1, formatRange("a", 60, "DURATION=9"), formatRange("b", 90, "DURATION=9"))
	f.takeOver()
	f.appendSegments(1, formatRange("a", 60.2, "DURATION=9"), formatRange("b", 90.2, "DURATION=9"))
	f.expectRanges(formatRange("a-1893456060000", 60, "DURATION=9"), formatRange("b", 90, "DURATION=9"))
}

func TestRangeEndsAtTheNextOneOfItsClass(t *testing.T) {
	first, second := formatRange("a", 0, `CLASS="c",END-ON-NEXT=YES`), formatRange("b", 100, `CLASS="c",END-ON-NEXT=YES`)
	f := &rangeFixture{t: t}
	f.appendSegments(1, second, first, formatRange("c", 50, `CLASS="other"`))
	f.appendSegments(99)
	f.expectRanges(first, second)
	f.appendSegments(1)
	f.expectRanges(second)
}
