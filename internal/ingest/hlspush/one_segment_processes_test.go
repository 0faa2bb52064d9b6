package hlspush

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestTwoProcessesWithOneSegmentEachGetADiscontinuity(t *testing.T) {
	f := newFixture(t)
	f.startEncoder("x", 0, "a").run(1)
	f.startEncoder("y", 1, "a").run(1)
	f.advance(3 * time.Second)
	switch actual := f.describe("a"); actual {
	case "xa0 ya1":
		testutil.ExpectFailure(t, "K8", fmt.Errorf("expected a discontinuity between two processes, got %s", actual))
	case "xa0 | ya1":
		testutil.ExpectFailure(t, "K8", nil)
	default:
		t.Errorf("expected both segments, got %s", actual)
	}
}
