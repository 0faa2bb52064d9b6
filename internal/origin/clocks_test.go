package origin

import (
	"maps"
	"testing"
	"time"
)

func TestClockOffsetIgnoresDelayedReports(t *testing.T) {
	clocks, now := publisherClocks{}, time.Unix(1e9, 0)
	clocks.addSample("departed", now, now.Add(-2*clockTimeout))
	clocks.addSample("released version", time.Time{}, now)
	for _, delay := range []time.Duration{time.Second, 0, 2 * time.Second} {
		clocks.addSample("behind", now.Add(-5*time.Minute-delay), now)
	}
	if actual, expected := clocks.listOffsets(), (map[string]time.Duration{"behind": -5 * time.Minute}); !maps.Equal(actual, expected) {
		t.Errorf("expected %v, got %v", expected, actual)
	}
}
