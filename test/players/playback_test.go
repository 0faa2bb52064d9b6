package players

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/demo"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

// TestFFmpegStreamPlaysThroughAllTiers runs the ffmpeg command that segrelay up
// prints. It is not parallel, because that command needs most of a core.
func TestFFmpegStreamPlaysThroughAllTiers(t *testing.T) {
	live := startBroadcast(t, broadcastOptions{
		sizes: config.TierSizes{Origins: 2, Shields: 2, Regionals: 2, Edges: 2},
		startSource: func(ingestURL string) {
			startEncoder(t, append(strings.Fields("-nostdin -loglevel warning"), demo.BuildFFmpegArguments(ingestURL)...))
		},
	})
	viewers := startViewers(t, live.getJoinURL(), watchPage, ffmpeg)
	waitUntilPlaying(t, viewers)
	page := viewers[0]
	saveScreenshot(t, page.tab, "page")

	for _, size := range []string{"1280x720", "960x540", "640x360", "426x240"} {
		if !strings.Contains(viewers[1].formatLog(1000), "yuv420p, "+size) {
			t.Errorf("ffmpeg found no rendition of %s", size)
		}
	}
	if actual := readPageText(t, page, "state") + " on " + readPageText(t, page, "edge"); actual != "live on edge-1" {
		t.Errorf("expected the page to show live on edge-1, got %s", actual)
	}
	if actual := readPageText(t, page, "rendition"); !slices.Contains([]string{"720p", "540p", "360p", "240p"}, actual) {
		t.Errorf("the page shows the unknown rendition %q", actual)
	}
	var delaySeconds float64
	if _, err := fmt.Sscan(readPageText(t, page, "delay"), &delaySeconds); err != nil || delaySeconds < 1 || delaySeconds > 12 {
		t.Errorf("expected the page to show a delay of 1 to 12 s, got %q", readPageText(t, page, "delay"))
	}
}

func TestStreamFormatsPlayInEveryPlayer(t *testing.T) {
	t.Parallel()
	allPlayers := slices.Concat(defaultPlayers, singleHostPlayers)
	browserPlayers := append(slices.Clone(defaultPlayers), chromiumNative)
	for name, testCase := range map[string]struct {
		options broadcastOptions
		players []player
		isLong  bool
	}{
		"fMP4":                     {broadcastOptions{format: streamFormat{isFragmentedMP4: true}}, allPlayers, true},
		"MPEG-TS with audio group": {broadcastOptions{format: streamFormat{hasSeparateAudio: true}}, allPlayers, true},
		"fMP4 with audio group":    {broadcastOptions{format: streamFormat{isFragmentedMP4: true, hasSeparateAudio: true}}, allPlayers, false},
		"AES-128":                  {broadcastOptions{format: streamFormat{isEncrypted: true}}, allPlayers, true},
		"AES-128 over HTTP2":       {broadcastOptions{format: streamFormat{isEncrypted: true}, usesTLS: true}, append(browserPlayers, ffmpeg, documentedShaka), false},
	} {
		t.Run(name, func(t *testing.T) {
			if testCase.isLong {
				testutil.RequireLongMode(t)
			}
			runInParallel(t)
			live := startBroadcast(t, testCase.options)
			viewers := startViewers(t, live.home.URL+"/join/"+streamName+".m3u8", testCase.players...)
			waitUntilPlaying(t, viewers)
			for _, observed := range viewers {
				if observed.tab == nil {
					continue
				}
				if browsertest.Evaluate[float64](t, observed.tab, "document.querySelector('video').webkitAudioDecodedByteCount") == 0 {
					t.Errorf("%s decoded no audio", observed.player.name)
				}
				if protocol := observed.getReceipts()[0].protocol; testCase.options.usesTLS && protocol != "h2" {
					t.Errorf("%s: expected protocol h2, got %q", observed.player.name, protocol)
				}
			}
		})
	}
}

func TestDemoClipLoopsWithoutFreezeInEveryPlayer(t *testing.T) {
	testutil.RequireLongMode(t)
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{startSource: func(ingestURL string) {
		pushErrors := make(chan error)
		go func() {
			pushErrors <- demo.Push(t.Context(), demo.Options{IngestURL: strings.Replace(ingestURL, "/ingest/", "/fmp4/", 1)})
		}()
		t.Cleanup(func() { testutil.Must(t, <-pushErrors) })
	}})
	viewers := startViewers(t, live.getJoinURL(), slices.Concat([]player{watchPage}, defaultPlayers, singleHostPlayers)...)
	waitUntilPlaying(t, viewers)
	start := time.Now()
	time.Sleep(17 * time.Second) // two loops of the clip
	for _, observed := range viewers {
		requirePlayback(t, observed, start, maxSteadyFreeze)
	}
	saveScreenshot(t, viewers[0].tab, "page")
}
