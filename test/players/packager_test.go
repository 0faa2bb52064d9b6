package players

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestPackagedStreamPlaysInEveryBrowserPlayer(t *testing.T) {
	testutil.RequireLongMode(t)
	const ladder = "-map 0:v -map 0:v -map 0:a -s:v:1 192x108 "
	for name, test := range map[string]struct{ options, joinQuery string }{
		"segments":       {ladder, ""},
		"parts":          {ladder, "?latency=low"},
		"separate audio": {ladder + "-map 0:a ", "?latency=low"},
		"dropped frames": {"-map 0 -vf select='lt(mod(n,120),105)' -fps_mode passthrough -bf 0 ", ""},
	} {
		t.Run(name, func(t *testing.T) {
			live := startBroadcast(t, broadcastOptions{joinQuery: test.joinQuery, startSource: func(ingestURL string) {
				startEncoder(t, strings.Fields("-nostdin -loglevel warning -re -f lavfi -i testsrc2=s=320x180:r=30[out0];sine=r=48000[out1] -bf 2 "+test.options+
					"-c:v libx264 -preset superfast -tune zerolatency -force_key_frames expr:gte(t,n_forced) -sc_threshold 0 -c:a aac "+
					"-f mp4 -movflags delay_moov -frag_duration 100000 "+strings.Replace(ingestURL, "/ingest/", "/fmp4/", 1)))
			}})
			viewers := startViewers(t, live.getJoinURL(), defaultPlayers...)
			waitUntilPlaying(t, viewers)
			start := time.Now()
			time.Sleep(15 * time.Second)
			for _, observed := range viewers {
				requirePlayback(t, observed, start, maxSteadyFreeze)
			}
		})
	}
}
