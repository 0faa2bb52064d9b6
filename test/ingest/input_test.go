package ingest

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// writeCues returns the path of a subtitle file with the cue "label-N" in each second N below secondCount.
func writeCues(t *testing.T, label string, secondCount int) string {
	var cues strings.Builder
	for second := range secondCount {
		fmt.Fprintf(&cues, "%d\n%s,100 --> %[2]s,900\n%s-%d\n\n", second+1, time.Unix(int64(second), 0).UTC().Format(time.TimeOnly), label, second)
	}
	path := filepath.Join(t.TempDir(), "cues.srt")
	testutil.Must(t, os.WriteFile(path, []byte(cues.String()), 0o600))
	return path
}

// listSeparateOutputs returns ffmpeg's arguments for the fMP4 renditions video and audio, and video_vtt, under baseURL.
func listSeparateOutputs(baseURL string) []string {
	return append(strings.Fields("-map 0:v -map 0:a -map 1:s -c:s webvtt -hls_time 1 -hls_segment_type fmp4 -master_pl_name master.m3u8"),
		"-var_stream_map", "v:0,s:0,sgroup:s,agroup:a,name:video a:0,agroup:a,name:audio", baseURL+"/%v.m3u8")
}

func expectNoGap(t *testing.T, histories map[string]history) {
	t.Helper()
	for name, watched := range histories {
		if slices.ContainsFunc(watched.segments, func(current received) bool { return current.Gap }) {
			t.Errorf("rendition %s: expected no gap, got %s", name, watched)
		}
	}
}

func TestAnnouncementsThumbnailsAndEmptySubtitlesReachTheViewer(t *testing.T) {
	const (
		segmentCount = 12
		dateRange    = `#EXT-X-DATERANGE:ID="break",START-DATE="2030-05-18T15:00:00Z",PLANNED-DURATION=30`
	)
	f := startFixture(t, nil)
	f.put("master.m3u8", "#EXTM3U\n#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s\",NAME=\"en\",URI=\"vtt.m3u8\"\n"+
		"#EXT-X-STREAM-INF:BANDWIDTH=1000,SUBTITLES=\"s\"\nts.m3u8\n#EXT-X-IMAGE-STREAM-INF:BANDWIDTH=10,CODECS=\"jpeg\",URI=\"jpg.m3u8\"\n")
	bodies := map[string]string{"ts": "video", "vtt": "", "jpg": "image"}
	entries := map[string]string{}
	for number := range segmentCount {
		for extension, body := range bodies {
			name := fmt.Sprint(number, ".", extension)
			if actual := f.put(name, body); actual != http.StatusOK {
				t.Fatalf("%s: expected 200, got %d", name, actual)
			}
			entries[extension] += "#EXTINF:1,\n" + name + "\n"
			f.put(extension+".m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-SERVER-CONTROL:HOLD-BACK=6\n"+entries[extension]+dateRange)
		}
	}
	// An origin keeps listing the whole window after the last upload.
	histories := startViewer(t, f.cluster.GetNode("origin-1").GetJoinURL(streamName), len(bodies)).waitForSegments(0, segmentCount)
	expectNoGap(t, histories)
	for name, watched := range histories {
		text, err := viewerClient.FetchBody(watched.url.String())
		if err != nil || bytes.Count(text, []byte(dateRange)) != 1 || !bytes.Contains(text, []byte(",HOLD-BACK=6")) || string(watched.segments[0].body) != bodies[name] {
			t.Errorf("rendition %s: expected its body, HOLD-BACK and one date range, got %q and (error: %v)\n%s", name, watched.segments[0].body, err, text)
		}
	}
	expectNoProblem(t, f)
}

func TestFFmpegNamingOptions(t *testing.T) {
	for name, option := range map[string]string{
		"base URL":          "-hls_base_url https://cdn.example/live/",
		"time in the name":  "-strftime 1 -hls_segment_filename INGEST/cam-%Y-%m-%dT%H:%M:%S.ts",
		"name in the query": "-hls_segment_filename INGEST/upload?file=main%d.ts",
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, nil)
			startFFmpeg(t, liveInput+pushOutput+"-hls_time 1 "+strings.ReplaceAll(option+" INGEST/main.m3u8", "INGEST", f.ingestURL))
			histories := startViewer(t, f.joinURL, 1).waitForSegments(0, 3)
			testutil.Must(t, checkDiscontinuities(histories, 0))
			expectFrames(t, histories["main"].segments, "160x96")
			expectNoProblem(t, f)
		})
	}
}

