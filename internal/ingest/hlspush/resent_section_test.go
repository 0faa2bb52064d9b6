package hlspush

import "testing"

func TestResentSectionDelaysNoSegmentAfterARestart(t *testing.T) {
	f := newFixture(t)
	f.startSectionEncoder("x", 0, "a").run(6)
	second := f.startSectionEncoder("y", 0, "a")
	for range 6 {
		second.run(1)
		f.put("init.mp4", "yinit")
	}
	f.expect(formatBodies("x", 0, 6)+" | "+formatBodies("y", 0, 6), "a")
}
