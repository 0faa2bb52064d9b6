package players

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// writeCueFile returns the path of an SRT file with one cue a second.
func writeCueFile(t *testing.T) string {
	var cues []byte
	for second := range 300 {
		cues = fmt.Appendf(cues, "%d\n%s,100 --> %[2]s,900\ncue\n\n", second+1, time.Unix(int64(second), 0).UTC().Format(time.TimeOnly))
	}
	cuePath := filepath.Join(t.TempDir(), "cues.srt")
	testutil.Must(t, os.WriteFile(cuePath, cues, 0o600))
	return cuePath
}

// startUnequalEncoder pushes fMP4 video with a keyframe every keyframeSeconds, separate audio in 1 s segments, and WebVTT.
func startUnequalEncoder(t *testing.T, ingestURL string, keyframeSeconds int) {
	startEncoder(t, append(strings.Fields(fmt.Sprintf("-nostdin -loglevel fatal -re -f lavfi -i testsrc2=s=320x180:r=10[out0];sine=r=48000[out1] -i %s "+
		"-map 0:v -map 0:a -map 1:s -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -b:v 300k -g %d -c:a aac -b:a 32k -c:s webvtt "+
		"-f hls -method PUT -ignore_io_errors 1 -hls_time 1 -hls_segment_type fmp4 -hls_flags program_date_time -master_pl_name master.m3u8", writeCueFile(t), 10*keyframeSeconds)),
		"-var_stream_map", "v:0,s:0,sgroup:s,agroup:a,name:180p a:0,agroup:a,default:yes,name:audio", ingestURL+"/%v.m3u8"))
}

func TestUnequalRenditionsPlayThroughAPublisherFault(t *testing.T) {
	testutil.RequireLongMode(t)
	for name, hasStandby := range map[string]bool{"takeover": true, "restart with keyframes every 2 s": false} {
		t.Run(name, func(t *testing.T) {
			keyframeSeconds := 2
			if hasStandby {
				keyframeSeconds = 1
			}
			live := startBroadcast(t, broadcastOptions{startSource: func(ingestURL string) { startUnequalEncoder(t, ingestURL, keyframeSeconds) }})
			processes := live.cluster.ListProcesses()
			publisher := processes[len(processes)-1]
			if hasStandby {
				startUnequalEncoder(t, cluster.StartPublisher(t, live.cluster).GetIngestURL(streamName), keyframeSeconds)
			}
			viewers := startViewers(t, live.getJoinURL(), defaultPlayers...)
			waitUntilPlaying(t, viewers)

			faultTime := markEvent(viewers, "kill the publisher")
			if publisher.Kill(); !hasStandby {
				cluster.Restart(t, publisher)
			}
			time.Sleep(recoveryDuration + 4*time.Second)
			for _, observed := range viewers {
				requirePlayback(t, observed, faultTime, maxSteadyFreeze)
			}
		})
	}
}
