package hlspush

import (
	"fmt"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRestartThatContinuesThePlaylistGetsADiscontinuity(t *testing.T) {
	e := newFixture(t).startEncoder("x", 0, "a")
	e.run(1)
	e.startEncoder("y", 1, "a").run(2)
	var violation error
	if !e.findPublished("a", "ya1").Discontinuity {
		violation = fmt.Errorf("expected a discontinuity before ya1, got %s", e.describe("a"))
	}
	testutil.ExpectFailure(t, "K8", violation)
}
