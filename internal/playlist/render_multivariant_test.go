package playlist

import (
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestRenderMultivariantPathways(t *testing.T) {
	source := &segment.Multivariant{
		Tags: []string{"#EXT-X-VERSION:7", "#EXT-X-VENDOR:kept"},
		Entries: []segment.MultivariantEntry{
			{Tag: TagMedia, Attributes: `TYPE=AUDIO,GROUP-ID="a",NAME="English"`, Rendition: "en"},
			{Tag: TagMedia, Attributes: `TYPE=SUBTITLES,GROUP-ID="s",NAME="English"`, Rendition: "absent"},
			{Tag: TagMedia, Attributes: `TYPE=CLOSED-CAPTIONS,GROUP-ID="c",NAME="CC",INSTREAM-ID="CC1"`},
			{Tag: TagStreamInf, Attributes: `BANDWIDTH=2,AUDIO="a",SUBTITLES="s",CLOSED-CAPTIONS="c"`, Rendition: "720p"},
			{Tag: TagStreamInf, Attributes: `BANDWIDTH=1`, Rendition: "absent"},
			{Tag: TagIFrameStreamInf, Attributes: `BANDWIDTH=3`, Rendition: "iframes"},
		},
	}
	options := MultivariantOptions{
		Pathways:    []Pathway{{ID: "home", Prefix: "./t/"}, {ID: "backup", Prefix: "http://b/t/"}},
		SteeringURI: "./t/steering.json",
		IsAvailable: func(rendition string) bool { return rendition != "absent" },
	}
	const expected = `#EXTM3U
#EXT-X-VERSION:7
#EXT-X-VENDOR:kept
#EXT-X-CONTENT-STEERING:SERVER-URI="./t/steering.json",PATHWAY-ID="home"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="English",URI="./t/en/index.m3u8",STABLE-RENDITION-ID="en"
#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="c",NAME="CC",INSTREAM-ID="CC1"
#EXT-X-STREAM-INF:BANDWIDTH=2,AUDIO="a",CLOSED-CAPTIONS="c",STABLE-VARIANT-ID="720p",PATHWAY-ID="home"
./t/720p/index.m3u8
#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=3,URI="./t/iframes/index.m3u8",STABLE-VARIANT-ID="iframes",PATHWAY-ID="home"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a-backup",NAME="English",URI="http://b/t/en/index.m3u8",STABLE-RENDITION-ID="en"
#EXT-X-STREAM-INF:BANDWIDTH=2,AUDIO="a-backup",CLOSED-CAPTIONS="c",STABLE-VARIANT-ID="720p",PATHWAY-ID="backup"
http://b/t/720p/index.m3u8
#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=3,URI="http://b/t/iframes/index.m3u8",STABLE-VARIANT-ID="iframes",PATHWAY-ID="backup"
`
	if actual := string(RenderMultivariant(source, options)); actual != expected {
		t.Errorf("expected\n%s\ngot\n%s", expected, actual)
	}

	options.IsAvailable = func(rendition string) bool { return rendition == "en" }
	if actual := RenderMultivariant(source, options); actual != nil {
		t.Errorf("expected nil without a variant stream, got\n%s", actual)
	}
}
