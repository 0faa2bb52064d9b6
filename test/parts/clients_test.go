package parts

import (
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2"
	"github.com/bluenviron/gohlslib/v2/pkg/codecs"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	loadviewer "github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func TestGohlslibPlaysEveryFrameOfAnRTMPStreamFromParts(t *testing.T) {
	const frameRate, frameCount = 30, 120
	ffmpeg := testutil.RequireProgram(t, "ffmpeg")
	b := &broadcast{t: t, Cluster: cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1, Shields: 1, Regionals: 1, Edges: 1}})}
	address := b.AllocateAddress()
	cluster.Restart(t, b.AddPublisher("--rtmp-listen", address).Process)
	sender := exec.CommandContext(t.Context(), ffmpeg, strings.Fields(fmt.Sprintf("-re -f lavfi -i testsrc2=s=160x96:r=%d[out0];sine[out1] "+
		"-c:v libx264 -preset ultrafast -tune zerolatency -g %[1]d -c:a aac -f flv rtmp://%s/live/%s", frameRate, address, streamName))...)
	testutil.Must(t, sender.Start())
	t.Cleanup(func() { _ = sender.Wait() })
	joinURL := b.GetNode("edge-1").GetJoinURL(streamName) + "?latency=low"
	joinStream(t, joinURL)

	var videoCount, audioCount, lastPTS atomic.Int64
	client := &gohlslib.Client{
		URI: joinURL, OnDownloadPrimaryPlaylist: func(string) {}, OnDownloadStreamPlaylist: func(string) {}, OnDownloadPart: func(string) {},
		OnDecodeError: func(err error) { t.Errorf("decode: %v", err) },
		OnDownloadSegment: func(url string) {
			if !strings.Contains(url, "/r-") {
				t.Errorf("expected only parts and the initialization section, got %s", url)
			}
		},
	}
	client.OnTracks = func(tracks []*gohlslib.Track) error {
		for _, track := range tracks {
			if _, isVideo := track.Codec.(*codecs.H264); !isVideo {
				client.OnDataMPEG4Audio(track, func(int64, [][]byte) { audioCount.Add(1) })
				continue
			}
			client.OnDataH26x(track, func(pts, _ int64, _ [][]byte) {
				interval := time.Duration(pts-lastPTS.Swap(pts)) * time.Second / time.Duration(track.ClockRate)
				if videoCount.Add(1) > 1 && (interval-time.Second/frameRate).Abs() > 2*time.Millisecond {
					t.Errorf("frame %d follows its predecessor after %s", videoCount.Load(), interval)
				}
			})
		}
		return nil
	}
	testutil.Must(t, client.Start())
	t.Cleanup(func() {
		client.Close()
		t.Log("the client ended with:", client.Wait2())
	})
	b.waitUntil("video and audio frames", func() bool { return min(videoCount.Load(), audioCount.Load()) >= frameCount })
}

func TestLoadGeneratorPlaysBothKindsOfViewerAcrossAnEncoderRestart(t *testing.T) {
	b := &broadcast{t: t, Cluster: cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1, Edges: 1}})}
	source := loadtest.StartEncoder(t, encoder.Options{
		URL: cluster.StartPublisher(t, b.Cluster).URL + "/ingest", Streams: []string{streamName},
		BitrateScale: 0.1, PartDuration: partDuration, SeparateAudio: true, InitialSegments: 4,
	})
	joinURL := b.GetNode("edge-1").GetJoinURL(streamName)
	joinStream(t, joinURL)
	load := loadtest.StartPlaying(t, timeout, loadviewer.Options{URLs: []string{joinURL}, Viewers: 8, LowLatencyFraction: 0.5, SwitchInterval: time.Second})
	b.waitUntil("switches", func() bool { return load.Progress().Switches >= 10 })
	source.Restart()
	b.waitUntil("a discontinuity for every viewer", func() bool { return load.Progress().Discontinuities >= 8 })
	result := load.Stop()
	delete(result.Violations, report.RefusesJoinsOnly) // Stalls with 600 ms of buffer measure the machine; the benchmarks check them.
	if result.Err() != nil || result.Errors > 0 || result.PartDelay.Count() == 0 || result.Delay.Count() == 0 {
		t.Errorf("expected a clean run with both kinds of viewer, got:\n%v", result)
	}
	t.Log(result)
}
