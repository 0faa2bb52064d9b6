package ingest

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func (f *fixture) startPull(source string) {
	f.publisher = f.cluster.AddPublisher("--pull", streamName+"="+source)
	cluster.Restart(f.t, f.publisher.Process)
}

func expectNoGapOrRepetition(t *testing.T, histories map[string]history) {
	t.Helper()
	for name, watched := range histories {
		for index, current := range watched.segments {
			if current.Gap || name != "audio" && slices.ContainsFunc(watched.segments[:index], func(earlier received) bool { return bytes.Equal(earlier.body, current.body) }) {
				t.Errorf("rendition %s: MSN %d is a gap or a repetition: %s", name, current.MSN, watched)
			}
		}
	}
}

func TestPullFollowsRestartsOfTheOriginAndThePublisher(t *testing.T) {
	f, directory := startCluster(t, nil), t.TempDir()
	var requestCount atomic.Int64
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1)%7 == 0 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			http.ServeFile(writer, request, filepath.Join(directory, request.URL.Path))
		}
	}))
	defer origin.Close()
	start := func(high, low string) *ffmpeg {
		return startFFmpeg(t, liveInput+"-map 0:v -map 0:v -map 0:a -s:v:0 "+high+" -s:v:1 "+low+liveOptions+"-b:v 100k -f hls -hls_time 1 -hls_list_size 30 -hls_segment_type fmp4 -master_pl_name master.m3u8",
			"-var_stream_map", "v:0,agroup:a,name:high v:1,agroup:a,name:low a:0,agroup:a,name:audio", directory+"/%v/index.m3u8")
	}
	f.startPull(origin.URL + "/master.m3u8?signature=secret,1")
	f.waitForProblem("status 404")
	encoder := start("160x96", "80x48")
	watcher := startViewer(t, f.joinURL, 3)
	watcher.waitForSegments(0, 4)
	encoder.Stop(syscall.SIGTERM)
	start("128x72", "64x36")
	watcher.waitForSegments(1, 3)
	f.publisher.Kill()
	time.Sleep(2 * time.Second)
	cluster.Restart(t, f.publisher.Process)
	histories := watcher.waitForSegments(2, 3)

	expectNoGapOrRepetition(t, histories)
	testutil.Must(t, checkDiscontinuities(map[string]history{"high": histories["high"], "low": histories["low"]}, 2))
	for index, dimensions := range []string{"160x96", "128x72", "128x72"} {
		expectFrames(t, histories["high"].split()[index], dimensions)
	}
	findNumber := func(pulled received) (number int) {
		for ; ; number++ {
			body, err := os.ReadFile(fmt.Sprintf("%s/high/index%d.m4s", directory, number))
			if testutil.Must(t, err); bytes.Equal(body, pulled.body) {
				return number
			}
		}
	}
	parts := histories["high"].split()
	if last, first := findNumber(parts[1][len(parts[1])-1]), findNumber(parts[2][0]); first != last+1 {
		t.Errorf("the restarted publisher continues segment %d of the origin with %d", last, first)
	}
	for _, problem := range readStatus(t, f.publisher).Problems {
		if !strings.Contains(problem.Message, "status 503") && !strings.Contains(problem.Message, "the publisher crashed") || strings.Contains(problem.Message, "secret") {
			t.Errorf("unexpected problem: %s", problem.Message)
		}
	}
}

func TestPullByteRangesOfAMediaPlaylist(t *testing.T) {
	f, directory := startCluster(t, nil), t.TempDir()
	origin := httptest.NewServer(http.FileServerFS(os.DirFS(directory)))
	defer origin.Close()
	startFFmpeg(t, liveInput+liveOptions+"-f hls -hls_time 1 -hls_segment_type fmp4 -hls_flags single_file", directory+"/camera.m3u8")
	f.startPull(origin.URL + "/camera.m3u8")
	expectFrames(t, startViewer(t, f.joinURL, 1).waitForSegments(0, 3)["camera"].segments, "160x96")
}

func TestPullFetchesEachPartOnce(t *testing.T) {
	f, urls := startListeningFixture(t, nil)
	startFFmpeg(t, liveInput+ladderMaps+liveOptions+"-f mpegts -pes_payload_size 0 "+urls.srt+"-source")
	sourceURL := f.cluster.GetNode("edge-1").GetJoinURL(streamName + "-source")
	sourceViewer := startViewer(t, sourceURL, 2)
	sourceViewer.waitForSegments(0, 2)
	edge, err := url.Parse(sourceURL)
	testutil.Must(t, err)
	var fetchedPaths sync.Map
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: edge.Scheme, Host: edge.Host})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.ModifyResponse = func(response *http.Response) error {
		if fetched := response.Request.URL.Path; response.StatusCode == http.StatusOK && path.Ext(fetched) != ".m3u8" {
			if _, isRepeated := fetchedPaths.LoadOrStore(path.Base(path.Dir(fetched))+"/"+path.Base(fetched), true); isRepeated {
				t.Errorf("%s was fetched twice", fetched)
			}
		}
		return nil
	}
	origin := httptest.NewServer(proxy)
	defer origin.Close()
	f.startPull(origin.URL + edge.Path + "?latency=low")

	histories := startViewer(t, f.joinURL, 2).waitForSegments(0, 6)
	expectNoGapOrRepetition(t, histories)
	for name, source := range sourceViewer.waitForSegments(0, len(sourceViewer.waitForSegments(0, 1)["video"].segments)+1) {
		copied := histories[name+"-parts"]
		expectFrames(t, copied.segments, map[string]string{"video": "160x96", "video-2": "80x48"}[name])
		pulled := copied.segments[5]
		text, err := viewerClient.FetchBody(copied.url.ResolveReference(&url.URL{Path: "parts.m3u8"}).String())
		testutil.Must(t, err)
		index := slices.IndexFunc(source.segments, func(original received) bool { return bytes.Equal(original.body, pulled.body) })
		if index < 0 || bytes.Count(text, []byte("#EXT-X-PART:DURATION=0.2,")) < 10 {
			t.Fatalf("rendition %s: expected a segment of the source and its parts, got index %d and:\n%s", name, index, text)
		}
		if _, isFetched := fetchedPaths.Load(fmt.Sprint(name, "/", source.segments[index].URI)); isFetched {
			t.Errorf("rendition %s: a segment was fetched in addition to its parts", name)
		}
	}
	expectNoProblem(t, f)
}
