package failover

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// interruptWatches fails every watch for duration.
func (h *harness) interruptWatches(duration time.Duration) {
	for _, parent := range h.parents {
		parent.isBroken = true
	}
	h.run(duration)
	for _, parent := range h.parents {
		parent.isBroken = false
	}
}

func TestRepeatedInterruptionsDoNotRestartTheDelay(t *testing.T) {
	h := startHarness(t)
	for index := range uint64(3) {
		h.interruptWatches(1300 * time.Millisecond)
		h.announce(12 + 2*index)
		h.run(700 * time.Millisecond)
	}
	var violation error
	if !h.decision.IsolatedStreams[testKey.Stream] && h.decision.LaggingStreams[testKey.Stream] != LagForAll {
		violation = errors.New("the stream is neither isolated nor lagging, although it lacks the segments of 6 s")
	}
	testutil.ExpectFailure(t, "N309", violation)
}
