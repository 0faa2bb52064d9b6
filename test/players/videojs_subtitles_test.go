package players

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

func TestVideoJSKeepsItsSubtitlesWhenItsEdgeLeaves(t *testing.T) {
	t.Parallel()
	const track = "Array.from(videojs.getAllPlayers()[0].textTracks()).find((track) => track.kind === 'subtitles')"
	for _, fault := range []edgeFault{killFault, drainFault} {
		t.Run(fault.name, func(t *testing.T) {
			runInParallel(t)
			live := startBroadcast(t, broadcastOptions{startSource: func(ingestURL string) {
				startEncoder(t, strings.Fields("-nostdin -loglevel fatal -re -f lavfi -i testsrc2=s=160x96:r=10[out0];sine=r=48000[out1] -i "+writeCueFile(t)+
					" -map 0:v -map 0:a -map 1:s -c:v libx264 -preset ultrafast -tune zerolatency -g 10 -b:v 100k -c:a aac -c:s webvtt -f hls -method PUT -ignore_io_errors 1 "+
					"-hls_time 1 -hls_segment_type fmp4 -master_pl_name master.m3u8 -var_stream_map v:0,a:0,s:0,sgroup:s,name:video "+ingestURL+"/%v.m3u8"))
			}})
			viewers := startViewers(t, live.getJoinURL(), defaultVideoJS, documentedVideoJS)
			waitUntilPlaying(t, viewers)
			checkCue := func(observed viewer) error {
				if !browsertest.Evaluate[bool](t, observed.tab, track+".mode === 'showing' && "+track+".activeCues.length > 0") {
					return fmt.Errorf("%s shows no cue; its log ends:\n%s", observed.player.name, observed.formatLog(failureLogLineCount))
				}
				return nil
			}
			for _, observed := range viewers {
				browsertest.Evaluate[chromedp.Void](t, observed.tab, "void ("+track+".mode = 'showing')")
				testutil.WaitUntil(t, startTimeout, func() error { return checkCue(observed) })
			}
			// The player loads the earlier subtitle segments first.
			time.Sleep(steadyDuration)
			injectFault(t, fault, live.home, viewers) // The cues from before the fault have ended when it returns.
			testutil.WaitUntil(t, steadyDuration, func() error { return checkCue(viewers[1]) })
			var violation error
			for deadline := time.Now().Add(steadyDuration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				if violation = checkCue(viewers[0]); violation == nil {
					break
				}
			}
			testutil.ExpectIntermittentFailure(t, "N311", violation, boundByFreeze(t, viewers[0], time.Now().Add(-steadyDuration), promisedDelay))
		})
	}
}
