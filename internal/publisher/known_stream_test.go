package publisher

import (
	"testing"
	"testing/synctest"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestPulledStreamIsKnownFromTheDataDirectoryOrTheOrigins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := Options{DataDirectory: t.TempDir()}
		previous := newFixture(t, options, nil)
		previous.pushSegment(0)
		previous.stop()
		restarted, replacement, unused := newFixture(t, options, nil), newFixture(t, Options{}, nil), newFixture(t, Options{}, nil)
		replacement.origins.published = previous.origins.published
		for name, f := range map[string]*fixture{"restarted": restarted, "replacement": replacement, "unused": unused} {
			input, err := f.OpenInput("final")
			testutil.Must(t, err)
			if expected, actual := f != unused, f.isKnownStream(input.stream); actual != expected {
				t.Errorf("%s publisher: expected the stream to be known: %t, got %t", name, expected, actual)
			}
			input.Close()
		}
	})
}
