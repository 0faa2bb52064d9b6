package hlspush

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestRenditionNames(t *testing.T) {
	for expected, paths := range map[string][]string{
		"720p":                  {"720p.m3u8"},
		"1080p 720p":            {"720p/index.m3u8", "hls/1080p/playlist.m3u8"},
		"index":                 {"index.m3u8"},
		"out_0 out_1":           {"v/out_0.m3u8", "v/out_1.M3U8"},
		"v0-cam v1-cam":         {"v1/cam.m3u8", "v0/cam.m3u8"},
		"a a-2":                 {"a.m3u8", "a/index.m3u8"},
		"_.hidden caf__100_ hd": {"café 100%.m3u8", ".hidden.m3u8", "hd"},
	} {
		f := newFixture(t)
		for index, path := range paths {
			f.put(fmt.Sprintf("media/%d.ts", index), "body")
			f.put(path, fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n/ingest/final/media/%d.ts?signature=1\n", index))
		}
		f.advance(discoveryDelay)
		if actual := strings.Join(slices.Sorted(slices.Values(f.adapter.ListRenditionNames())), " "); actual != expected || len(f.published) != len(paths) {
			t.Errorf("%q: expected the renditions %s, got %s and %d published", paths, expected, actual, len(f.published))
		}
	}
}

func TestEncoderRestartsInANewDirectory(t *testing.T) {
	for _, hasMultivariant := range []bool{false, true} {
		f := newFixture(t)
		for _, directory := range []string{"x", "y"} {
			e := f.startEncoder(directory, 0, "a")
			for number := range 3 {
				f.advance(time.Second)
				f.put(directory+"/"+e.getSegmentPath("a", number), e.formatBody("a", number))
				f.put(directory+"/a.m3u8", e.formatPlaylist("a", number))
				if hasMultivariant {
					f.put(directory+"/master.m3u8", e.formatMultivariant())
				}
			}
		}
		f.expect("xa0 xa1 xa2 | ya0 ya1 ya2", "a")
	}
}

func TestMultivariantIsSynthesised(t *testing.T) {
	f := newFixture(t)
	for name, body := range map[string]string{"high.ts": strings.Repeat("x", 1000), "low.ts": strings.Repeat("x", 100), "en.vtt": "WEBVTT"} {
		f.put(name, body)
		f.put(strings.Split(name, ".")[0]+".m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n"+name+"\n")
	}
	f.advance(discoveryDelay)
	expected := []segment.MultivariantEntry{
		{Tag: playlist.TagMedia, Attributes: `TYPE=SUBTITLES,GROUP-ID="subtitles",NAME="en"`, Rendition: "en"},
		{Tag: playlist.TagStreamInf, Attributes: `BANDWIDTH=8800,SUBTITLES="subtitles"`, Rendition: "high"},
		{Tag: playlist.TagStreamInf, Attributes: `BANDWIDTH=880,SUBTITLES="subtitles"`, Rendition: "low"},
	}
	if actual := f.published["en"][0].Multivariant.Entries; !slices.Equal(actual, expected) {
		t.Fatalf("expected %v, got %v", expected, actual)
	}
}

func TestRenumberedSegmentsKeepTheirIV(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 26, "a")
	const drmKey = `METHOD=SAMPLE-AES,URI="skd://asset",KEYFORMAT="com.apple.streamingkeydelivery"`
	e.header = "#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.example/1?a=b\"\n#EXT-X-KEY:" + drmKey + "\n"
	e.run(1)
	expected := []segment.Key{{Attributes: `METHOD=AES-128,URI="https://keys.example/1?a=b",IV=0x0000000000000000000000000000001A`}, {Attributes: drmKey}}
	if actual := f.published["a"][0].Keys; !slices.Equal(actual, expected) {
		t.Fatalf("expected %v, got %v", expected, actual)
	}
}

func TestDateRangeIsPublishedOnceAndCarriedWhileItApplies(t *testing.T) {
	const dateRange = `#EXT-X-DATERANGE:ID="ad",START-DATE="2030-05-18T15:00:02Z",PLANNED-DURATION=10`
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	e.startTime = f.now
	e.run(2)
	e.header = dateRange + "\n" // It precedes a segment that is already published.
	e.run(2)
	e.header = ""
	f.restartPublisher()
	e.run(12)
	for index, sealed := range f.published["a"] {
		if isOwn, isOpen := slices.Contains(sealed.Tags, dateRange), slices.Contains(sealed.OpenDateRanges, dateRange); isOwn != (index == 2) || isOpen != (2 < index && index < 12) {
			t.Errorf("segment %d: tags %q, open date ranges %q", index, sealed.Tags, sealed.OpenDateRanges)
		}
	}
}

