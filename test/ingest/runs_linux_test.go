package ingest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// startRun starts an encoder whose pictures have size, and whose rendition "video" goes to ingestURL.
type startRun func(t *testing.T, ingestURL, size string) *localcluster.Child

func startFFmpegRun(options string) startRun {
	return func(t *testing.T, ingestURL, size string) *localcluster.Child {
		return startFFmpeg(t, liveInput+"-s "+size+pushOutput+"-hls_time 1 -master_pl_name master.m3u8 "+options, ingestURL+"/video.m3u8").Child
	}
}

// startShakaRun adds the I-frame playlist "frames".
func startShakaRun(t *testing.T, ingestURL, size string) *localcluster.Child {
	path := testutil.RequireProgram(t, "node_modules/shaka-packager/bin/packager-linux-"+strings.Replace(runtime.GOARCH, "amd", "x", 1))
	source := exec.Command(findFFmpeg(t), strings.Fields("-nostdin -loglevel quiet "+liveInput+"-an -s "+size+" -c:v libx264 -preset ultrafast -tune zerolatency -g 10 -f mpegts -")...)
	packager := exec.Command(path, append(strings.Fields("--quiet --ignore_http_output_failures --io_block_size 1024 --segment_duration 1 "+
		"--hls_playlist_type LIVE --hls_master_playlist_output "+ingestURL+"/master.m3u8"), fmt.Sprintf("in=/dev/stdin,stream=video,"+
		"playlist_name=video.m3u8,iframe_playlist_name=frames.m3u8,init_segment=%s/video.mp4,segment_template=%[1]s/video$Number$.m4s", ingestURL))...)
	var err error
	packager.Stdin, err = source.StdoutPipe()
	testutil.Must(t, err)
	startProcess(t, source)
	return startProcess(t, packager)
}

// checkOverlappingRuns starts a second encoder beside the first, and stops the first. It then runs a third beside the second for a
// few segments. Each has its own picture size, so a segment decodes only with its own initialization section.
func checkOverlappingRuns(t *testing.T, start startRun, hasRunIDs bool, renditionCount int) map[string]history {
	f, sizes := startFixture(t, nil), []string{"160x96", "128x72", "96x64"}
	startEncoder := func(index int) *localcluster.Child {
		if hasRunIDs {
			return start(t, fmt.Sprintf("%s/run=%d", f.ingestURL, index), sizes[index])
		}
		return start(t, f.ingestURL, sizes[index])
	}
	first := startEncoder(0)
	watcher := startViewer(t, f.joinURL, renditionCount)
	watcher.waitForSegments(0, 4)
	startEncoder(1)
	watcher.waitForSegments(1, 7) // By then both playlists are full.
	first.Stop(syscall.SIGTERM)
	watcher.waitForSegments(1, 10)
	third := startEncoder(2)
	watcher.waitForSegments(2, 3)
	third.Stop(os.Kill)
	histories := watcher.waitForSegments(3, 4)
	watched := histories["video"]

	periods := watched.split()
	if len(periods) != 4 || slices.ContainsFunc(watched.segments, func(current received) bool { return current.Gap }) {
		t.Fatalf("expected three discontinuities and no gap, got %s and %+v", watched, readStatus(t, f.publisher).Problems)
	}
	for index, encoderIndex := range []int{0, 1, 2, 1} {
		expectFrames(t, periods[index], sizes[encoderIndex])
	}
	return histories
}

func TestOverlappingFFmpegProcessesKeepTheirSections(t *testing.T) {
	checkOverlappingRuns(t, startFFmpegRun("-hls_segment_type fmp4"), false, 1)
}

func TestOverlappingFFmpegProcessesWithNumbersFromTheClockKeepTheirSections(t *testing.T) {
	checkOverlappingRuns(t, startFFmpegRun("-hls_segment_type fmp4 -hls_start_number_source epoch"), false, 1)
}

func TestOverlappingFFmpegProcessesOfTransportStreamsAreNotMixed(t *testing.T) {
	checkOverlappingRuns(t, startFFmpegRun("-hls_start_number_source epoch -hls_flags program_date_time"), false, 1)
}

func TestOverlappingFFmpegProcessesWithRunIdentifiersKeepTheirSections(t *testing.T) {
	checkOverlappingRuns(t, startFFmpegRun("-hls_segment_type fmp4 -hls_start_number_source epoch"), true, 1)
}

func TestOverlappingShakaPackagersKeepTheirSectionsAndIFrames(t *testing.T) {
	watched := checkOverlappingRuns(t, startShakaRun, false, 2)["frames"]
	if newest := watched.versions[0]; !slices.Contains(newest.PlaylistTags, "#EXT-X-I-FRAMES-ONLY") {
		t.Errorf("expected EXT-X-I-FRAMES-ONLY, got the tags %q", newest.PlaylistTags)
	}
	periods := watched.split()
	for _, frame := range periods[len(periods)-1] {
		// The range ends within the segment's media data box, so ffmpeg reports the missing frames.
		command := exec.Command(findFFmpeg(t), strings.Fields("-loglevel quiet -i pipe: -frames:v 1 -f framecrc -")...)
		command.Stdin = strings.NewReader(string(frame.init) + string(frame.body))
		if frames, _ := command.Output(); !frame.Gap && (!strings.Contains(string(frames), "128x72") || !strings.Contains(string(frames), "\n0,")) {
			t.Errorf("MSN %d: expected one picture of 128x72, got:\n%s", frame.MSN, frames)
		}
	}
	if len(periods) < 2 || !slices.ContainsFunc(periods[len(periods)-1], func(frame received) bool { return !frame.Gap }) {
		t.Errorf("expected I-frames after the last discontinuity, got %s", watched)
	}
}

// GStreamer's HLS sink writes only files, so it is pulled.
func TestPulledGStreamerRestarts(t *testing.T) {
	program, directory := testutil.RequireProgram(t, "gst-launch-1.0"), t.TempDir()
	start := func(size string) *localcluster.Child {
		source := exec.Command(findFFmpeg(t), strings.Fields("-nostdin -loglevel quiet "+liveInput+"-an -s "+size+" -c:v libx264 -preset ultrafast -tune zerolatency -g 10 -f flv -")...)
		muxer := exec.Command(program, strings.Fields("-q fdsrc ! flvdemux ! h264parse ! hlssink2 target-duration=1 send-keyframe-requests=false "+
			"playlist-location=video.m3u8 location=%d.ts")...)
		var err error
		muxer.Dir = directory
		muxer.Stdin, err = source.StdoutPipe()
		testutil.Must(t, err)
		startProcess(t, source)
		return startProcess(t, muxer)
	}
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	t.Cleanup(server.Close)
	f, first := startCluster(t, nil), start("160x96")
	startProcess(t, exec.Command(cluster.BuildBinary(t), "publish", "--config", f.cluster.ConfigPath, "--data-dir", t.TempDir(),
		"--listen", "127.0.0.1:0", "--pull", streamName+"="+server.URL+"/video.m3u8"))
	watcher := startViewer(t, f.joinURL, 1)
	watcher.waitForSegments(0, 4)
	first.Stop(os.Kill)
	time.Sleep(time.Second)
	start("128x72")
	periods := watcher.waitForSegments(1, 6)["video"].split()
	expectFrames(t, periods[0], "160x96")
	expectFrames(t, periods[1], "128x72")
}
