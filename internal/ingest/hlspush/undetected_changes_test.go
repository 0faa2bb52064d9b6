package hlspush

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRestartThatContinuesThePlaylistGetsADiscontinuity(t *testing.T) {
	e := newFixture(t).startEncoder("x", 0, "a")
	e.run(1)
	e.startEncoder("y", 1, "a").run(3)
	e.expect("xa0 | ya1 ya2 ya3", "a")
}

func TestPlaylistWithOneEntryGetsNoDiscontinuity(t *testing.T) {
	for _, segmentCount := range []int{2, 5} {
		e := newFixture(t).startEncoder("x", 0, "a", "b")
		for range segmentCount {
			e.runRound(func(rendition string, number int) {
				e.first = number
				e.putBoth(rendition, number)
			})
		}
		e.advance(2 * time.Second)
		e.expect(formatBodies("x", 0, segmentCount), "a", "b")
	}
}

func TestSectionThatIsReplacedWhileThePublisherIsDownIsNotUsed(t *testing.T) {
	e := newFixture(t).startEncoder("x", 0, "a")
	e.header = "#EXT-X-MAP:URI=\"init.mp4\"\n"
	e.put("init.mp4", "xinit")
	e.run(8)
	snapshot := e.adapter.TakeSnapshot()
	e.runWithoutPublisher(func() {
		e.label = "y"
		e.put("init.mp4", "yinit")
		e.run(2)
	})
	e.restoreSnapshot(snapshot)
	e.run(3)
	var violation error
	if last := e.published["a"][len(e.published["a"])-1]; last.Body[0] != last.Init.Data[0] {
		violation = fmt.Errorf("segment %s has the section %s", last.Body, last.Init.Data)
	}
	testutil.ExpectFailure(t, "K11", violation)
}
