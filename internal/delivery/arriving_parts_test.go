package delivery

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/transport"
)

// openSegmentSource has heard of one part after MSN 110.
type openSegmentSource struct{ *fakeSource }

func (openSegmentSource) FindLiveEdge(string, string, time.Time) (cache.LiveEdge, <-chan struct{}) {
	return cache.LiveEdge{MSN: 110, PartCount: 1}, nil
}

func TestArrivingViewerWaitsForPartsOnlyIfItsPlaylistListsThem(t *testing.T) {
	home, backup := newPartFixture(t), newPartFixture(t)
	backup.handler.catalog.Source = openSegmentSource{backup.source}
	backup.start(home.join("")+"low/index.m3u8", transport.Request{}).finishAfter(0, 200)

	reload := backup.start(home.join("?latency=low")+"low/parts.m3u8", transport.Request{}).requireHeld()
	backup.store.InsertPart(backup.sealPart("low", 111, 0))
	reload.finishAfter(0, 200)
}
