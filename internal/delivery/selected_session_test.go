package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestEdgeIsLateUntilItsWholeExcessHasMoved(t *testing.T) {
	f := newBusyFixture(t)
	f.runBacklog(20, admission.TickInterval, 0.6)
	tick := func() {
		f.now, f.usage.BacklogAge = f.now.Add(admission.TickInterval/8), 0
		f.handler.Tick(f.now, f.usage)
	}
	movedCount := 0
	for _, path := range f.playlistPaths[:99] {
		if f.start(path, transport.Request{}).result.Response.Status() == 302 {
			movedCount++
		}
		tick()
	}
	f.get(f.playlistPaths[99], 302)
	// The CPU carries 55 viewers with their requests, of whom 80% stay.
	if tick(); f.handler.IsLate() || movedCount+1 != 56 {
		t.Errorf("expected an edge that is on time after 56 moves, got %d with %+v", movedCount+1, f.handler.GetStatus(f.now))
	}
}
