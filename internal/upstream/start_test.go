package upstream

import (
	"testing"

	"github.com/segrelay/segrelay/internal/cache"
)

// A node opens its viewer port before the first pass.
func TestStreamsAreCatchingUpBeforeTheFirstPass(t *testing.T) {
	f := newFixture(t)
	if state := f.upstream.StreamState("final"); state != cache.StateCatchingUp {
		t.Errorf("expected the state %v, got %v", cache.StateCatchingUp, state)
	}
}
