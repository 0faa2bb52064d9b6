package hlspush

import (
	"strings"
	"testing"
	"time"
)

// The section is either the running encoder's new one, or that of a second encoder which has not listed a segment.
func TestSectionThatIsReplacedWithoutADiscontinuityIsRefusedUntilItIsResent(t *testing.T) {
	e := newFixture(t).startSectionEncoder("x", 0, "a", "b")
	e.run(5)
	e.advance(time.Second)
	e.label = "y"
	e.put("init.mp4", "yinit")
	e.putRound()
	e.run(5)
	e.expect(formatBodies("x", 0, 5), "a", "b")
	e.expectProblem("segment a_5.ts cannot be published: its initialization section init.mp4 was replaced without a discontinuity")
	e.put("init.mp4", "yinit")
	e.run(2)
	if e.expectMatchingResources(); !strings.HasSuffix(e.describe("a"), "ya11 ya12") {
		t.Errorf("expected the segments after the second upload of the section, got %s", e.describe("a"))
	}
}
