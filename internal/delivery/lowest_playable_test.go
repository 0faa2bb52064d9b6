package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestFullEdgeServesTheLowestVariantThatAPlayerCanPlay(t *testing.T) {
	for name, testCase := range map[string]struct {
		request                  transport.Request
		gapCount, expectedStatus int
	}{
		"GStreamer at one gap":     {transport.Request{UserAgent: "GStreamer"}, 1, 200},
		"Chromium at one gap":      {transport.Request{AcceptEncoding: player.ChromiumAcceptEncoding}, 1, 200},
		"other player at one gap":  {transport.Request{}, 1, 410},
		"other player at two gaps": {transport.Request{}, 2, 200},
		"ffmpeg at two gaps":       {ffmpegRequest, 2, 200},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			directory := f.join("")
			f.playRendition(directory, "low")
			f.configure(func(settings *Settings) { settings.Limits.MaxBitsPerSecond = 2e6 })
			f.publish("high", 110)
			f.publish("high", 111)
			f.get(directory+"high/index.m3u8", 410) // This memoizes the window before the gaps arrive.
			for index := range testCase.gapCount {
				f.store.Insert(f.seal("low", 110+uint64(index), segment.KindGap))
			}
			f.start(directory+"high/index.m3u8", testCase.request).finish(testCase.expectedStatus)
			download := f.start(f.getSegmentPath(directory, "high", 111), testCase.request)
			if download.finish(200); download.result.IsStartup != (testCase.expectedStatus != 200) {
				t.Errorf("expected a low priority only for a refused variant, got %t", download.result.IsStartup)
			}
		})
	}
}

func TestArrivingViewerGetsTheLowestVariantThatItCanPlay(t *testing.T) {
	network, directory := newNetworkWithoutSwitchRoom(t)
	network["edge-1"].playRendition(directory, "low")
	backup := network["edge-2"]
	backup.publish("high", 110)
	backup.store.Insert(backup.seal("low", 110, segment.KindGap))
	backup.start(directory+"high/index.m3u8", transport.Request{UserAgent: "GStreamer"}).finishCalls(200)
}
