package lease

import (
	"math/rand/v2"
	"testing"
	"time"
)

// listDriftingSteps returns 20 minutes of 1 s segments that each take pace seconds, and arrive with up to 100 ms of jitter.
func listDriftingSteps(pace float64, seed uint64) (steps []step) {
	random, previousJitter := rand.New(rand.NewPCG(seed, 0)), 0.0
	for range 1200 {
		jitter := float64(random.IntN(100)) / 1000
		steps, previousJitter = append(steps, step{interval: pace + jitter - previousJitter, duration: 1}), jitter
	}
	return steps
}

func TestSlightlySlowEncoderIsReplacedOnlyByAFasterOne(t *testing.T) {
	for name, test := range map[string]struct{ writerPace, standbyPace, earliest, latest float64 }{
		"the writer is 0.8% slow":   {1.008, 1, 150, 320},
		"the writer is 0.3% slow":   {1.003, 1, 400, 840},
		"the common source is slow": {1.005, 1.005, 0, 0},
		"both keep up":              {1, 1, 0, 0},
	} {
		actual := findTakeover(newSource(0, listDriftingSteps(test.writerPace, 1)), newSource(300*time.Millisecond, listDriftingSteps(test.standbyPace, 2)))
		if actual < test.earliest || actual > test.latest {
			t.Errorf("%s: expected a takeover after %v to %v s (0 for none), got %v", name, test.earliest, test.latest, actual)
		}
	}
}
