package delivery

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestBlockingReloadTimesOutAsTheSpecificationRecommends(t *testing.T) {
	f := newFixture(t)
	path := f.join("") + "low/index.m3u8?_HLS_msn=110"
	for _, request := range unidentifiedRequests {
		requireHeader(t, f.start(path, request).finishAfter(3*time.Second, 503), "Segrelay-Reason", "reload-timeout")
	}
}

func TestLongSegmentKeepsTheTargetDuration(t *testing.T) {
	f := newFixture(t)
	record := f.seal("low", 110, segment.KindMedia).Record
	record.Duration, record.ProgramDateTime, record.Tags = 1520*time.Millisecond, f.now, []string{`#EXT-X-DATERANGE:ID="break"`}
	long, err := segment.Seal(record, []byte("media"))
	if err != nil {
		t.Fatal(err)
	}
	f.store.Insert(long)
	path := f.join("") + "low/index.m3u8"
	requireContains(t, f.get(path, 200), "#EXT-X-TARGETDURATION:1\n", "#EXTINF:1.499,\n110-", "#EXT-X-PROGRAM-DATE-TIME:", "#EXT-X-DATERANGE:")
	requireContains(t, f.start(path, transport.Request{UserAgent: "GStreamer souphttpsrc"}).finish(200), "#EXT-X-TARGETDURATION:1\n", "#EXTINF:1.520,\n110-")
	if body := f.start(path, chromiumRequest).finish(200).Body(); strings.Contains(string(body), "DATE") {
		t.Errorf("expected no date for Chromium's player, got\n%s", body)
	}
}

func TestGStreamerGetsNumbersOf31Bits(t *testing.T) {
	const msn = 1<<40 + 7
	f := newFixture(t)
	path := f.join("") + "low/index.m3u8"
	f.store.Insert(f.seal("low", msn, segment.KindMedia))
	f.store.Rendition("final", "low").SkipTo(msn)
	requireContains(t, f.get(path, 200), "#EXT-X-MEDIA-SEQUENCE:1099511627783\n", "CAN-BLOCK-RELOAD=YES")
	requireContains(t, f.start(path, transport.Request{UserAgent: "GStreamer souphttpsrc"}).finish(200), "#EXT-X-MEDIA-SEQUENCE:7\n", "CONTROL:CAN-SKIP-UNTIL")
}

func TestRelayAnswersASatisfiedBlockingReloadWhileItCatchesUp(t *testing.T) {
	f := newFixture(t)
	path := f.join("") + "low/index.m3u8"
	f.source.state = cache.StateCatchingUp
	f.start(path+"?_HLS_msn=109", transport.Request{}).requireHeld() // A recovering origin may have listed more.
	f.source.announcedMSN = 112
	f.start(path, transport.Request{}).requireHeld()
	blocked := f.start(path+"?_HLS_msn=110", transport.Request{}).requireHeld()
	f.publish("low", 110)
	blocked.finishAfter(0, 200)
}
