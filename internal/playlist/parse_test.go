package playlist

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const mediaSample = `#EXTM3U
#EXT-X-VERSION:7
#EXT-X-VENDOR-HEADER:1
#EXT-X-TARGETDURATION:1
#EXT-X-MEDIA-SEQUENCE:40
#EXT-X-DISCONTINUITY-SEQUENCE:3
#EXT-X-MAP:URI="a.mp4"
#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://1",KEYFORMAT="fairplay"
#EXT-X-KEY:METHOD=SAMPLE-AES,URI="data:text/plain;base64,AA==",KEYID=0x01,KEYFORMAT="widevine"
#EXTINF:1.002667,first, half
#EXT-X-PROGRAM-DATE-TIME:2030-05-18T17:00:00.250+0200
40.m4s
# a comment
#EXT-X-DISCONTINUITY
#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://2",KEYFORMAT="fairplay"
#EXT-X-MAP:URI="b.mp4"
#EXT-X-CUE-OUT-CONT:1.0/30
#EXTINF:1
41.m4s
#EXT-X-KEY:METHOD=NONE
#EXT-X-GAP
#EXTINF:0.5,
42.m4s
#EXT-X-CUE-IN
#EXT-X-ENDLIST
`

const multivariantSample = `#EXTM3U
#EXT-X-INDEPENDENT-SEGMENTS
#EXT-X-SESSION-DATA:DATA-ID="title",VALUE="Final, 2030"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="Français",URI="fr.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=800000,CODECS="avc1.42c00b,mp4a.40.2",VIDEO-RANGE=PQ,AUDIO="a"
low/index.m3u8
#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1000,URI="frames.m3u8"
#EXT-X-VENDOR:a=b
`

func TestParseMediaAppliesEachTagToItsEntries(t *testing.T) {
	media, err := ParseMedia([]byte(mediaSample))
	if err != nil {
		t.Fatal(err)
	}
	first, second, third := media.Entries[0], media.Entries[1], media.Entries[2]
	for name, values := range map[string][2]any{
		"playlist tags":     {[]string{"#EXT-X-VERSION:7", "#EXT-X-VENDOR-HEADER:1"}, media.PlaylistTags},
		"trailing tags":     {[]string{"#EXT-X-CUE-IN"}, media.TrailingTags},
		"end":               {true, media.EndList},
		"MSN":               {uint64(42), third.MSN},
		"duration":          {1002667 * time.Microsecond, first.Duration},
		"title":             {"first, half", first.Title},
		"time":              {time.Date(2030, 5, 18, 15, 0, 0, 250e6, time.UTC), first.ProgramDateTime},
		"discontinuities":   {[]uint64{3, 4, 4}, []uint64{first.DiscontinuitySequence, second.DiscontinuitySequence, third.DiscontinuitySequence}},
		"maps":              {"a.mp4 b.mp4 b.mp4", first.Map.Get("URI") + " " + second.Map.Get("URI") + " " + third.Map.Get("URI")},
		"rotated key":       {"skd://1 skd://2", first.Keys[0].Get("URI") + " " + second.Keys[0].Get("URI")},
		"other key format":  {"0x01", second.Keys[1].Get("KEYID")},
		"keys after NONE":   {0, len(third.Keys)},
		"uninterpreted tag": {[]string{"#EXT-X-CUE-OUT-CONT:1.0/30"}, second.Tags},
		"gap":               {true, third.Gap},
	} {
		if !reflect.DeepEqual(values[0], values[1]) {
			t.Errorf("%s: expected %v, got %v", name, values[0], values[1])
		}
	}
}

func TestMultivariantRoundTrips(t *testing.T) {
	multivariant, err := ParseMultivariant([]byte(multivariantSample))
	if err != nil {
		t.Fatal(err)
	}
	if actual := multivariant.String(); actual != multivariantSample {
		t.Errorf("expected\n%s\ngot\n%s", multivariantSample, actual)
	}
	var uris []string
	for _, item := range multivariant.Items {
		uris = append(uris, item.PlaylistURI())
	}
	if expected := []string{"", "", "fr.m3u8", "low/index.m3u8", "frames.m3u8", ""}; !slices.Equal(uris, expected) {
		t.Errorf("expected %q, got %q", expected, uris)
	}
}

