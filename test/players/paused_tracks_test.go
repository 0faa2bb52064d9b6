package players

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// trackPauses holds the interval in which players are observed for each of the encoder's pauses.
var trackPauses = []struct {
	name       string
	start, end time.Duration
	// maxFreeze applies to a player of whole segments. One of parts may also wait for the packager's timeout.
	maxFreeze time.Duration
}{
	{"video for 1.5 s", 20 * time.Second, 28 * time.Second, 1500 * time.Millisecond},
	{"audio for 4 s", 28 * time.Second, 38 * time.Second, maxSteadyFreeze},
	{"video for 4 s", 38 * time.Second, 50 * time.Second, 4 * time.Second},
	{"video for 15 s", 50 * time.Second, 72 * time.Second, 15 * time.Second},
	{"nothing", 72 * time.Second, 77 * time.Second, maxSteadyFreeze},
}

// startPausingEncoder omits the frames for which the expressions of ffmpeg are true.
func startPausingEncoder(t *testing.T, rtmpURL, videoPauses, audioPauses string) {
	startEncoder(t, strings.Fields("-nostdin -loglevel error -re -f lavfi -i testsrc2=s=160x96:r=30[out0];sine=r=48000[out1] "+
		"-vf select='not("+videoPauses+")' -af aselect='not("+audioPauses+")' -fps_mode passthrough "+
		"-c:v libx264 -preset ultrafast -tune zerolatency -g 999 -force_key_frames expr:isnan(prev_forced_t)+gt(floor(t),floor(prev_forced_t)) "+
		"-c:a aac -max_interleave_delta 100000 -f flv "+rtmpURL))
}

func TestPlayersContinueThroughPausedTracks(t *testing.T) {
	testutil.RequireLongMode(t)
	testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 1}, 0)
	_, rtmpURL := startRTMPPublisher(t, testCluster)
	startedAt := time.Now()
	startPausingEncoder(t, rtmpURL, "between(t,21.3,22.8)+between(t,39.3,43.3)+between(t,51.3,66.3)", "between(t,29,33)")
	joinURL := waitUntilListed(t, testCluster)
	segmentViewers := startViewers(t, joinURL+"?latency=normal", defaultHLSJS, defaultShaka, defaultVideoJS)
	partViewers := startViewers(t, joinURL, defaultHLSJS, defaultShaka, lowLatencyEmbedded)
	for _, pause := range trackPauses {
		time.Sleep(time.Until(startedAt.Add(pause.end)))
		t.Log("pause of", pause.name)
		for _, observed := range segmentViewers {
			requirePlayback(t, observed, startedAt.Add(pause.start), pause.maxFreeze)
		}
		for _, observed := range partViewers {
			requirePlayback(t, observed, startedAt.Add(pause.start), pause.maxFreeze+time.Second)
		}
	}
}

// The last picture of the first encoder declares a duration that reaches far past the discontinuity.
func TestPlayersFollowTheStandbyOfAnEncoderWithoutAPicture(t *testing.T) {
	testutil.RequireLongMode(t)
	testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 2, Edges: 1}, 0)
	_, activeURL := startRTMPPublisher(t, testCluster)
	_, standbyURL := startRTMPPublisher(t, testCluster)
	startedAt := time.Now()
	startPausingEncoder(t, activeURL, "gt(t,21.3)", "0")
	joinURL := waitUntilListed(t, testCluster)
	startPausingEncoder(t, standbyURL, "0", "0")
	viewers := append(startViewers(t, joinURL+"?latency=normal", defaultHLSJS, defaultShaka, defaultVideoJS), startViewers(t, joinURL, defaultHLSJS, defaultShaka, lowLatencyEmbedded)...)
	time.Sleep(time.Until(startedAt.Add(36 * time.Second)))
	for _, observed := range viewers {
		requirePlayback(t, observed, startedAt.Add(20*time.Second), 3*time.Second)
	}
}

func TestPlayersWithoutDolbyPlayTheAACBesideIt(t *testing.T) {
	testutil.RequireLongMode(t)
	testCluster := startLowLatencyCluster(t, config.TierSizes{Origins: 1, Edges: 2}, 0)
	address := testCluster.AllocateAddress()
	cluster.Restart(t, testCluster.AddPublisher("--srt-listen", address).Process)
	startEncoder(t, strings.Fields("-nostdin -loglevel error -re -f lavfi -i testsrc2=s=160x96:r=30[out0];sine=r=48000[out1] -map 0:v -map 0:a -map 0:a "+
		"-c:v libx264 -preset ultrafast -tune zerolatency -g 30 -c:a:0 eac3 -ac:a:0 6 -c:a:1 aac -f mpegts -pes_payload_size 0 srt://"+address+"?streamid="+streamName))
	viewers := startViewers(t, waitUntilListed(t, testCluster)+"?latency=normal", defaultHLSJS, defaultShaka, defaultVideoJS)
	waitUntilPlaying(t, viewers)
	for _, observed := range viewers {
		if observed.countRequests("/audio-2/") == 0 {
			t.Errorf("%s has not requested the AAC rendition", observed.player.name)
		}
	}
}
