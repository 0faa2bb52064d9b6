package ingest

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// Arguments for 5 s at 29.97 frames a second with B-frames, and for a live encoder at 10.
const (
	clipInput   = "-f lavfi -i testsrc2=s=160x96:r=30000/1001:d=5[out0];anoisesrc=r=44100:d=5:seed=1[out1] -c:a aac -b:a 32k "
	h264Options = " -c:v libx264 -preset veryfast -g 30 -sc_threshold 0 -bf 3 "
	h265Options = " -c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1:keyint=30:min-keyint=30:scenecut=0 "
	ladderMaps  = " -map 0:v -map 0:v -map 0:a -s:v:1 80x48 "
	liveOptions = " -c:v libx264 -preset ultrafast -tune zerolatency -g 10 -c:a aac -b:a 16k "
	fmp4Output  = " -f mp4 -movflags delay_moov+default_base_moof+negative_cts_offsets -frag_duration 100000 "
)

// encoderURLs holds the addresses of streamName on one publisher.
type encoderURLs struct{ address, rtmp, srt, fmp4 string }

func (f *fixture) startListeningPublisher(flags ...string) (*localcluster.Publisher, encoderURLs) {
	address := f.cluster.AllocateAddress()
	started := f.cluster.AddPublisher(append(flags, "--rtmp-listen", address, "--srt-listen", address)...)
	cluster.Restart(f.t, started.Process)
	return started, encoderURLs{address, "rtmp://" + address + "/live/" + streamName, "srt://" + address + "?streamid=" + streamName, started.URL + "/fmp4/" + streamName}
}

func startListeningFixture(t *testing.T, configure func(*config.Cluster), flags ...string) (f *fixture, urls encoderURLs) {
	f = startCluster(t, configure)
	f.publisher, urls = f.startListeningPublisher(flags...)
	return f, urls
}

// expand replaces {rtmp}, {srt} and {fmp4} in arguments.
func (u encoderURLs) expand(arguments string) string {
	return strings.NewReplacer("{rtmp}", u.rtmp, "{srt}", u.srt, "{fmp4}", u.fmp4).Replace(arguments)
}

func (f *fixture) waitForProblem(expected string) {
	f.t.Helper()
	testutil.WaitUntil(f.t, waitTimeout, func() error {
		if problems := fmt.Sprint(readStatus(f.t, f.publisher).Problems); !strings.Contains(problems, expected) {
			return fmt.Errorf("expected a problem with %q, got %s", expected, problems)
		}
		return nil
	})
}

// decodedFrame is a decoded picture, or an audio frame as encoded.
type decodedFrame struct {
	pts      time.Duration
	checksum string
}

// listFrames returns the frames of the stream of file that selector names, such as v:0.
func listFrames(t *testing.T, file, selector string) (frames []decodedFrame) {
	t.Helper()
	output, err := exec.Command(findFFmpeg(t), strings.Fields("-loglevel error -xerror -copyts -i "+file+" -map 0:"+selector+
		" -c:a copy -fps_mode passthrough -enc_time_base:v 1:90000 -f framemd5 -")...).CombinedOutput()
	var timescale int64
	for line := range strings.Lines(string(output)) {
		var dts, pts, duration, size int64
		var checksum string
		if _, _ = fmt.Sscanf(line, "#tb 0: 1/%d", &timescale); line[0] == '#' || err != nil {
			continue
		}
		if _, err = fmt.Sscanf(line, "0, %d, %d, %d, %d, %32s", &dts, &pts, &duration, &size, &checksum); err == nil {
			frames = append(frames, decodedFrame{time.Duration(float64(pts) / float64(timescale) * 1e9), checksum})
		}
	}
	if err != nil {
		t.Fatalf("decode %s of %s: %v: %.2000s", selector, file, err, output)
	}
	return frames
}

