package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/admission"
)

func TestLateEdgeMovesItsLastViewersToo(t *testing.T) {
	f := newBusyFixture(t)
	f.runBacklog(20, admission.TickInterval, 0.005)
	for _, path := range f.playlistPaths[5:] {
		f.get(path+"?_HLS_msn=109", 302)
	}
	f.runBacklog(24, admission.TickInterval, 0.005) // outlasts the marks of the first lateness
	f.get(f.playlistPaths[4]+"?_HLS_msn=109", 302)
}
