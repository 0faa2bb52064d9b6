package hlspush

import "testing"

func TestSegmentsThatWaitForAReplacedSectionAreNotReported(t *testing.T) {
	e := newFixture(t).startProtectedEncoder("x", 0)
	e.run(5)
	e.runRound(func(rendition string, number int) {
		if e.label == "x" {
			e.label = "y"
			e.put("init.mp4", "yinit")
		}
		e.putBoth(rendition, number)
	})
	e.run(5)
	e.expect(formatBodies("x", 0, 5)+" "+formatBodies("y", 5, 11), "a", "b")
	if actual := string(e.findPublished("a", "ya5").Init.Data); actual != "yinit" || len(e.problems) > 0 {
		t.Errorf("expected the section yinit and no problem, got %s and %q", actual, e.problems)
	}
}
