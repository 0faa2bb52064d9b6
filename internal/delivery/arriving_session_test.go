package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestPlaylistDoesNotMoveBackAtALaggingBackup(t *testing.T) {
	home, backup := newFixture(t), newColdFixture(t, "edge-2")
	target := home.join("") + "low/index.m3u8"
	backup.publish("low", 108)
	ping := make(chan struct{})
	backup.source.pendingPing = ping
	reload := backup.start(target, transport.Request{}).requireHeld()

	backup.source.pendingPing, backup.source.announcedMSN = nil, 109
	close(ping)
	reload.result = backup.handler.Handle(&reload.request, backup.now)
	reload.requireHeld()

	backup.source.announcedMSN = 110 // A later segment is not awaited.
	backup.publish("low", 109)
	requireContains(t, reload.finishAfter(0, 200), home.seal("low", 109, segment.KindMedia).FileName())
}

func TestPlaylistDoesNotMoveBackWhenAViewerReturnsToItsEdge(t *testing.T) {
	f := newFixture(t)
	token := f.get(joinPath, 200).HeaderValue("Segrelay-Session")
	f.handler.admit.Sessions.Find(token).Release(f.now)
	f.source.announcedMSN = 110
	reload := f.start("/live/final/s/"+token+"/low/index.m3u8", transport.Request{}).requireHeld()
	f.publish("low", 110)
	reload.finishAfter(0, 200)
}
