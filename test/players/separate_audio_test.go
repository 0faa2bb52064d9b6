package players

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

// audioFaultDuration covers a player's buffer and a freeze that exceeds promisedDelay.
const audioFaultDuration = 13 * time.Second

// startLossyAudioBroadcast pushes fMP4 with separate audio. The next audio segment is discarded after a call of loseUpload.
func startLossyAudioBroadcast(t *testing.T) (live *broadcast, loseUpload func()) {
	var isArmed atomic.Bool
	live = startBroadcast(t, broadcastOptions{startSource: func(ingestURL string) {
		proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			body, err := io.ReadAll(request.Body)
			isAudioSegment := strings.HasPrefix(request.URL.Path, "/"+audioRendition) && path.Ext(request.URL.Path) == ".m4s"
			if err != nil || isAudioSegment && isArmed.Swap(false) {
				return
			}
			// ffmpeg closes its connection before the response, which would cancel the request of a httputil.ReverseProxy.
			if response, err := http.Post(ingestURL+request.URL.Path, "", bytes.NewReader(body)); err == nil {
				response.Body.Close()
			}
		}))
		t.Cleanup(proxy.Close)
		startEncoder(t, buildEncoderArguments(streamFormat{isFragmentedMP4: true, hasSeparateAudio: true}, proxy.URL+"/%v.m3u8", nil))
	}})
	return live, func() { isArmed.Store(true) }
}

// checkPlaybackAfterFault plays live with kind, calls injectAudioFault, and returns a violation if the player then freezes for over promisedDelay.
// It fails the test unless the playlists advance after the fault, so that an expected failure does not cover a stopped relay.
func checkPlaybackAfterFault(t *testing.T, live *broadcast, kind player, injectAudioFault func()) (observed viewer, faultTime time.Time, violation error) {
	viewers := startViewers(t, live.getJoinURL(), kind)
	waitUntilPlaying(t, viewers)
	faultTime = markEvent(viewers, "inject the fault")
	injectAudioFault()
	time.Sleep(audioFaultDuration)
	violation = viewers[0].checkPlayback(faultTime, time.Now(), promisedDelay)
	waitUntilPlaylistsAdvance(t, live)
	return viewers[0], faultTime, violation
}

// waitUntilPlaylistsAdvance joins at live.home, and fails the test unless the first variant and every rendition list a new segment.
func waitUntilPlaylistsAdvance(t *testing.T, live *broadcast) {
	t.Helper()
	var variants, renditions []playlistTag
	testutil.WaitUntil(t, startTimeout, func() error {
		response, err := live.client.FetchResponse(live.getJoinURL())
		if err != nil {
			return err
		}
		if variants, renditions = parseMultivariant(string(response.Body), response.URL); len(variants) == 0 || len(renditions) == 0 {
			return fmt.Errorf("the join lists %d variants and %d renditions, expected at least one of each", len(variants), len(renditions))
		}
		return nil
	})
	initialEndURLs := map[string]string{}
	testutil.WaitUntil(t, startTimeout, func() error {
		var failures []error
		for _, tag := range append(renditions, variants[0]) {
			playlistURL := tag["URI"]
			if playlistURL == "" {
				continue // The variant contains this rendition.
			}
			segmentURLs, err := live.client.FetchURIs(playlistURL)
			if err != nil {
				return err
			}
			lastURL := segmentURLs[len(segmentURLs)-1]
			if initialEndURLs[playlistURL] = cmp.Or(initialEndURLs[playlistURL], lastURL); initialEndURLs[playlistURL] == lastURL {
				failures = append(failures, fmt.Errorf("%s still ends with %s", playlistURL, lastURL))
			}
		}
		return errors.Join(failures...)
	})
}

func TestVideoJSPassesAGapInTheOnlyAudio(t *testing.T) {
	runInParallel(t)
	live, loseUpload := startLossyAudioBroadcast(t)
	observed, faultTime, violation := checkPlaybackAfterFault(t, live, defaultVideoJS, loseUpload)
	const playlistDuration = config.DefaultListedSegments * time.Second // The freeze ends when the gap leaves the playlist.
	testutil.ExpectIntermittentFailure(t, "N324", violation, boundByFreeze(t, observed, faultTime, playlistDuration+promisedDelay))
}

