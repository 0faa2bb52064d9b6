package players

import (
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

func TestChromiumResumesAfterAPauseDuringAReload(t *testing.T) {
	testutil.RequireLongMode(t)
	runInParallel(t)
	const pause = 1100 * time.Millisecond
	var isArmed atomic.Bool
	reloadArrived, paused := make(chan struct{}, 1), make(chan struct{}, 1)
	live := startBroadcast(t, broadcastOptions{configure: func(settings *config.Cluster) {
		insertProxy(t, &settings.Nodes[1], func(writer http.ResponseWriter, request *http.Request, edge http.Handler) {
			if strings.HasSuffix(request.URL.Path, ".m3u8") && isArmed.Swap(false) {
				reloadArrived <- struct{}{}
				select {
				case <-paused:
				case <-request.Context().Done():
				}
			}
			edge.ServeHTTP(writer, request)
		})
	}})
	viewers := startViewers(t, live.getJoinURL(), chromiumNative)
	waitUntilPlaying(t, viewers)
	for pauseCount := range 4 {
		isArmed.Store(true)
		select {
		case <-reloadArrived:
		case <-time.After(startTimeout):
			t.Fatalf("no reload after %d pauses; the log ends:\n%s", pauseCount, viewers[0].formatLog(failureLogLineCount))
		}
		markEvent(viewers, "pause")
		browsertest.Evaluate[chromedp.Void](t, viewers[0].tab, fmt.Sprintf(`{
			const video = document.querySelector('video');
			video.pause();
			setTimeout(() => video.play(), %d);
		}`, pause.Milliseconds()))
		paused <- struct{}{}
		time.Sleep(pause + 3*time.Second)
	}
	waitUntilPlaying(t, viewers)
}

// maxOverwriteFreeze exceeds the 8.6 s for which video.js has frozen on overloaded cores.
const maxOverwriteFreeze = 12 * time.Second

func TestVideoJSKeepsItsLanguageWhenItsEdgeCrashes(t *testing.T) {
	runInParallel(t)
	live := startBroadcast(t, broadcastOptions{joinQuery: "?latency=low", startSource: func(ingestURL string) {
		startEncoder(t, strings.Fields("-nostdin -loglevel warning -re -f lavfi -i testsrc2=s=160x96:r=10[out0];sine=r=48000[out1] -map 0:v -map 0:a -map 0:a "+
			"-metadata:s:a:0 language=eng -metadata:s:a:1 language=deu -c:v libx264 -preset ultrafast -tune zerolatency -g 10 -c:a aac "+
			"-f mp4 -movflags delay_moov -frag_duration 100000 "+strings.Replace(ingestURL, "/ingest/", "/fmp4/", 1)))
	}})
	viewers := startViewers(t, live.getJoinURL(), defaultVideoJS, documentedVideoJS)
	waitUntilPlaying(t, viewers)
	const secondTrack = "videojs.getAllPlayers()[0].audioTracks()[1]"
	for _, observed := range viewers {
		browsertest.Evaluate[chromedp.Void](t, observed.tab, "{"+secondTrack+".enabled = true}")
		browsertest.Evaluate[chromedp.Void](t, observed.tab, // See journal/bugs/players/n320-videojs-stops-its-audio-loader.md.
			"void videojs.getAllPlayers()[0].tech(true).on('usage', ({name}) => name.endsWith('download-exclusion') && console.warn(name))")
	}
	checkLanguage := func(observed viewer) error {
		if !browsertest.Evaluate[bool](t, observed.tab, secondTrack+".enabled") {
			return fmt.Errorf("%s has returned to the default language", observed.player.name)
		}
		return nil
	}
	time.Sleep(2 * time.Second)
	faultTime := markEvent(viewers, "kill "+live.home.Name)
	live.home.Kill()
	time.Sleep(steadyDuration)
	testutil.ExpectIntermittentFailure(t, "N164", checkLanguage(viewers[0]), func() error {
		if !browsertest.Evaluate[bool](t, viewers[0].tab, "videojs.getAllPlayers()[0].audioTracks()[0].enabled") {
			return fmt.Errorf("%s has no audio track, expected the default one", viewers[0].player.name)
		}
		return nil
	})
	testutil.WaitUntil(t, startTimeout, func() error { return checkLanguage(viewers[1]) })
	for _, observed := range viewers {
		violation := waitForPlaybackOrAudioStop(t, observed)
		testutil.ExpectIntermittentFailure(t, "N320", violation, boundByNewPlayer(t, live.backup.GetJoinURL(streamName)+"?latency=low", observed.player))
		if violation != nil {
			continue
		}
		// At its new edge, video.js appends parts over those that it is playing.
		violation = observed.checkPlayback(faultTime, time.Now(), maxSteadyFreeze)
		testutil.ExpectIntermittentFailure(t, "N244", violation, boundByFreeze(t, observed, faultTime, maxOverwriteFreeze))
	}
}

// waitForPlaybackOrAudioStop is waitUntilPlaying for one player of parts, but returns an error
// if the player stays frozen for steadyDuration while it reloads only its video playlist, although no edge has held or refused an audio playlist.
func waitForPlaybackOrAudioStop(t *testing.T, observed viewer) (violation error) {
	t.Helper()
	countAudioReloads := func() int {
		return observed.countRequests("/parts.m3u8") - observed.countRequests("/video/parts.m3u8")
	}
	audioReloadCount, videoReloadCount, audioReloadTime := 0, 0, time.Now()
	testutil.WaitUntil(t, startTimeout, func() error {
		now, videoCount := time.Now(), observed.countRequests("/video/parts.m3u8")
		if count := countAudioReloads(); count != audioReloadCount {
			audioReloadCount, videoReloadCount, audioReloadTime = count, videoCount, now
		}
		from := now.Add(-steadyDuration)
		err := observed.checkPlayback(from, now, maxSteadyFreeze)
		if audioReloadTime.Before(from) && videoCount > videoReloadCount && observed.measurePlayback(from, now).played == 0 && observed.countUnansweredAudioReloads() == 0 {
			violation = fmt.Errorf("no reload of an audio playlist for %v: %w", now.Sub(audioReloadTime), err)
			return nil
		}
		return err
	})
	return violation
}

var audioReloadPattern = regexp.MustCompile(`(?m)^\S+ (\S+) http\S*/audio[^/]*/parts\.m3u8`)

// countUnansweredAudioReloads returns the number of requests for an audio playlist of parts that are pending or got an error status.
func (r *recording) countUnansweredAudioReloads() (count int) {
	for _, match := range audioReloadPattern.FindAllStringSubmatch(r.formatLog(math.MaxInt), -1) {
		switch event := match[1]; {
		case event == "GET":
			count++
		case event == "200", strings.HasPrefix(event, "net::"):
			count--
		}
	}
	return count
}

func TestHeldAndRefusedAudioReloadsCountAsUnanswered(t *testing.T) {
	for events, expected := range map[string]int{"GET 200": 0, "GET net::ERR_CONNECTION_REFUSED": 0, "GET GET 200": 1, "GET 503": 1} {
		var observed recording
		observed.logf("GET http://edge/video/parts.m3u8")
		for event := range strings.FieldsSeq(events) {
			observed.logf("%s http://edge/audio-2/parts.m3u8?_HLS_msn=7", event)
		}
		if actual := observed.countUnansweredAudioReloads(); actual != expected {
			t.Errorf("%s: expected %d unanswered reloads, got %d", events, expected, actual)
		}
	}
}