// compareFrames checks that actual is expected, delayed by offset, except for its last maxMissingCount frames.
func compareFrames(expected, actual []decodedFrame, offset time.Duration, maxMissingCount int) error {
	if len(actual) > len(expected) || len(actual) < len(expected)-maxMissingCount {
		return fmt.Errorf("expected %d frames, got %d", len(expected), len(actual))
	}
	for index, frame := range actual[:len(expected)-maxMissingCount] {
		if frame.checksum != expected[index].checksum || (frame.pts-offset-expected[index].pts).Abs() > 2*time.Millisecond {
			return fmt.Errorf("frame %d: expected %v after an offset of %s, got %v", index, expected[index], offset, frame)
		}
	}
	return nil
}

func TestFrameComparisonFindsPlantedFaults(t *testing.T) {
	expected := []decodedFrame{{0, "a"}, {time.Second, "b"}}
	for name, actual := range map[string][]decodedFrame{"missing": expected[:1], "changed": {{0, "a"}, {time.Second, "c"}}, "late": {{0, "a"}, {1003 * time.Millisecond, "b"}}} {
		if compareFrames(expected, actual, 0, 0) == nil {
			t.Errorf("compareFrames accepts a %s frame", name)
		}
	}
}

func writeSegments(t *testing.T, segments []received) string {
	content, file := bytes.Clone(segments[0].init), filepath.Join(t.TempDir(), "received.mp4")
	for _, current := range segments {
		content = append(content, current.body...)
	}
	testutil.Must(t, os.WriteFile(file, content, 0o600))
	return file
}

// requireEnhancedRTMP skips the test unless ffmpeg can send H.265 and several tracks, as version 8 can.
func requireEnhancedRTMP(t *testing.T) {
	if exec.Command(findFFmpeg(t), strings.Fields(clipInput+ladderMaps+"-t 0.1 -c:v libx264 -f flv -")...).Run() != nil {
		t.Skip("set SEGRELAY_FFMPEG to ffmpeg 8 or later to test Enhanced RTMP")
	}
}

func TestViewersGetEveryFrameOfAConnection(t *testing.T) {
	const gstreamerInput = "filesrc location={clip} ! qtdemux name=d d.video_0 ! queue ! h264parse ! m. d.audio_0 ! queue ! aacparse ! m. "
	single, ladder := []string{"video"}, []string{"video", "video-2"}
	for name, test := range map[string]struct {
		encoding, output string
		renditions       []string
	}{
		"RTMP":                 {h264Options, "-f flv {rtmp}", single},
		"RTMP with long times": {h264Options, "-output_ts_offset 16775 -f flv {rtmp}", single},
		"RTMP for each rendition": {h264Options + ladderMaps,
			"-map -0:v:1 -f flv {rtmp}/high -map 0:v:1 -map 0:a -c copy -f flv {rtmp}/low", []string{"high", "low"}},
		"Enhanced RTMP ladder of H.265": {h265Options + ladderMaps, "-f flv {rtmp}", ladder},
		"SRT ladder with a wraparound":  {h264Options + ladderMaps, "-output_ts_offset 95440 -f mpegts {srt}", ladder},
		"SRT of H.265":                  {h265Options, "-f mpegts -pes_payload_size 0 {srt}", single},
		"SRT with open GOPs":            {h264Options + "-x264-params open-gop=1", "-f mpegts {srt}", single},
		"fMP4 ladder of H.265":          {h265Options + ladderMaps, fmp4Output + "{fmp4}", ladder},
		"fMP4 with absolute offsets":    {h264Options, "-f mp4 -movflags frag_keyframe+delay_moov -frag_duration 200000 {fmp4}", single},
		"GStreamer RTMP":                {h264Options, gstreamerInput + "flvmux name=m streamable=true ! rtmp2sink location={rtmp}", single},
		"GStreamer SRT":                 {h264Options, gstreamerInput + "mpegtsmux name=m alignment=7 ! srtsink uri={srt}", single},
	} {
		t.Run(name, func(t *testing.T) {
			if slices.Contains([]string{"RTMP", "SRT with open GOPs", "fMP4 with absolute offsets", "GStreamer SRT"}, name) {
				testutil.RequireLongMode(t)
			}
			if strings.HasPrefix(name, "Enhanced") {
				requireEnhancedRTMP(t)
			}
			f, urls := startListeningFixture(t, func(settings *config.Cluster) { settings.Ingest.EndGracePeriod = 100 * time.Millisecond })
			clip := filepath.Join(t.TempDir(), "clip.mp4")
			testutil.Must(t, startFFmpeg(t, clipInput+test.encoding, clip).Wait())
			program, arguments := findFFmpeg(t), "-nostdin -loglevel error -readrate 2 -i {clip} -map 0 -c copy "+test.output
			if strings.HasPrefix(name, "GStreamer") {
				program, arguments = testutil.RequireProgram(t, "gst-launch-1.0"), test.output
			}
			arguments = strings.ReplaceAll(arguments, "{srt}", "{srt}&linger=5") // Otherwise the caller discards its unsent packets when it closes.
			if output, err := exec.Command(program, strings.Fields(strings.ReplaceAll(urls.expand(arguments), "{clip}", clip))...).CombinedOutput(); err != nil {
				t.Fatalf("%s: %v: %s", program, err, output)
			}
			histories := startViewer(t, f.joinURL, len(test.renditions)).waitUntil("EXT-X-ENDLIST", func(watched history) bool { return watched.versions[len(watched.versions)-1].EndList })

			reportedCounts := countReportedAudioFrames(t, f)
			for index, rendition := range test.renditions {
				segments := histories[rendition].segments
				file := writeSegments(t, segments)
				expected, actual := listFrames(t, clip, fmt.Sprint("v:", index)), listFrames(t, file, "v:0")
				offset := actual[0].pts - expected[0].pts
				testutil.Must(t, compareFrames(expected, actual, offset, 0))
				if expected = listFrames(t, clip, "a:0"); strings.HasPrefix(name, "GStreamer") {
					expected = expected[1 : len(expected)-1] // GStreamer gives the priming frame no time of its own, and omits the last frame.
				}
				missingAudioCount := reportedCounts[rendition]
				if missingAudioCount > 3 || missingAudioCount > 0 && !strings.Contains(name, "fMP4") {
					t.Errorf("rendition %s lost its last %d audio frames", rendition, missingAudioCount)
				}
				testutil.Must(t, compareFrames(expected, listFrames(t, file, "a:0"), offset, missingAudioCount))
				if reference := histories[test.renditions[0]].segments; len(segments) < 4 || segments[3].MSN != reference[3].MSN {
					t.Errorf("rendition %s: expected segments of 1 s with the other variants' MSNs, got %s", rendition, histories[rendition])
				}
				expectAttributes(t, f.joinURL, index, rendition, segments, strings.Contains(name, "H.265"))
			}
		})
	}
}

