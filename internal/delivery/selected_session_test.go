package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/admission"
)

func TestSelectedViewerStillMovesJustAfterTheEdgeIsOnTime(t *testing.T) {
	f := newBusyFixture(t)
	f.runBacklog(20, admission.TickInterval, 0.6)
	for index := 98; f.handler.IsLate(); index-- {
		f.get(f.playlistPaths[index], 302)
		f.usage.BacklogAge = 0
		f.now = f.now.Add(admission.TickInterval / 8)
		f.handler.Tick(f.now, f.usage)
	}
	f.get(f.playlistPaths[99], 302)
	f.get(f.playlistPaths[0], 200)
}
