package playlist

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestSteeredSubtitlesNameTheirPathway(t *testing.T) {
	source := &segment.Multivariant{Entries: []segment.MultivariantEntry{
		{Tag: TagMedia, Attributes: `TYPE=SUBTITLES,GROUP-ID="s",NAME="English"`, Rendition: "en"},
		{Tag: TagStreamInf, Attributes: `BANDWIDTH=2,SUBTITLES="s"`, Rendition: "720p"},
	}}
	text := string(RenderMultivariant(source, MultivariantOptions{
		Pathways: []Pathway{{ID: "home", Prefix: "home/"}, {ID: "backup", Prefix: "backup/"}}, SteeringURI: "steering.json", IsAvailable: func(string) bool { return true },
	}))
	for _, id := range []string{"home", "backup"} {
		if expected := `URI="` + id + `/en/index.m3u8",STABLE-RENDITION-ID="en",PATHWAY-ID="` + id + `"`; !strings.Contains(text, expected) {
			t.Errorf("expected %s in\n%s", expected, text)
		}
	}
}
