package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestFullCPUAnswersEveryJoinBeforeItsTimeout(t *testing.T) {
	e := newSimulatedEdge(0, measuredLimits)
	e.limitCPU(100)
	e.addViewers(viewerGroup{count: 70, joinRate: 20})
	e.runFor(10 * time.Second)
	joins := e.addViewers(viewerGroup{count: 1000})
	e.runFor(11 * time.Second)
	requirePromise(t, e, minUsedShare)
	var violation error
	if count := countViewers(joins, func(v *simulatedViewer) bool { return v.session == nil && !v.wasRefused }); count > 0 {
		violation = fmt.Errorf("expected an answer to every join within 10 s, got none for %d", count)
	}
	testutil.ExpectFailure(t, "K20", violation)
}
