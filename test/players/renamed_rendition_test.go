package players

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestPlayersFollowARenamedRendition(t *testing.T) {
	testutil.RequireLongMode(t)
	const input = "-nostdin -loglevel warning -re -f lavfi -i testsrc2=s=160x96:r=10[out0];sine=r=48000[out1] -c:v libx264 -preset ultrafast -tune zerolatency -g 10 -b:v 100k -c:a aac "
	for name, test := range map[string]struct {
		output, route, suffix, joinQuery string
		players                          []player
	}{
		"segments": {"-f hls -method PUT -hls_time 1 -master_pl_name master.m3u8 ", "/ingest/", ".m3u8", "", []player{gstreamer, ffmpeg, chromiumNative, defaultShaka}},
		"parts":    {"-f mp4 -movflags delay_moov -frag_duration 100000 ", "/fmp4/", "", "?latency=low", defaultPlayers},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			buildArguments := func(ingestURL, rendition string) []string {
				return strings.Fields(input + test.output + strings.Replace(ingestURL, "/ingest/", test.route, 1) + "/" + rendition + test.suffix)
			}
			var stopEncoder func(os.Signal)
			live := startBroadcast(t, broadcastOptions{joinQuery: test.joinQuery, startSource: func(ingestURL string) {
				stopEncoder = startEncoder(t, buildArguments(ingestURL, "first"))
			}})
			viewers := startViewers(t, live.getJoinURL(), test.players...)
			waitUntilPlaying(t, viewers)
			markEvent(viewers, "restart the encoder with another name")
			stopEncoder(syscall.SIGKILL)
			startEncoder(t, buildArguments(live.ingestURL, "second"))
			time.Sleep(25 * time.Second)
			start := time.Now()
			time.Sleep(20 * time.Second) // This includes the time at which the old rendition's last media leaves its playlist.
			for _, observed := range viewers {
				requirePlayback(t, observed, start, maxSteadyFreeze)
			}
		})
	}
}
