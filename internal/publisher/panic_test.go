package publisher

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/segrelay/segrelay/internal/publisher/spool"
)

// panickingOrigins panics in the next Claim if isArmed.
type panickingOrigins struct {
	*memoryOrigins
	isArmed bool
}

func (o *panickingOrigins) Claim(stream string) (spool.Grant, bool) {
	if o.isArmed {
		o.isArmed = false
		panic("planted panic")
	}
	return o.memoryOrigins.Claim(stream)
}

func TestPanicRestartsOnlyItsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, Options{}, nil)
		origins := &panickingOrigins{memoryOrigins: f.origins}
		f.replicator = origins
		f.pushSegment(0)
		origins.isArmed = true
		f.pushSegment(1)
		f.pushSegment(2)
		f.pushSegment(3)
		problems := fmt.Sprint(f.problems.listProblems())
		if expected, actual := "0:s0 | 1:s2 2:s3", f.origins.describe(); actual != expected ||
			!strings.Contains(problems, "planted panic") || !strings.Contains(problems, "segment 1.ts was not published") {
			t.Fatalf("expected %s, the panic and the lost segment, got %s and %s", expected, actual, problems)
		}
	})
}
