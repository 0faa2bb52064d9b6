package session

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

func TestJoinThatFetchesNothingIsNotRetained(t *testing.T) {
	d := newDriver(admission.Limits{})
	unused, played := d.join(1e5), d.join(1e5)
	d.fetchSegment(played, d.describeMedia(1e5), 1e5)
	d.advance(2 * minIdleTimeout)
	if d.table.Find(unused.token) != nil || d.table.Find(played.token) == nil {
		t.Error("expected only the session that has fetched media to keep its state")
	}
	if d.advance(inactiveRetention + time.Second); d.table.Find(played.token) != nil {
		t.Errorf("expected no state after %v", inactiveRetention)
	}
}
