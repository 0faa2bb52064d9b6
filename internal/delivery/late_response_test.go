package delivery

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestLateEdgeAbortsOnlyResponsesThatAnotherEdgeDeliversSooner(t *testing.T) {
	script, idle := transport.Request{FetchDestination: "empty"}, routing.Load{JoinRoom: 100, SessionRoom: 200, IsHealthy: true}
	for name, test := range map[string]struct {
		request     transport.Request
		demandShare float64
		tickCount   int
		otherLoad   routing.Load
		isAborted   bool
	}{
		"burst exceeds the buffers": {script, 0.1, 20, idle, true},
		"buffer covers the burst":   {script, 0.5, 20, idle, false},
		"buffer is empty":           {script, 0.5, 56, idle, true},
		"edge is on time":           {script, 1.2, 56, idle, false},
		"player has no failover":    {transport.Request{UserAgent: "Lavf/59"}, 0.1, 56, idle, false},
		"backup is down":            {script, 0.1, 56, routing.Load{}, false},
		"backup is full":            {script, 0.1, 56, routing.Load{IsHealthy: true}, false},
		"backup is slow":            {script, 0.1, 56, routing.Load{SessionRoom: 200, IsHealthy: true, IsSlow: true}, false},
	} {
		f := newBusyFixture(t)
		f.configure(func(s *Settings) { s.Limits.MaxViewers = 1000 }) // The join then needs no evidence of room.
		f.reportOtherEdges(idle)
		session := f.join("")
		var waiting *exchange
		for msn := uint64(107); msn <= 109; msn++ {
			if waiting = f.start(f.getSegmentPath(session, "high", msn), test.request); msn == 107 && waiting.result.IsAbortable {
				t.Errorf("%s: expected the first segment not to be abortable", name)
			}
		}
		f.runBacklog(test.tickCount, admission.TickInterval, test.demandShare)
		f.reportOtherEdges(test.otherLoad)
		viewerCount := f.handler.GetStatus(f.now).Viewers
		isAborted := waiting.result.IsAbortable && f.handler.ApproveAbort(&waiting.result, waiting.request.ReceivedAt, f.now)
		if isReleased := f.handler.GetStatus(f.now).Viewers < viewerCount; isAborted != test.isAborted || isReleased != test.isAborted {
			t.Errorf("%s: expected abort and release to be %t, got %t and %t", name, test.isAborted, isAborted, isReleased)
		}
	}
}

func TestPreemptedWorkerKeepsItsBacklog(t *testing.T) {
	f := newBusyFixture(t)
	for range 4 {
		f.runBacklog(2, admission.TickInterval, 0.1)
		f.now = f.now.Add(2 * admission.TickInterval) // The worker reports nothing in this tick.
		f.handler.Tick(f.now, f.usage)
	}
	if !f.handler.IsLate() {
		t.Errorf("expected a late edge after a backlog of %v", time.Second)
	}
}
