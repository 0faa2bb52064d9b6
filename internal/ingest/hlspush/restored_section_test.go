package hlspush

import (
	"fmt"
	"strings"
	"testing"
)

func TestRestoredSectionNeedsTheSameMuxerOrNoDiscontinuity(t *testing.T) {
	for _, followsCrash := range []bool{false, true} {
		t.Run(fmt.Sprint("followsCrash=", followsCrash), func(t *testing.T) { runRestoredSectionCases(t, followsCrash) })
	}
}

func runRestoredSectionCases(t *testing.T, followsCrash bool) {
	const outageStart, outageEnd = 8, 10
	for _, test := range []struct{ hasFragmentNumbers, restartsMuxer, hasDiscontinuity, isPublished bool }{
		{true, false, false, true}, {true, false, true, true}, {true, true, false, false}, {false, false, false, true}, {false, false, true, false},
	} {
		e := newFixture(t).startEncoder("x", 0, "a")
		if e.header = "#EXT-X-MAP:URI=\"init.mp4\"\n"; test.hasDiscontinuity {
			e.tags = map[int]string{outageStart: "#EXT-X-DISCONTINUITY\n"}
		}
		e.put("init.mp4", "xinit")
		for e.next < outageEnd+5 {
			if e.next == outageEnd {
				e.restartPublisher()
				if followsCrash {
					e.adapter.ObserveCrash()
				}
			}
			e.runRound(func(rendition string, number int) {
				body := fmt.Sprint("opaque", number)
				if test.restartsMuxer && number >= outageStart {
					body = formatFragment(number - outageStart + 1)
				} else if test.hasFragmentNumbers {
					body = formatFragment(number + 1)
				}
				if number < outageStart || number >= outageEnd {
					e.put(e.getSegmentPath(rendition, number), body)
					e.putPlaylist(rendition, number)
				}
			})
		}
		if actual := len(e.published["a"]) > outageStart; actual != test.isPublished {
			t.Errorf("%+v: got %d records", test, len(e.published["a"]))
		} else if !actual {
			e.expectProblem("initialization section init.mp4")
		} else if isReported := strings.Contains(fmt.Sprint(e.problems), "uses the stored initialization section"); isReported != (followsCrash && !test.hasFragmentNumbers) {
			t.Errorf("%+v: expected a report only after a crash and without fragment numbers, got %q", test, e.problems)
		}
	}
}
