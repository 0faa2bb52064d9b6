package players

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

func TestVideoJSEndsWithTheBroadcast(t *testing.T) {
	runInParallel(t)
	requireVideoJSEnd(t, startBroadcast(t, broadcastOptions{}))
}

// Without audio, the buffer ends exactly at the playlist's duration. EXT-X-ENDLIST then causes no
// durationchange event, and the cached result of player.duration() stays Infinity.
func TestVideoJSEndsWithoutADurationChange(t *testing.T) {
	runInParallel(t)
	var stopEncoder func(os.Signal)
	live := startBroadcast(t, broadcastOptions{startSource: func(ingestURL string) {
		stopEncoder = startEncoder(t, strings.Fields("-nostdin -loglevel warning -re -f lavfi -i testsrc2=s=160x96:r=10 -c:v libx264 -preset ultrafast "+
			"-tune zerolatency -g 10 -b:v 100k -f hls -method PUT -hls_time 1 -master_pl_name master.m3u8 "+ingestURL+"/video.m3u8"))
	}})
	live.stopEncoder = stopEncoder
	requireVideoJSEnd(t, live)
}

// requireVideoJSEnd ends live after video.js has appended its last segment, and requires that the documented settings end playback.
func requireVideoJSEnd(t *testing.T, live *broadcast) {
	viewers := startViewers(t, live.getJoinURL(), defaultVideoJS, documentedVideoJS)
	waitUntilPlaying(t, viewers)
	waitForCondition := func(observed viewer, condition string) {
		testutil.WaitUntil(t, startTimeout, func() error {
			if !browsertest.Evaluate[bool](t, observed.tab, "{ const video = document.querySelector('video'); "+condition+" }") {
				return fmt.Errorf("%s: expected %s; its log ends:\n%s", observed.player.name, condition, observed.formatLog(failureLogLineCount))
			}
			return nil
		})
	}
	live.stopEncoder(syscall.SIGKILL)
	waitForCondition(viewers[0], "video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA") // It has appended the last segment.
	testutil.Must(t, exec.Command(live.home.Binary, "stream", "end", streamName, "--publisher", getOrigin(t, live.ingestURL)).Run())
	waitForCondition(viewers[1], "video.ended")
	waitForCondition(viewers[0], "videojs.getAllPlayers()[0].tech(true).vhs.duration() - video.currentTime < 0.5") // It has received EXT-X-ENDLIST.
	time.Sleep(time.Second)
	var violation error
	if !browsertest.Evaluate[bool](t, viewers[0].tab, "document.querySelector('video').ended") {
		violation = fmt.Errorf("%s has not ended 1 s after EXT-X-ENDLIST", viewers[0].player.name)
	}
	// A player that has stalled before the last segment ends.
	testutil.ExpectIntermittentFailure(t, "N243", violation, func() error {
		if browsertest.Evaluate[bool](t, viewers[0].tab, "Boolean(videojs.getAllPlayers()[0].error())") {
			return fmt.Errorf("%s shows an error, expected the last frame", viewers[0].player.name)
		}
		return nil
	})
}
