package players

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

func TestPlayerResumesAfterAPlaybackFailure(t *testing.T) {
	t.Parallel()
	const (
		encoderArguments = "-nostdin -loglevel warning -re -f lavfi -i testsrc2=s=160x96:r=10[out0];sine=r=48000[out1] -c:v libx264 -preset ultrafast " +
			"-tune zerolatency -g 10 -b:v 100k -c:a aac -f hls -method PUT -hls_time 1 -master_pl_name master.m3u8 "
		// failureDelay exceeds the time from the encoder's restart until the player reaches the new media.
		failureDelay = 9 * time.Second
	)
	for name, restartArguments := range map[string]string{
		"damaged AAC frames": `-bsf:a noise=amount=3*between(n\,50\,59) `,
		"audio track ends":   "-an ",
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			var stopEncoder func(os.Signal)
			live := startBroadcast(t, broadcastOptions{startSource: func(ingestURL string) {
				stopEncoder = startEncoder(t, strings.Fields(encoderArguments+ingestURL+"/video.m3u8"))
			}})
			viewers := startViewers(t, live.getJoinURL(), embeddedPlayer)
			waitUntilPlaying(t, viewers)
			markEvent(viewers, "restart the encoder")
			stopEncoder(syscall.SIGKILL)
			startEncoder(t, strings.Fields(encoderArguments+restartArguments+live.ingestURL+"/video.m3u8"))
			time.Sleep(failureDelay)
			// hls.js seeks to the live edge of a paused video too, which the position samples count as playback.
			testutil.WaitUntil(t, startTimeout, func() error {
				if browsertest.Evaluate[bool](t, viewers[0].tab, "document.querySelector('video').paused") {
					return errors.New("the video is paused")
				}
				return nil
			})
			waitUntilPlaying(t, viewers)
		})
	}
}
