package hls

import (
	"slices"
	"testing"
)

const deltaPlaylist = "#EXTM3U\r\n#EXT-X-MEDIA-SEQUENCE:10\n#EXT-X-DISCONTINUITY-SEQUENCE:2\n#EXT-X-SKIP:SKIPPED-SEGMENTS=5\n" +
	"#EXT-X-MAP:URI=\"a.mp4\"\n#EXTINF:1.0,\n15.m4s\n\n#EXT-X-DISCONTINUITY\n#EXT-X-GAP\n#EXTINF:0.5,\n16.m4s\n"

func TestParseMediaNumbersEntries(t *testing.T) {
	media, err := ParseMedia(deltaPlaylist)
	if err != nil {
		t.Fatal(err)
	}
	expected := []Entry{
		{MSN: 15, URI: "15.m4s", Duration: 1, InitializationURI: "a.mp4", DiscontinuitySequence: 2},
		{MSN: 16, URI: "16.m4s", Duration: 0.5, InitializationURI: "a.mp4", DiscontinuitySequence: 3, Gap: true},
	}
	if !slices.Equal(media.Entries, expected) || media.FirstMSN != 10 || !media.Delta {
		t.Errorf("expected a delta update from MSN 10 with %+v, got %+v", expected, media)
	}
}

func TestParseMediaRejectsMalformedPlaylists(t *testing.T) {
	for _, text := range []string{"", "#EXTM3U\n", "#EXTM3U\n1.ts\n", "#EXTM3U\n#EXTINF:1,\n1.ts\n#EXTINF:1,\n", "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:x\n"} {
		if _, err := ParseMedia(text); err == nil {
			t.Errorf("expected an error for %q", text)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(deltaPlaylist)
	f.Add("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\na.m3u8\n")
	f.Fuzz(func(t *testing.T, text string) {
		if uris, err := ParseVariantURIs(text); err == nil && len(uris) == 0 {
			t.Error("ParseVariantURIs returned neither a URI nor an error")
		}
		if media, err := ParseMedia(text); err == nil && media.LastMSN()-media.Entries[0].MSN != uint64(len(media.Entries)-1) {
			t.Errorf("entries are not consecutive: %+v", media.Entries)
		}
	})
}
