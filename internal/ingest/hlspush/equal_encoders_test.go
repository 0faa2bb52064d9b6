package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestSurvivorOfTwoEncodersAtOneNumberGetsADiscontinuity(t *testing.T) {
	f := newFixture(t)
	first := f.startEncoder("x", 100, "a")
	f.runTogether(6, (*encoder).putRound, first)
	second := f.startEncoder("y", first.next, "a")
	f.runTogether(8, (*encoder).putRound, first, second)
	f.runTogether(6, (*encoder).putRound, second)
	f.advance(time.Second)
	actual := f.describe("a")
	if !strings.HasPrefix(actual, "xa100 xa101") || !strings.HasSuffix(actual, "ya118 ya119") {
		t.Fatalf("expected the first encoder's start and the second encoder's end, got %s", actual)
	}
	var violation error
	records := f.published["a"]
	for index := 1; index < len(records); index++ {
		previous, next := records[index-1], records[index]
		if len(previous.Body) > 0 && len(next.Body) > 0 && previous.Body[0] != next.Body[0] && !next.Discontinuity {
			violation = fmt.Errorf("expected a discontinuity between %s and %s, got %s", previous.Body, next.Body, actual)
		}
	}
	testutil.Must(t, violation)
}
