package playlist

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/segment"
)

// sealRecords numbers records from MSN 100 and gives them the values of a plain 1 s segment where they have none.
func sealRecords(records ...segment.Record) []*segment.Segment {
	var segments []*segment.Segment
	for index, record := range records {
		record.Stream, record.Rendition, record.MSN, record.TargetDuration, record.Extension = "final", "720p", uint64(100+index), 1, "ts"
		if record.Kind == "" {
			record.Kind = segment.KindMedia
		}
		if record.Duration == 0 {
			record.Duration = time.Second
		}
		sealed, err := segment.Seal(record, nil)
		if err != nil {
			panic(err)
		}
		segments = append(segments, sealed)
	}
	return segments
}

func TestRenderMediaText(t *testing.T) {
	init, key := &segment.Resource{Extension: "mp4", Data: []byte("init")}, &segment.Resource{Extension: "key", Data: []byte("key")}
	segments := sealRecords(
		segment.Record{
			DiscontinuitySequence: 5, Discontinuity: true, Init: init, Duration: 1002667 * time.Microsecond, Title: "kick-off",
			ProgramDateTime: time.Date(2030, 5, 18, 15, 0, 0, 0, time.UTC), OpenDateRanges: []string{`#EXT-X-DATERANGE:ID="a"`},
			Keys: []segment.Key{{Attributes: "METHOD=AES-128,IV=0x01", Resource: key}},
		},
		segment.Record{DiscontinuitySequence: 5, Init: init, Kind: segment.KindGap, Tags: []string{"#EXT-X-CUE-IN"}, PlaylistTags: []string{"#EXT-X-INDEPENDENT-SEGMENTS"}},
	)
	expected := fmt.Sprintf(`#EXTM3U
#EXT-X-VERSION:6
#EXT-X-TARGETDURATION:1
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,CAN-SKIP-UNTIL=6
#EXT-X-INDEPENDENT-SEGMENTS
#EXT-X-MEDIA-SEQUENCE:100
#EXT-X-DISCONTINUITY-SEQUENCE:4
#EXT-X-DATERANGE:ID="a"
#EXT-X-DISCONTINUITY
#EXT-X-MAP:URI="%s"
#EXT-X-KEY:METHOD=AES-128,IV=0x01,URI="%s"
#EXT-X-PROGRAM-DATE-TIME:2030-05-18T15:00:00.000Z
#EXTINF:1.002667,kick-off
%s
#EXT-X-KEY:METHOD=NONE
#EXT-X-CUE-IN
#EXT-X-GAP
#EXTINF:1.000,
%s
#EXT-X-ENDLIST
`, init.FileName(), key.FileName(), segments[0].FileName(), segments[1].FileName())
	if actual := string(RenderMedia(segments, MediaOptions{Ended: true, Delta: true})); actual != expected {
		t.Fatalf("expected\n%s\ngot\n%s", expected, actual)
	}
}

func TestRenderMediaUsesTheLeastVersion(t *testing.T) {
	for _, test := range []struct {
		record   segment.Record
		expected int
	}{
		{segment.Record{}, 3},
		{segment.Record{Keys: []segment.Key{{Attributes: `METHOD=AES-128,URI="https://k/1",IV=0x01`}}}, 3},
		{segment.Record{Keys: []segment.Key{{Attributes: `METHOD=SAMPLE-AES,URI="skd://1"`}}}, 5},
		{segment.Record{Init: &segment.Resource{}}, 6},
		{segment.Record{Duration: 1001 * time.Millisecond}, 6},
	} {
		if text := string(RenderMedia(sealRecords(test.record), MediaOptions{})); !strings.Contains(text, fmt.Sprintf("#EXT-X-VERSION:%d\n", test.expected)) {
			t.Errorf("expected version %d:\n%s", test.expected, text)
		}
	}
}

