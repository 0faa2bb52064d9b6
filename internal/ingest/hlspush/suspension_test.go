package hlspush

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestOperatorsEndSurvivesASuspensionThatUnloadsTheStream(t *testing.T) {
	for _, restartsEncoder := range []bool{false, true} {
		e := newFixture(t).startEncoder("x", 0, "a")
		processStart := e.now
		e.run(2)
		e.timeline.RequestEnd(e.now)
		e.run(10)
		e.now = e.now.Add(20 * time.Minute)
		e.timeline = sequencer.New("final", e.timeline.TakeSnapshot(), e.now)
		var err error
		e.adapter, err = Restore("final", e.timeline, e.savedSnapshot, processStart, e.now)
		testutil.Must(t, err)
		e.grantEpoch("primary")
		expected := "xa0 xa1 end"
		if restartsEncoder {
			e, expected = e.startEncoder("y", 0, "a"), expected+" | ya0 ya1 ya2"
		}
		e.run(3)
		e.expect(expected, "a")
	}
}
