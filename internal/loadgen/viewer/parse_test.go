package viewer

import (
	"net/url"
	"reflect"
	"testing"
	"time"
)

const deltaPlaylist = `#EXTM3U
#EXT-X-TARGETDURATION:2
#EXT-X-SERVER-CONTROL:CAN-SKIP-UNTIL=12,CAN-BLOCK-RELOAD=YES
#EXT-X-MEDIA-SEQUENCE:100
#EXT-X-SKIP:SKIPPED-SEGMENTS=5
#EXT-X-MAP:URI="a,b.mp4"
#EXTINF:2,title
105.m4s
#EXT-X-DISCONTINUITY
#EXT-X-KEY:METHOD=AES-128,URI="1.key",IV=0x01
#EXTINF:1.5,
#EXT-X-GAP
106.m4s
#EXT-X-ENDLIST
`

func TestDeltaUpdateParses(t *testing.T) {
	expected := &playlist{
		targetDuration: 2 * time.Second, canBlock: true, canSkip: true, ended: true, mediaSequence: 100, skippedCount: 5,
		entries: []entry{
			{uri: "105.m4s", duration: 2 * time.Second, mapURI: "a,b.mp4"},
			{uri: "106.m4s", duration: 1500 * time.Millisecond, mapURI: "a,b.mp4", keyURI: "1.key", discontinuity: true, gap: true},
		},
	}
	if actual, err := parsePlaylist(deltaPlaylist); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, got %+v, error %v", expected, actual, err)
	}
}

func FuzzParsePlaylist(f *testing.F) {
	f.Add(deltaPlaylist)
	f.Add("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",URI=\"a.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nv.m3u8\n")
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := parsePlaylist(text)
		if err != nil {
			return
		}
		if parsed.getFirstMSN() < 0 || (parsed.findEntry(parsed.getEndMSN()-1) == nil) != (len(parsed.entries) == 0) {
			t.Fatalf("inconsistent numbering in %+v", parsed)
		}
		if levels, err := new(Load).buildLevels(location{}, location{target: "/"}, parsed); err == nil && len(levels) == 0 {
			t.Fatalf("no level in %+v", parsed)
		}
	})
}

func FuzzResolveURIMatchesNetURL(f *testing.F) {
	for _, reference := range []string{"1-ab.ts", "..", "../a/b.ts?x=1", "https://other/a.ts", "/a b.ts"} {
		f.Add(reference)
	}
	const baseText = "http://edge:80/live/s/index.m3u8?token=a/b"
	base, _ := parseLocation(baseText)
	baseURL, _ := url.Parse(baseText)
	f.Fuzz(func(t *testing.T, reference string) {
		resolved, err := baseURL.Parse(reference)
		if err != nil {
			return
		}
		expected, _ := convertURL(resolved)
		if actual, _ := base.resolveURI(reference); actual != expected {
			t.Fatalf("expected %v, got %v", expected, actual)
		}
	})
}