func TestDeltaKeepsSixTargetDurationsAndEveryDateRange(t *testing.T) {
	records := make([]segment.Record, 30)
	records[3].Tags = []string{`#EXT-X-DATERANGE:ID="a"`, "#EXT-X-CUE-OUT"}
	segments := sealRecords(records...)
	text := string(RenderMedia(segments, MediaOptions{Delta: true}))
	if !strings.Contains(text, "#EXT-X-VERSION:9\n") || !strings.Contains(text, "#EXT-X-DATERANGE:ID=\"a\"\n#EXT-X-SKIP:SKIPPED-SEGMENTS=24\n") || strings.Contains(text, "CUE") {
		t.Errorf("unexpected delta:\n%s", text)
	}
	if text := string(RenderMedia(segments[:7], MediaOptions{Delta: true})); strings.Contains(text, "#EXT-X-SKIP") {
		t.Errorf("a window of 7 segments has a delta:\n%s", text)
	}
}

func formatKeys(keys []Attributes) []string {
	var formatted []string
	for _, key := range keys {
		formatted = append(formatted, key.String())
	}
	return slices.Sorted(slices.Values(formatted))
}

func formatRecordKeys(keys []segment.Key) []string {
	var formatted []string
	for _, key := range keys {
		formatted = append(formatted, key.Attributes)
	}
	return slices.Sorted(slices.Values(formatted))
}

// TestEveryWindowGivesEachSegmentItsOwnState reads full and delta playlists of a sliding window as a client does.
func TestEveryWindowGivesEachSegmentItsOwnState(t *testing.T) {
	aes := func(id string) segment.Key {
		return segment.Key{Attributes: `METHOD=AES-128,URI="https://k/` + id + `",IV=0x01`}
	}
	drm := func(format, id string) segment.Key {
		return segment.Key{Attributes: `METHOD=SAMPLE-AES,URI="skd://` + id + `",KEYFORMAT="` + format + `"`}
	}
	keySets := [][]segment.Key{nil, {aes("1")}, {aes("2")}, {drm("a", "1")}, {drm("a", "1"), drm("b", "1")}, {drm("a", "2"), drm("b", "1")}}
	rapid.Check(t, func(t *rapid.T) {
		records := make([]segment.Record, rapid.IntRange(1, 24).Draw(t, "count"))
		state := segment.Record{Init: &segment.Resource{}}
		for index := range records {
			state.Discontinuity = false
			switch rapid.IntRange(0, 5).Draw(t, "change") {
			case 1:
				state.Keys = rapid.SampledFrom(keySets).Draw(t, "keys")
			case 2:
				state.Init, state.InitKeys = &segment.Resource{Data: []byte{byte(index)}}, rapid.SampledFrom(keySets[:3]).Draw(t, "initKeys")
			case 3:
				state.Discontinuity = true
				state.DiscontinuitySequence++
			}
			records[index] = state
		}
		segments := sealRecords(records...)
		for end := 1; end <= len(segments); end++ {
			window := segments[max(0, end-12):end]
			for _, isDelta := range []bool{false, true} {
				text := RenderMedia(window, MediaOptions{Delta: isDelta})
				media, err := ParseMedia(text)
				if err != nil || int(media.SkippedCount)+len(media.Entries) != len(window) {
					t.Fatalf("expected %d segments (error: %v):\n%s", len(window), err, text)
				}
				for _, entry := range media.Entries {
					expected := segments[entry.MSN-100]
					mapKeys := slices.DeleteFunc(slices.Clone(entry.MapKeys), func(key Attributes) bool { return key.Get("METHOD") != "AES-128" })
					if entry.URI != expected.FileName() || entry.Map.Get("URI") != expected.Init.FileName() || entry.Discontinuity != expected.Discontinuity ||
						!slices.Equal(formatKeys(entry.Keys), formatRecordKeys(expected.Keys)) || !slices.Equal(formatKeys(mapKeys), formatRecordKeys(expected.InitKeys)) ||
						entry.DiscontinuitySequence != expected.DiscontinuitySequence {
						t.Fatalf("MSN %d differs from its record %+v:\n%s", entry.MSN, expected.Record, text)
					}
				}
			}
		}
	})
}
