package delivery

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

func TestViewerWithOneRequestInFlightIsDelayedButNotRefused(t *testing.T) {
	for _, seconds := range []int{1, 6, 12} {
		f, paths := newFixtureWithDurations(t, time.Duration(seconds)*time.Second, seconds)
		session, start := f.join(""), f.now
		f.handler.Tick(f.now, admission.Usage{})
		for index := range 150 {
			f.get(session+paths[index%len(paths)], 200)
		}
		if !f.now.After(start) {
			t.Errorf("%d s segments: expected the byte rate to delay some requests", seconds)
		}
	}
}