// countReportedAudioFrames returns, by rendition, the audio frames that are reported as lost after the last video
// segment. Any other problem fails the test.
func countReportedAudioFrames(t *testing.T, f *fixture) map[string]int {
	t.Helper()
	frameCounts := map[string]int{}
	for _, problem := range readStatus(t, f.publisher).Problems {
		var frameCount int
		var rendition string
		_, report, _ := strings.Cut(problem.Message, ": the last ")
		if _, err := fmt.Sscanf(report, "%d audio frames of rendition %s", &frameCount, &rendition); err != nil {
			t.Errorf("the publisher reports a problem: %+v", problem)
		}
		frameCounts[rendition] += frameCount
	}
	return frameCounts
}

// expectAttributes compares the variant at index with its segments.
func expectAttributes(t *testing.T, joinURL string, index int, rendition string, segments []received, isH265 bool) {
	t.Helper()
	text, err := viewerClient.FetchBody(joinURL)
	testutil.Must(t, err)
	multivariant, err := playlist.ParseMultivariant(text)
	testutil.Must(t, err)
	variant := slices.DeleteFunc(multivariant.Items, func(item playlist.Item) bool { return item.Tag != playlist.TagStreamInf })[index]
	peakBitrate := 0.0
	for _, current := range segments {
		peakBitrate = max(peakBitrate, float64(8*len(current.body))/max(current.Duration.Seconds(), 0.5))
	}
	codec := []string{"avc1.64000b", "avc1.64000a"}[index]
	if isH265 {
		codec = "hvc1.1.6.L30.90"
	}
	expected := fmt.Sprintf(`CODECS="%s,mp4a.40.2",RESOLUTION=%s,FRAME-RATE=29.970`, codec, []string{"160x96", "80x48"}[index])
	bandwidth, _ := strconv.ParseFloat(variant.Attributes.Get("BANDWIDTH"), 64)
	if path.Base(path.Dir(variant.VariantURI)) != rendition || !strings.Contains(variant.String(), expected) || bandwidth < peakBitrate || bandwidth > 1.25*peakBitrate {
		t.Errorf("expected rendition %s with %s and a peak bitrate of %.0f, got %s", rendition, expected, peakBitrate, variant)
	}
}

