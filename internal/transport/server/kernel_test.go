package server

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

func TestEachPackagedKernelSettingIsReportedWhenMissing(t *testing.T) {
	content, err := os.ReadFile("../../../deploy/debian/60-segrelay.conf")
	requireNoError(t, err)
	settings := regexp.MustCompile(`(?m)^([\w.]+) = (.*)`).FindAllStringSubmatch(string(content), -1)
	if len(settings) != len(kernelSettings) {
		t.Errorf("expected %d settings, got %v", len(kernelSettings), settings)
	}
	for _, setting := range settings {
		for value, expected := range map[string][]string{setting[2]: nil, "1": {setting[1]}, "": {setting[1] + " (not in this kernel)"}} {
			sysctl := fstest.MapFS{}
			for _, other := range settings {
				if path := strings.ReplaceAll(other[1], ".", "/"); other[1] != setting[1] {
					sysctl[path] = &fstest.MapFile{Data: []byte(other[2] + "\n")}
				} else if value != "" {
					sysctl[path] = &fstest.MapFile{Data: []byte(value + "\n")}
				}
			}
			if actual := ListMissingKernelSettings(sysctl); !slices.Equal(actual, expected) {
				t.Errorf("%s = %s: expected %v to be missing, got %v", setting[1], value, expected, actual)
			}
		}
	}
}
