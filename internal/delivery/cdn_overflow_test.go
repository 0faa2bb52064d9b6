package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/delivery/wait"
)

func TestPlaylistDoesNotMoveBackAtTheCDN(t *testing.T) {
	full, lagging := newCDNFixture(t), newCDNFixture(t)
	full.publish("low", 110)
	path := newFixture(t).join("") + "low/index.m3u8"
	for full.get(path, 0).Status() == 200 {
		path = newFixture(t).join("") + "low/index.m3u8"
	}
	location := parseLocation(t, full.get(path, 302))
	if expected := "http://cdn.invalid/cdn/final/low/index.m3u8?segrelay-listed=110.0"; location.String() != expected {
		t.Fatalf("expected %s, got %s", expected, location)
	}
	reload := lagging.start(location.RequestURI(), cacheRequest).requireHeld()
	lagging.publish("low", 110)
	requireContains(t, reload.finish(200), "\n110-")

	for msn := uint64(111); msn <= 111+wait.ListedKeyRetention; msn++ {
		lagging.publish("low", msn)
	}
	requireHeader(t, lagging.start(location.RequestURI()+"&player=chromium", cacheRequest).finish(302), "Location", "index.m3u8?player=chromium")
}
