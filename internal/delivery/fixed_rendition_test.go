package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestPlayerThatCannotSwitchStepsDownLast(t *testing.T) {
	f := newBusyFixture(t)
	f.configure(func(s *Settings) { s.HasBackupVariants = false })
	ffmpeg := transport.Request{UserAgent: "Lavf/59.27.100"}
	f.start(f.playlistPaths[99], ffmpeg).finish(200)
	f.runBacklog(40, admission.TickInterval, 0.6)
	f.get(f.playlistPaths[98], 410)
	f.start(f.playlistPaths[99], ffmpeg).finish(200)
}