func TestTextVariantsParseLikeTheCleanFile(t *testing.T) {
	for _, sample := range []string{mediaSample, multivariantSample} {
		expectedMedia, expectedMultivariant, _ := Parse([]byte(sample))
		for name, variant := range map[string]string{
			"CRLF":            strings.ReplaceAll(sample, "\n", "\r\n"),
			"CR":              strings.ReplaceAll(sample, "\n", "\r"),
			"BOM":             byteOrderMark + sample,
			"blank lines":     "\n" + strings.ReplaceAll(sample, "\n", "\n \n"),
			"trailing spaces": strings.ReplaceAll(sample, "\n", " \t\n"),
			"no final break":  strings.TrimSpace(sample),
		} {
			media, multivariant, err := Parse([]byte(variant))
			if err != nil || !reflect.DeepEqual(media, expectedMedia) || !reflect.DeepEqual(multivariant, expectedMultivariant) || !HasHeader([]byte(variant)) {
				t.Errorf("%s: the result differs (error: %v)", name, err)
			}
		}
	}
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	const header = "#EXTM3U\n#EXT-X-TARGETDURATION:1\n"
	for text, expected := range map[string]string{
		"<html>":                                   "does not start with #EXTM3U",
		"#EXTM3U\n#EXTINF:1,\na.ts":                "no EXT-X-TARGETDURATION",
		header + "#EXTINF:1,":                      "truncated",
		header + "a.ts":                            `line 3: URI "a.ts" has no preceding EXTINF`,
		header + "#EXTINF:NaN,\na.ts":              "line 3: EXTINF: expected seconds",
		header + "#EXTINF:-1,\na.ts":               "line 3: EXTINF: expected seconds",
		header + "#EXT-X-MEDIA-SEQUENCE:-1":        "line 3: EXT-X-MEDIA-SEQUENCE: expected an integer",
		header + "#EXT-X-MAP:URI=\"a":              "line 3: EXT-X-MAP: attribute URI has no closing quotation mark",
		header + "#EXT-X-KEY:METHOD=AES-128":       "attribute URI is missing",
		header + "#EXT-X-PROGRAM-DATE-TIME:today":  "expected an ISO 8601 time",
		header + "#EXTINF:1,\xff\na.ts":            "line 3: the text is not UTF-8",
		header + "#EXTINF:1,\x00\na.ts":            "line 3: control character",
		"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1":   "truncated",
		"#EXTM3U\n#EXT-X-STREAM-INF:A=1\na.m3u8":   "expected an integer BANDWIDTH",
		"#EXTM3U\n#EXT-X-STREAM-INF:A=1,A=2\nx":    "attribute A appears twice",
		header + "#EXT-X-STREAM-INF:BANDWIDTH=1\n": "line 2: media playlist tag",
	} {
		if _, _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: expected an error with %q, got %v", text, expected, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(mediaSample))
	f.Add([]byte(multivariantSample))
	f.Fuzz(func(t *testing.T, data []byte) {
		media, multivariant, err := Parse(data)
		if err != nil {
			return
		}
		if (media == nil) == (multivariant == nil) {
			t.Fatal("expected exactly one kind of playlist")
		}
		if multivariant != nil {
			if again, err := ParseMultivariant([]byte(multivariant.String())); err != nil || !reflect.DeepEqual(again, multivariant) {
				t.Fatalf("the rendered playlist parses differently (error: %v):\n%s", err, multivariant)
			}
		}
	})
}

func FuzzParseAttributes(f *testing.F) {
	f.Add(`BANDWIDTH=1, CODECS="a,b",NAME="",IV=0x1A,`)
	f.Fuzz(func(t *testing.T, list string) {
		attributes, err := ParseAttributes(list)
		if err != nil {
			return
		}
		if again, err := ParseAttributes(attributes.String()); err != nil || !slices.Equal(again, attributes) {
			t.Fatalf("%q parses as %v, but its rendering as %v (error: %v)", list, attributes, again, err)
		}
	})
}