func TestGStreamerPassesAGapInTheOnlyAudio(t *testing.T) {
	testutil.RequireLongMode(t)
	runInParallel(t)
	live, loseUpload := startLossyAudioBroadcast(t)
	_, _, violation := checkPlaybackAfterFault(t, live, gstreamer, loseUpload)
	testutil.Must(t, violation)
}

func TestMPVContinuesWhenTimestampsOfSeparateAudioRestart(t *testing.T) {
	runInParallel(t)
	start := time.Now()
	live := startBroadcast(t, broadcastOptions{format: streamFormat{isFragmentedMP4: true, hasSeparateAudio: true}})
	live.waitForSegments(t, 12) // Video and audio both count. The freeze is as long as the first run.
	observed, faultTime, violation := checkPlaybackAfterFault(t, live, mpv, func() {
		live.stopEncoder(syscall.SIGKILL)
		live.startEncoder(t)
	})
	testutil.ExpectIntermittentFailure(t, "K23", violation, boundByFreeze(t, observed, faultTime, faultTime.Sub(start)+promisedDelay))
}

func TestMPVContinuesWhenTheSampleRateOfSeparateAudioChanges(t *testing.T) {
	runInParallel(t)
	buildArguments := func(sampleRate, ingestURL string) []string {
		return strings.Fields("-nostdin -loglevel warning -re -f lavfi -i testsrc2=s=160x96:r=10[out0];sine=r=" + sampleRate + "[out1] -map 0:v -map 0:a -map 0:a " +
			"-metadata:s:a:0 language=eng -metadata:s:a:1 language=deu -c:v libx264 -preset ultrafast -tune zerolatency -g 10 -c:a aac " +
			"-f mp4 -movflags delay_moov -frag_duration 100000 " + strings.Replace(ingestURL, "/ingest/", "/fmp4/", 1))
	}
	var changeSampleRate func()
	live := startBroadcast(t, broadcastOptions{startSource: func(ingestURL string) {
		stopEncoder := startEncoder(t, buildArguments("48000", ingestURL))
		changeSampleRate = func() {
			stopEncoder(syscall.SIGKILL)
			startEncoder(t, buildArguments("44100", ingestURL))
		}
	}})
	_, _, violation := checkPlaybackAfterFault(t, live, mpv, changeSampleRate)
	testutil.ExpectIntermittentFailure(t, "N310", violation, boundByNewPlayer(t, live.getJoinURL(), mpv))
}

func TestMPVContinuesWhenTheChannelCountOfMultiplexedAudioChanges(t *testing.T) {
	runInParallel(t)
	startSource := func(channelCount, ingestURL string) (stop func(os.Signal)) {
		return startEncoder(t, strings.Fields("-nostdin -loglevel warning -re -f lavfi -i testsrc2=s=160x96:r=10[out0];sine=r=48000[out1] -c:v libx264 -preset ultrafast "+
			"-tune zerolatency -g 10 -c:a aac -ac "+channelCount+" -f mp4 -movflags delay_moov -frag_duration 100000 "+strings.Replace(ingestURL, "/ingest/", "/fmp4/", 1)))
	}
	var stopEncoder func(os.Signal)
	live := startBroadcast(t, broadcastOptions{startSource: func(ingestURL string) { stopEncoder = startSource("2", ingestURL) }})
	viewers := startViewers(t, live.getJoinURL(), mpv)
	waitUntilPlaying(t, viewers)
	faultTime := markEvent(viewers, "reconnect with 6 channels")
	stopEncoder(syscall.SIGKILL)
	startSource("6", live.ingestURL)
	time.Sleep(audioFaultDuration)
	violation := viewers[0].checkPlayback(faultTime, time.Now(), promisedDelay)
	if violation != nil && !strings.Contains(viewers[0].formatLog(math.MaxInt), "Error decoding audio") {
		t.Fatalf("expected a freeze only with audio that mpv cannot decode, got: %v", violation)
	}
	testutil.ExpectIntermittentFailure(t, "N348", violation, boundByNewPlayer(t, live.getJoinURL(), mpv))
}
