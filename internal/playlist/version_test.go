package playlist

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func listVersions(text []byte) string {
	return strings.Join(regexp.MustCompile(`#EXT-X-VERSION:.*`).FindAllString(string(text), -1), " ")
}

func TestMultivariantVersionCoversEachAttribute(t *testing.T) {
	const captions = `TYPE=CLOSED-CAPTIONS,GROUP-ID="c",NAME="c",INSTREAM-ID=`
	for _, test := range []struct{ declared, media, variant, expected string }{
		{"", captions + `"CC1"`, "", ""},
		{"", captions + `"SERVICE1"`, "", "#EXT-X-VERSION:7"},
		{"#EXT-X-VERSION:3", captions + `"SERVICE63"`, "", "#EXT-X-VERSION:7"},
		{"#EXT-X-VERSION:9", captions + `"SERVICE1"`, "", "#EXT-X-VERSION:9"},
		{"", captions + `"SERVICE1"`, `,REQ-VIDEO-LAYOUT="CH-STEREO"`, "#EXT-X-VERSION:12"},
		{"", `TYPE=AUDIO,GROUP-ID="a",NAME="a",INSTREAM-ID="1"`, "", "#EXT-X-VERSION:13"},
	} {
		source := &segment.Multivariant{Tags: strings.Fields(test.declared), Entries: []segment.MultivariantEntry{
			{Tag: TagMedia, Attributes: test.media}, {Tag: TagStreamInf, Attributes: "BANDWIDTH=1" + test.variant, Rendition: "a"},
		}}
		text := RenderMultivariant(source, MultivariantOptions{Pathways: []Pathway{{}}, IsAvailable: func(string) bool { return true }})
		if listVersions(text) != test.expected {
			t.Errorf("expected %q in:\n%s", test.expected, text)
		}
	}
}

func TestMediaVersionCoversEachTag(t *testing.T) {
	for _, test := range []struct {
		expected string
		record   segment.Record
	}{
		{"3", segment.Record{Keys: []segment.Key{{Attributes: `METHOD=AES-128,URI="a",IV=0x1`}}, Tags: []string{`#EXT-X-VENDOR:A="REQ-"`}}},
		{"4", segment.Record{PlaylistTags: []string{"#EXT-X-I-FRAMES-ONLY"}}},
		{"5", segment.Record{Keys: []segment.Key{{Attributes: `METHOD=SAMPLE-AES,URI="a"`}}}},
		{"5", segment.Record{Keys: []segment.Key{{Attributes: `METHOD=AES-128,URI="a",KEYFORMATVERSIONS="1"`}}}},
		{"6", segment.Record{Init: &segment.Resource{Extension: "mp4", Data: []byte{1}}}},
		{"6", segment.Record{Duration: 1200 * time.Millisecond}},
		{"12", segment.Record{Tags: []string{`#EXT-X-VENDOR:A=1,REQ-B=2`}}},
	} {
		if text := RenderMedia(sealRecords(test.record), MediaOptions{}); listVersions(text) != versionTagPrefix+test.expected {
			t.Errorf("expected version %s in:\n%s", test.expected, text)
		}
	}
}
