package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/cache"
)

func TestOriginThatIsCutOffAnswers503ForWhatOthersMayList(t *testing.T) {
	for name, path := range map[string]string{
		"playlist of a new rendition": "added/index.m3u8",
		"segment of a new rendition":  "added/130-0123456789abcdef.m4s",
		"new stream":                  "",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			target := f.join("") + path
			if path == "" {
				target = "/live/new/master.m3u8"
			}
			f.get(target, 404)
			f.useFaultySource(cache.LiveStatus{IsOriginCutOff: true})
			f.get(target, 503)
		})
	}
}