func TestFFmpegSubtitlesWithABearerToken(t *testing.T) {
	f := startCluster(t, func(settings *config.Cluster) { setTokens(settings, "secret") })
	f.publisher = f.cluster.AddPublisher("--require-token")
	f.publisher.Token = "secret"
	cluster.Restart(t, f.publisher.Process)
	startFFmpeg(t, liveInput+"-i "+writeCues(t, "cue", 59)+pushOutput,
		append([]string{"-headers", "Authorization: Bearer secret\r\n"}, listSeparateOutputs(f.publisher.GetIngestURL(streamName))...)...)
	for index, current := range startViewer(t, f.joinURL, 3).waitForSegments(0, 3)["video_vtt"].segments {
		if expected := fmt.Sprintf("cue-%d\n", index); !bytes.Contains(current.body, []byte(expected)) {
			t.Errorf("expected %q, got %q", expected, current.body)
		}
	}
	expectNoProblem(t, f)
}

func TestTakeoverWithSeparateAudioAndSubtitlesHasNoGap(t *testing.T) {
	f := startFixture(t, nil)
	arguments := liveInput + "-i " + writeCues(t, "cue", 59) + pushOutput
	// With a keyframe every 1.3 s, the audio is soon a segment ahead, as it is after 17 minutes at 29.97 fps.
	startFFmpeg(t, arguments+"-g 13", listSeparateOutputs(f.ingestURL)...)
	watcher := startViewer(t, f.joinURL, 3)
	standby := cluster.StartPublisher(t, f.cluster)
	startFFmpeg(t, arguments, listSeparateOutputs(standby.GetIngestURL(streamName))...)
	waitForRole(t, standby, "standby")
	watcher.waitForSegments(0, 4)
	f.publisher.Kill()

	histories := watcher.waitForSegments(1, 3)
	expectNoGap(t, histories)
	for name, watched := range histories {
		parts := watched.split()
		if offset := parts[1][0].ProgramDateTime.Sub(histories["video"].split()[1][0].ProgramDateTime); len(parts) != 2 || offset.Abs() > 100*time.Millisecond {
			t.Errorf("rendition %s: expected one discontinuity at the video's time, got an offset of %s in %s", name, offset, watched)
		}
	}
}

func TestShortSegmentsContinueAboveTheirNumbersAfterAllStateIsLost(t *testing.T) {
	const segmentCount = 12
	f := startFixture(t, nil)
	var lastMSN uint64
	for range 2 {
		text := "#EXTM3U\n#EXT-X-TARGETDURATION:1\n"
		for number := range segmentCount {
			text += fmt.Sprintf("#EXTINF:0.5,\n%d.ts\n", number)
			f.put(fmt.Sprint(number, ".ts"), fmt.Sprint(number))
			f.put("main.m3u8", text)
		}
		watcher := startViewer(t, f.cluster.GetNode("origin-1").GetJoinURL(streamName), 1)
		segments := watcher.waitForSegments(0, segmentCount)["main"].segments
		if watcher.stop(); segments[0].MSN <= lastMSN {
			t.Fatalf("expected an MSN above %d, got %d", lastMSN, segments[0].MSN)
		}
		if lastMSN > 0 {
			return
		}
		lastMSN = segments[segmentCount-1].MSN
		for _, process := range f.cluster.ListProcesses() {
			process.Kill()
			testutil.Must(t, process.EraseData())
		}
		testutil.Must(t, f.cluster.StartNodes(t.Context()))
		cluster.Restart(t, f.publisher.Process)
	}
}

func TestSpoolOfTheFirstReleaseIsPublished(t *testing.T) {
	f := startCluster(t, nil)
	restored := f.cluster.AddPublisher()
	testutil.Must(t, os.CopyFS(restored.DataDirectory, os.DirFS("../../internal/publisher/testdata/first-release")))
	cluster.Restart(t, restored.Process)
	first := startViewer(t, f.cluster.GetNode("origin-1").GetJoinURL(streamName), 1).waitForSegments(0, 1)["a"].segments[0]
	if string(first.body) != "s0" || string(first.init) != "section" || string(first.key) != "0123456789abcdef" {
		t.Errorf("unexpected body %q, section %q or key %q", first.body, first.init, first.key)
	}
}
