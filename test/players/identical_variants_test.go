package players

import (
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestPlayersLeaveAStoppedVariantThatEqualsAnother(t *testing.T) {
	testutil.RequireLongMode(t)
	const (
		arguments = "-nostdin -loglevel warning -re -f lavfi -i testsrc2=s=160x96:r=10[out0];sine=r=48000[out1] -c:v libx264 -preset ultrafast -tune zerolatency " +
			"-g 10 -b:v 100k -c:a aac -f hls -method PUT -hls_time 1 "
		variant = "#EXT-X-STREAM-INF:BANDWIDTH=200000,RESOLUTION=160x96,CODECS=\"avc1.42c00a,mp4a.40.2\"\n"
	)
	stopFunctions := map[string]func(os.Signal){}
	live := startBroadcast(t, broadcastOptions{startSource: func(ingestURL string) {
		response, err := http.Post(ingestURL+"/master.m3u8", "", strings.NewReader("#EXTM3U\n"+variant+"first.m3u8\n"+variant+"second.m3u8\n"))
		testutil.Must(t, err)
		testutil.Must(t, response.Body.Close())
		for _, name := range []string{"first", "second"} {
			stopFunctions[name] = startEncoder(t, strings.Fields(arguments+ingestURL+"/"+name+".m3u8"))
		}
	}})
	viewers := startViewers(t, live.getJoinURL(), defaultPlayers...)
	waitUntilPlaying(t, viewers)
	faultTime := markEvent(viewers, "kill the first encoder")
	stopFunctions["first"](syscall.SIGKILL)
	time.Sleep(15 * time.Second)
	for _, observed := range viewers {
		requirePlayback(t, observed, faultTime, computeMaxFreeze(promisedDelay))
	}
}
