package delivery

import (
	"strings"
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

func TestPlayerThatCannotSwitchKeepsItsPlaylistOnALateEdge(t *testing.T) {
	f := newBusyFixture(t)
	f.configure(func(s *Settings) { s.HasBackupVariants = false })
	for _, path := range f.playlistPaths {
		f.start(path, ffmpegRequest).finish(200)
	}
	f.runBacklog(40, admission.TickInterval, 0.6)
	for index, expected := range map[int]bool{0: false, 99: true} {
		f.start(f.playlistPaths[index], ffmpegRequest).finish(200)
		download := f.start(f.getSegmentPath(strings.TrimSuffix(f.playlistPaths[index], "high/index.m3u8"), "high", 109), ffmpegRequest)
		if download.finish(200); download.result.IsStartup != expected {
			t.Errorf("viewer %d: expected a low priority to be %t", index, expected)
		}
	}
}

func TestPlayerThatCannotSwitchKeepsItsPlaylistOnAFullBackup(t *testing.T) {
	source, f := newFixture(t), newBusyFixture(t)
	f.configure(func(s *Settings) { s.HasBackupVariants = false })
	directory := source.join("")
	f.runBacklog(40, admission.TickInterval, 0.6)
	f.start(directory+"high/index.m3u8", ffmpegRequest).finish(200)
	f.get(source.join("")+"high/index.m3u8", 410)
}
