package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestReloadOfChromiumWaitsForTwoSegmentsAfterItDroppedOne(t *testing.T) {
	f := newFixture(t)
	session := f.join("")
	startReload := func() *exchange { return f.start(session+"low/index.m3u8", chromiumRequest) }
	startReload().finishAfter(0, 200)
	f.get(f.getSegmentPath(session, "low", 109), 200)
	f.publish("low", 110)
	startReload().finishAfter(0, 200)

	f.publish("low", 111)
	resumed := startReload().requireHeld()
	f.publish("low", 112)
	requireContains(t, resumed.finishAfter(0, 200), f.seal("low", 112, segment.KindMedia).FileName())
}