func TestEncoderReturnsOnAnotherProtocolWithAnotherResolution(t *testing.T) {
	f, urls := startListeningFixture(t, nil)
	var watcher *viewer
	for index, step := range []struct {
		dimensions, output string
		signal             syscall.Signal
	}{
		{"160x96", "-f mpegts {srt}", syscall.SIGKILL},
		{"128x72", "-f flv {rtmp}", syscall.SIGTERM},
		{"80x48", fmp4Output + "{fmp4}", syscall.SIGKILL},
	} {
		encoder := startFFmpeg(t, liveInput+"-s "+step.dimensions+liveOptions+urls.expand(step.output))
		if watcher == nil {
			watcher = startViewer(t, f.joinURL, 1)
		}
		histories := watcher.waitForSegments(index, 2)
		testutil.Must(t, checkDiscontinuities(histories, index))
		expectFrames(t, histories["video"].split()[index], step.dimensions)
		encoder.Stop(step.signal)
	}
}

func TestOneConnectionOfALadderReconnects(t *testing.T) {
	f, urls := startListeningFixture(t, nil)
	startRendition := func(name string) *ffmpeg { return startFFmpeg(t, liveInput+liveOptions+"-f flv "+urls.rtmp+"/"+name) }
	startRendition("high")
	low := startRendition("low")
	watcher := startViewer(t, f.joinURL, 2)
	watcher.waitForSegments(0, 3)
	low.Stop(syscall.SIGKILL)
	countSegments := func(rendition string) int { return len(watcher.waitForSegments(0, 1)[rendition].segments) }
	stoppedCount := countSegments("high")
	watcher.waitUntil("3 more segments", func(watched history) bool {
		return strings.Contains(watched.url.Path, "/low/") || len(watched.segments) >= stoppedCount+3
	})
	startRendition("low")
	histories := watcher.waitUntil("2 segments after the reconnection", func(watched history) bool {
		count := len(watched.segments)
		return count >= stoppedCount+6 && !watched.segments[count-1].Gap && !watched.segments[count-2].Gap
	})

	testutil.Must(t, checkDiscontinuities(histories, 0))
	last := histories["low"].segments[len(histories["low"].segments)-1]
	high := watcher.waitUntil("the same MSN", func(watched history) bool { return watched.segments[len(watched.segments)-1].MSN >= last.MSN })["high"].segments
	getStart := func(current received) time.Duration {
		return listFrames(t, writeSegments(t, []received{current}), "v:0")[0].pts
	}
	if expected, actual := getStart(high[last.MSN-high[0].MSN]), getStart(last); actual != expected || slices.ContainsFunc(high, func(current received) bool { return current.Gap }) {
		t.Errorf("expected MSN %d at %s in both renditions and no gap in high, got %s: %v", last.MSN, expected, actual, slices.Collect(maps.Values(histories)))
	}
}

func TestStandbyConnectionTakesOver(t *testing.T) {
	f, urls := startListeningFixture(t, nil)
	active := startFFmpeg(t, liveInput+liveOptions+"-f flv "+urls.rtmp)
	watcher := startViewer(t, f.joinURL, 1)
	_, standbyURLs := f.startListeningPublisher()
	startFFmpeg(t, liveInput+"-s 128x72"+liveOptions+"-f mpegts "+standbyURLs.srt)
	watcher.waitForSegments(0, 4)
	active.Stop(syscall.SIGKILL)
	histories := watcher.waitForSegments(1, 2)
	testutil.Must(t, checkDiscontinuities(histories, 1))
	expectFrames(t, histories["video"].split()[0], "160x96")
	expectFrames(t, histories["video"].split()[1], "128x72")
}