func TestReusedDateRangeIDIsRenamed(t *testing.T) {
	f := newFixture(t)
	for index, label := range []string{"x", "y"} {
		e := f.startEncoder(label, 0, "a")
		e.tags = map[int]string{1: fmt.Sprintf("#EXT-X-DATERANGE:ID=\"1\",START-DATE=\"2030-05-18T15:00:0%dZ\"\n", index)}
		e.run(2)
	}
	if expected, actual := `#EXT-X-DATERANGE:ID="1-1905346801000",START-DATE="2030-05-18T15:00:01Z"`, f.published["a"][3].Tags; !slices.Equal(actual, []string{expected}) {
		t.Fatalf("expected %s, got %q", expected, actual)
	}
}

func TestAdMarkerOfALostSegmentIsPublished(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	e.tags = map[int]string{1: "#EXT-X-CUE-IN\n#EXT-X-VENDOR:1\n"}
	e.run(1)
	e.runRound(e.putPlaylist)
	e.run(3)
	f.expect("a0 | a2 a3 a4", "a")
	if actual := f.published["a"][1].Tags; !slices.Equal(actual, []string{"#EXT-X-CUE-IN"}) {
		t.Fatalf("expected only the ad marker, got %q", actual)
	}
}

func TestUnknownHeaderTagStaysInTheHeader(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	e.header = "#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-VENDOR:header\n"
	e.run(15)
	if last := f.published["a"][14]; !slices.Equal(last.PlaylistTags, []string{"#EXT-X-INDEPENDENT-SEGMENTS", "#EXT-X-VENDOR:header"}) || len(last.Tags) > 0 {
		t.Fatalf("got the playlist tags %q and the segment tags %q", last.PlaylistTags, last.Tags)
	}
}

func TestOneLongSegmentDoesNotChangeTheTargetDuration(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	for range 9 {
		e.runRound(func(rendition string, number int) {
			e.putBody(rendition, number)
			f.put("a.m3u8", strings.Replace(e.formatPlaylist(rendition, number), "1.000000,\na_2.ts", "13,\na_2.ts", 1))
		})
	}
	for index, sealed := range f.published["a"] {
		if sealed.TargetDuration != 1 || (sealed.Duration == 13*time.Second) != (index == 2) {
			t.Errorf("segment %d has the duration %s and the target duration %d", index, sealed.Duration, sealed.TargetDuration)
		}
	}
	f.expect("a0 a1 a2 a3 a4 a5 a6 a7 a8", "a")
}

func TestUnsupportedPlaylistsAreRefusedByName(t *testing.T) {
	const media, variant = "#EXTM3U\n#EXT-X-TARGETDURATION:1\n%s\n#EXTINF:1,\n0.ts\n", "#EXTM3U\n%s\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n"
	for _, test := range []struct{ template, tag string }{
		{media, "#EXT-X-BYTERANGE:10@0"},
		{media, `#EXT-X-MAP:URI="a.mp4",BYTERANGE="10@0"`},
		{media, "#EXT-X-SKIP:SKIPPED-SEGMENTS=3"},
		{media, `#EXT-X-DEFINE:NAME="a",VALUE="b"`},
		{variant, `#EXT-X-DEFINE:NAME="a",VALUE="b"`},
		{variant, `#EXT-X-CONTENT-STEERING:SERVER-URI="https://steering.example/"`},
		{variant, `#EXT-X-SESSION-DATA:DATA-ID="a",URI="a.json"`},
	} {
		name, _ := playlist.SplitTag(test.tag)
		if _, err := ParsePlaylist("final", "a.m3u8", fmt.Appendf(nil, test.template, test.tag)); !errors.Is(err, ErrUnsupported) || !strings.Contains(err.Error(), name) {
			t.Errorf("expected ErrUnsupported with %s, got %v", name, err)
		}
	}
}

func TestURIsCannotLeaveTheStream(t *testing.T) {
	for _, uri := range []string{"../../other/0.ts", "%2e%2e/%2e%2e/x.ts", "/ingest/other/0.ts", "https://user:secret@cdn.example/ingest/other/0.ts?token=secret", `a\b.ts`} {
		_, err := ParsePlaylist("final", "v/a.m3u8", []byte("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n"+uri+"\n"))
		if err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: expected an error without credentials, got %v", uri, err)
		}
	}
}
