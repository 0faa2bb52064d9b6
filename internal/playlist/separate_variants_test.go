package playlist

import (
	"regexp"
	"slices"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestIdenticalVariantsGetDistinctBandwidthsOnlyOnRequest(t *testing.T) {
	var source segment.Multivariant
	for _, variant := range [][2]string{
		{"a", `BANDWIDTH=900,AUDIO="low"`}, {"b", `BANDWIDTH=900,AUDIO="low"`}, {"c", `BANDWIDTH=900,AUDIO="low"`},
		{"a", `BANDWIDTH=900,AUDIO="high"`}, {"b", `BANDWIDTH=900,AUDIO="high"`}, {"d", `BANDWIDTH=900,AUDIO="low",RESOLUTION=16x9`},
	} {
		source.Entries = append(source.Entries, segment.MultivariantEntry{Tag: TagStreamInf, Rendition: variant[0], Attributes: variant[1]})
	}
	for separatesVariants, expected := range map[bool][]string{
		false: {"900", "900", "900", "900", "900", "900"},
		true:  {"900", "899", "898", "900", "899", "900"},
	} {
		body := RenderMultivariant(&source, MultivariantOptions{
			Pathways: []Pathway{{ID: "home"}, {ID: "backup"}}, IsAvailable: func(string) bool { return true }, SeparatesVariants: separatesVariants,
		})
		if actual := regexp.MustCompile(`\d{3}`).FindAllString(string(body), -1); !slices.Equal(actual, slices.Repeat(expected, 2)) {
			t.Errorf("SeparatesVariants %t: expected BANDWIDTH %v in each pathway, got %v", separatesVariants, expected, actual)
		}
	}
}
